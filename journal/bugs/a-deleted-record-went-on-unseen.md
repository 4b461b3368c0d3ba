# A hospital sent on after its egress record was deleted

**How it showed.** An independent test of the hospital found it. About 170 saved steps had no line in the record or the
history.

**Cause.** Both were written through descriptors of deleted files.

**Fix.** After each write, a file that has lost its name is copied back whole from its descriptor.

**Test.** `tests/boundary/test_whole_record.py`.

**Cost.** A few calls of `stat` for each sync.
