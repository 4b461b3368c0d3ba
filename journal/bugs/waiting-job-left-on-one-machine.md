# A job that lost a server while it waited blocked the queue

**How it showed.** A job was offered while the alliance had two servers. Two more were enrolled, and one of the first two
was drained. When the job began, it waited for the drained server, which could never return, and so did every job behind
it. A failed job did the same when it was tried again. It could not even reach the replicas that the later servers had
kept for it.

**Cause.** A job took in the later servers only if *all* its own servers had left.

**Fix.** It takes them in as soon as its own servers that remain are on fewer than two machines.

**Test.** `tests/installation/test_duties.py`,
`test_a_job_that_is_left_with_one_machine_while_it_waits_takes_in_the_later_servers`.

**Cost.** Such a job runs on all the present servers, whatever its `trunk_servers` says.
