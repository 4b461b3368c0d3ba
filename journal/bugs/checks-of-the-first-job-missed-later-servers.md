# A hospital's `verify` and `replay` did not find the servers that came later

**How it showed.** A tester of the operator's tools found it. After the first job's servers had been replaced, both
commands exited with 3, and told the hospital to open its firewall towards a server that had left. So did `verify` of a
job that the hospital had withdrawn from.

**Cause.** Those commands read the node file without the servers that `serve` notes beside it. And `serve` noted none
for a declined job.

**Fix.** They read both. `serve` notes the servers for every closed job that the hospital once approved, and shows
itself to the later servers too.

**Test.** `tests/installation/test_later_servers.py`.

**Cost.** None.

A hospital's `verify` of a running job with one server now exits with 3 once another server is enrolled, until that
server is added or the job ends. The hospital knows of a second server, and cannot hear the log from it. A tester of the
fix found that cost.
