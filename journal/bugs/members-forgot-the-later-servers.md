# Restarted members forgot the later servers, so `stop` never worked

**How it showed.** A tester of the fix for missed revocations found it. Under `serve`, the first job's own servers were
all replaced, and three members were restarted. Training went on, but `stop` timed out.

**Cause.** A server takes an order that cannot be undone only if two members have dialled it lately. A member kept the
later servers only in memory.

**Fix.** A member's `serve` notes the servers of the queue before it starts the member, as a hospital's does.

**Test.** `tests/installation/test_duties.py`:
`test_a_member_that_restarts_knows_the_servers_that_came_after_its_node_file`.

**Cost.** None.
