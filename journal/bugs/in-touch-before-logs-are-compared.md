# A server answered hospitals before it had compared its log with the coordinator's

**How it showed.** It was found by reading, and needs the loss of more ledger disks than the fault model allows. A
server that had read entries which the ledger then lost could tell a hospital of facts from its own log for up to 0.75
s, before it stopped.

**Cause.** A server counted as in touch from its first heartbeat. It compares chain hashes only once it has read as far
as a heartbeat.

**Fix.** After its start, and after any time out of touch, a server is in touch only once one comparison has succeeded.
A server that stays in touch throughout such a loss still notices it only at a later heartbeat.

**Test.**
`tests/trunk/test_log_guards.py::test_a_server_that_was_out_of_touch_tells_nothing_until_it_has_compared_logs`.

**Cost.** Such a server may take one more heartbeat, which is 0.25 s, to answer hospitals.
