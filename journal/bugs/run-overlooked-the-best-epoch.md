# `run` on a finished folder overlooked the loss of the best epoch

**How it showed.** A tester of earlier fixes found it. A hospital's part of the best epoch was deleted, and its score
damaged. `run` exited with 0, made neither again, and wrote a report without that hospital. With the servers' folders
emptied, it waited for ever.

**Cause.** It looked only for the last snapshot and the final score, and only for whether the servers' folders exist.

**Fix.** It looks for the best epoch's part and score too, and takes an empty folder for a missing one.

**Test.** `tests/audit/test_a_finished_run_that_lacks_something.py`.

**Cost.** None.
