# A job that trained on after a cancellation was shown as cancelled when it was stopped early

**How it showed.** By reading. A job was cancelled before the order to stop had reached its log. It was tried again,
trained on, and was later ended with `stop`. `jobs` would call it failed.

**Cause.** A stopped log and any earlier cancellation together counted as a cancellation.

**Fix.** A server that has seen the log go on in this attempt disregards the earlier cancellation. A server that
restarts after the `stop` cannot tell, and may still report the cancellation. The final snapshot can be used either way.

**Test.** `tests/installation/test_duties.py`,
`test_a_job_that_trains_on_after_a_cancellation_and_is_then_stopped_has_finished`.

**Cost.** `Status` says whether the job is closed.
