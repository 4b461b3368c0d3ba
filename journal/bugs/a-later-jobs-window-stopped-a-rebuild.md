# A later job's `[scans]` kept an earlier model from being rebuilt

**How it showed.** A tester of the hospital's tools suspected it. A hospital changed `scans.window`, and then lost a
finished job's state. It refused its studies, and did not say that `[scans]` was the cause.

**Cause.** The node file has one `[scans]` for all jobs.

**Fix.** A job that has ended is rebuilt with the window in its record of sides. If it still cannot open its studies,
the error begins by saying what to put back.

**Test.** `tests/scans/test_restoring.py`: `test_a_model_is_rebuilt_after_its_scans_were_set_for_a_later_job`.

**Cost.** None. Another folder, or another key of `[scans]`, must still be put back by hand, since scans may rightly
move.
