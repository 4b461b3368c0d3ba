# `egress --seal` missed the removal of a whole record, and lines that were added at the end

**How it showed.** The record of `replay` and `predict` was deleted, and `egress --seal` called the rest intact. Up to
512 bytes of anything after the last sealed line also passed.

**Cause.** A record that did not exist was skipped, and the printed seal covered only the node's own record. The 512
bytes were meant for a line that was being written.

**Fix.** An anchor without its record is a problem. The printed seal holds the last seal of each of the four records,
and `--seal` must find each in its own record, which also exposes a deleted or an old pair of files. The reader waits
0.2 s for a line that is being written. After that, a whole line without a seal is a problem, and a torn one is reported
as not checked.

**Test.** `tests/audit/test_egress.py`, `test_the_printed_seal_covers_every_record`, and
`tests/boundary/test_outlet.py`, `test_a_reader_takes_lines_beyond_the_anchor_and_passes_over_nothing_after_them`.

**Cost.** The printed seal is up to four times as long. An older, single seal still checks the node's own record.

An empty `--seal`, as from a shell variable that is not set, was looked for nowhere and passed. It is now refused
(`tests/audit/test_passing_faults.py`, `test_an_empty_seal_is_not_taken_for_one_that_was_found`).
