# A job that trained on after a cancellation was shown as cancelled when it was stopped early

**How it showed.** By reading. A job was cancelled before the order to stop had reached its log. It was tried again,
trained on, and was later ended with `stop`. `jobs` would call it failed.

**Cause.** A stopped log and any earlier cancellation together counted as a cancellation.

**Fix.** At first, a server that had seen the log go on disregarded the earlier cancellation, but one that restarted could not
tell. Now [the log says why it was stopped](cancelled-job-shown-as-finished.md).

**Test.** `tests/installation/test_steward.py`,
`test_only_its_log_says_whether_a_job_that_was_tried_again_has_finished`.

**Cost.** `Status` says whether the job is closed.
