# A full server that returned after its job had ended kept all the pruned sums

**How it showed.** A tester of the fixes found it. The server was down during `prune`. The job stayed on two machines.

**Cause.** [The fix for a running job](the-log-ate-a-servers-reserve.md) goes by the heartbeat, and a closed job has
none.

**Fix.** A server whose write has stalled asks the others, and deletes the sums that two other machines have pruned on
their disks.

**Test.** `test_a_full_disk_is_freed_of_what_two_others_have_pruned` in `tests/trunk/test_keeper.py`.

**Cost.** It needs two other machines to answer, in the ledger's generation that it knows. While its disk stays full,
its questions start their processes for that job again and again.
