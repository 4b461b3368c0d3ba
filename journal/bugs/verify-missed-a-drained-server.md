# `verify` of an earlier job could never pass after a server had been drained

**How it showed.** A job ended, and one of its servers was then drained. From then on the operator's `verify` of that job
said "not checked: trunk-0, which did not answer", and exited with status 3.

**Cause.** `verify` took the job's servers from the job's log, and a closed log cannot record that a server has left.

**Fix.** Each server's status names the servers that keep the job. `verify` does without a server of a closed job if no
server that answers names it, and then needs an answer from the later servers that stand in.

**Test.** `tests/audit/test_keepers.py`, and the end of
`test_a_finished_and_a_failed_job_outlive_all_the_servers_that_they_ran_on` in `tests/installation/test_new_servers.py`.

**Cost.** `Status` has a new field, `keepers`.
