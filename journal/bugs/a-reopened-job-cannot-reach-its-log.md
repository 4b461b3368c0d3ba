# A job that went on could not reach the only copy of its log

**How it showed.** A job ran on trunk-0 and trunk-1 of three servers, and failed while trunk-1 was down. After `retry`, trunk-0
lost its disk and trunk-1 returned. Both then waited for `another trunk server to copy the log from`, for good. `recover` said
that the end of the log was lost, although trunk-2 had it.

**Cause.** Every server keeps a closed job, so trunk-2 counted as the second zone for `Kept`, and the ledger let the turn go. But
only a job's own servers had a process for it once it was open again.

**Fix.** Every server runs a job that has had an earlier turn, as every server runs the first job. One that has not been added
only reads the log and answers for it. We rejected counting only the job's own servers for `Kept`, because one dead server would
then keep the ledger from being trimmed under all later jobs.

The fix showed a second bug, which the first job had too: a finished job waited two minutes for such a server to store it. It
now waits only for its own servers.

**Test.** `test_a_server_that_has_only_kept_a_job_still_answers_for_it_when_it_goes_on`, in `tests/installation/test_server.py`,
and `test_a_finished_job_waits_for_no_server_that_was_never_added`, in `test_last_scores.py` beside it.

**Cost.** Such a server has an idle process for the job, which builds the job's network.
