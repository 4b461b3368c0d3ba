# A job that `cancel` had cut short was shown as finished after `retry`

**How it showed.** A tester of the core found it. A job was cancelled while one hospital kept stopping with an error. The hospital
was mended, and after `retry` the job was `finished`, with 73 of its 2,000 steps.

**Cause.** The log said only that it was stopped. The servers guessed the reason from how the last attempt had ended, and that
attempt had ended for the hospital's errors.

**Fix.** `Stop` says whether it is a cancellation, and a job with a final snapshot goes by that alone. An attempt that is
cancelled gives that as its reason, whatever else is wrong.

**Test.** `tests/installation/test_steward.py`, `test_only_its_log_says_whether_a_job_that_was_tried_again_has_finished` and
`test_a_job_that_is_cancelled_while_a_site_keeps_failing_says_that_it_was_cancelled`.

**Cost.** `Stop`, `Status` and the servers' checkpoints each have a new field. A job that was cancelled when it had already been
stopped was then shown as finished, until [a later fix](a-stopped-job-forgot-its-cancellation.md).
