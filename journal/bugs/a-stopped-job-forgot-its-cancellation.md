# A job that was stopped, cancelled and tried again was shown as finished

**Found by.** An independent test of the network.

**How it showed.** A hospital was away. After `stop`, `cancel` exited with 0 and `jobs` called the job cancelled. After `retry`, the
job was `finished`, with only a few of its steps.

**Cause.** Only the first `Stop` in a log said whether the job was cancelled, and the servers sent no second one to a stopped log.
This was the accepted cost of [an earlier fix](cancelled-job-shown-as-finished.md).

**Fix.** A cancellation also counts in a stopped log, until the final snapshot is complete. The entry still makes no fact there, so
the version of the rules plays no part, and jobs of earlier releases are covered too. `cancel` no longer says of a stopped job that it
has trained all its steps.

**Test.** `test_a_cancellation_counts_before_or_after_a_stop` and the test after it, in `tests/protocol/test_epochs.py`. They replace
a test that demanded the old rule. Also `test_the_log_hears_of_a_cancellation_unless_the_job_has_trained_all_its_steps` in
`tests/installation/test_steward.py`.

**Cost.** A job whose patience is spent also counts as cancelled, if `cancel` comes before its final snapshot. A cancellation that no
server could write to the log is still undone by `retry`, so a stopped job then ends as `stop` alone would have ended it.
