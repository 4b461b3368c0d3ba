# A retired hospital blocked every newcomer to the first job

**How it showed.** An independent test of the operator's tools found it. A hospital with `ask_about_newcomers` was lost
and retired. The next newcomer waited for its approval for ever.

**Cause.** The queue was told of retirements only for later jobs.

**Fix.** It is told of those of the first job too, including hospitals that only the log knows.

**Test.** `test_the_first_job_does_not_wait_for_a_retired_site` in `tests/protocol/test_newcomers.py`.

**Cost.** Release 0.5.0 skips that notice. A server that is upgraded late reads the queue again, as it does for any new
notice.
