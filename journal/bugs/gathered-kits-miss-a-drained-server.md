# The checks of gathered kits failed a sound job once one of its servers had been drained

**How it showed.** Two jobs finished on two servers. Two more servers were enrolled, and one of the old ones was drained
and its disk was emptied. With the kits copied into one folder, `verify` and `replay` of both jobs exited with status 1.
They named the drained server's files as missing, and `verify` counted fewer than two copies of sums that were on three
machines. Nothing was lost, and every weight that remained was the replayed one.

**Cause.** The checks of a folder took the servers from the job's own log. A closed log cannot record that a server has
left the installation, or that later servers hold its replicas.

**Fix.** The checks read the signed notices in the folder's copy of the queue. If the operator has said that one of the
job's servers has left, they do without it, and hold the installation's later servers to the job instead. A missing disk,
a forged notice or a drain that has only begun excuses no server. While all of a job's own servers remain, the later ones are
[only checked for damage](verify-passed-over-later-servers.md).

**Test.** `test_an_earlier_job_passes_its_checks_without_a_drained_servers_disk` in
`tests/installation/test_gathered_kits.py`, and the scenario `new-servers` of `make promises`.

**Cost.** Whatever reads the log from an installation's folder also checks the signatures of the queue's notices.
