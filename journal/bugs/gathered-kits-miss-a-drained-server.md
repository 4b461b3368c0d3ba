# The checks of gathered kits fail a sound job once one of its servers has been drained (open)

**How it showed.** Two jobs finished on two servers. Two more servers were enrolled, and one of the old ones was drained
and its disk was emptied. With the kits copied into one folder, `verify` and `replay` of both jobs exited with status 1.
They named the drained server's files as missing, and `verify` counted fewer than two copies of sums that were on three
machines. Nothing was lost, and every weight that remained was the replayed one.

**Cause.** The checks of a folder take the servers from the job's own log. A closed log cannot record that a server has
left the installation, or that later servers hold its replicas.

**Fix.** None yet, and none was tried. The checks could read the servers from the copy of the queue in the same folder.

**Test.** `tests/installation/test_gathered_kits.py`, which is expected to fail. The scenario `new-servers` of
`make promises` shows it too.

**Cost.** None.
