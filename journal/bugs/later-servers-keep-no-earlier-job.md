# A `drain` and one lost disk destroyed a finished job

**How it showed.** A job finished on two servers. Two more were enrolled, and `drain` said that one of the first two
could be turned off. `jobs` listed no repair. The other then lost its disk, and the job was gone.

**Cause.** A server kept only the jobs whose file named it. The last holder of a job called the job whole. `drain`
handed over one job only.

**Fix.** Every server keeps every closed job. Servers that the job's log does not name are spares at the end of its
ring, so they hold replicas only where fewer than three of its own machines are left. A server that finds no second
machine stays listed in `jobs`. `drain` says in the queue that the server is leaving, and waits until every other server
has checked every job without it. A failed job whose own servers have all left takes in the present servers when it is
tried again.

**Test.** `tests/installation/test_new_servers.py`,
`test_a_finished_and_a_failed_job_outlive_all_the_servers_that_they_ran_on`. The single rules are in
`tests/installation/test_duties.py` and `tests/trunk/test_keeper.py`.

**Cost.** Every server stores the log and the snapshots of every closed job. The servers read all their closed jobs
again when a server comes, and twice when one is drained. `drain` needs all the other servers to answer. Under `serve`, a
caller with a server's own certificate may now ask that server to propose `Add` and `Retire` for a server. Such a caller
could already write them to the ledger.
