# A refused `retire` took the server out of another running job

**Found by.** An independent test of the queue.

**How it showed.** Two jobs ran, and the second could not spare the server. `retire` exited 2, but the first job had
retired the server for good.

**Cause.** Each job was asked only in its own turn to be changed. `drain` had the same loop.

**Fix.** Both commands make every job's checks before they change any. If another command comes between, the error names
the jobs that the server has left.

**Test.** `tests/installation/test_effects.py`, `test_a_server_leaves_no_job_if_any_cannot_spare_it`.
