# A server without the ledger delayed the next job by two minutes

**Found by.** An independent test of the network.

**How it showed.** One server was cut off from the members. The next job began 136 s after the last step, instead of 6 s.

**Cause.** A finished job stayed open until every server that answered had stored it, and this server answered but could not read
the log's end.

**Fix.** The job waits only for the servers that are ready. It still needs two zones.

**Test.** `test_a_server_without_the_ledger_keeps_no_finished_job_open` in `tests/installation/test_steward.py`.
