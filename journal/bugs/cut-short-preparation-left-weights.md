# A preparation that was cut short left its starting weights to another job

**How it showed.** If `run` was killed as it prepared a job with `[start]`, a job without `[start]` in the same folder
began from those weights. This was found by reading, and shown by a test.

**Cause.** The nodes use any starting weights that lie with their credentials, and a new preparation did not remove
them.

**Fix.** A preparation removes the starting weights and their record before it writes its own.

**Test.** `tests/scans/test_resuming.py`: `test_a_preparation_that_was_cut_short_leaves_no_weights_to_another_job`.

**Cost.** None.
