# The nodes never learnt that a trunk server had come, or had gone for good

**How it showed.** After `add-server` and `retire`, a member with a new disk waited for ever for two servers of its old
node file. By reading, `remove` and some approvals failed for ever once two machines were gone, and a retired server was
part of every later job again.

**Cause.** `serve` and the commands counted the servers in the node file, and nothing ever changed that list.

**Fix.** A server that the first node files did not name gives its address in the queue. `drain` and `retire` say there
that a server has left. Every count uses that one list, and each later job retires the servers that have left.

**Test.** `tests/installation/test_new_servers.py`,
`test_a_later_job_outlives_one_of_its_two_machines_and_no_job_counts_on_that_one_again`, and
`tests/installation/test_duties.py`, `test_a_node_counts_the_servers_that_have_come_and_not_those_that_have_left`.

**Cost.** Two new notices, `Enrolled` and `Dismissed`. A server that is retired under `serve` can no longer come back
for the next job, and needs a new name.
