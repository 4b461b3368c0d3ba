# `drain` could take away the only replica of a failed job's last steps

**How it showed.** By reading, and then in a test. A failed job's last saved steps may be in its ledger alone. If the
other holder of such a step's gradient had just lost its disk, no server copied that gradient from the server that was
being drained, and each called the job repaired.

**Cause.** A server asked for such replicas only among the servers that stay.

**Fix.** It also asks the servers that are about to leave.

**Test.** `tests/trunk/test_replica_guards.py`,
`test_a_closed_job_takes_what_only_the_ledger_names_from_a_server_that_is_to_leave`.

**Cost.** None.
