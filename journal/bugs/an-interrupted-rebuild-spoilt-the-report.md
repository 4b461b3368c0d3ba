# A finished run's rebuild was never resumed, and the report lost a hospital

**How it showed.** A tester of earlier fixes found it. `run` was [rebuilding a hospital](a-finished-run-rebuilt-nothing.md),
and was killed after the final part was back. The next `run` exited with 0, and wrote a report without that hospital.

**Cause.** `run` looked only for the records and the final part. The report is made from the score, which comes last.

**Fix.** The nodes also start if a hospital has no final score, or if its part is empty. `recover` accepts a finished run
that has something to rebuild. If the state folders of all trunk servers are gone, `run` says so and does not wait for them.

**Test.** `tests/audit/test_a_finished_run_that_lacks_something.py`.

**Cost.** A finished run whose trunk servers' folders were deleted cannot write its report again.
