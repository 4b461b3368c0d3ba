# Disks that history had filled could not be pruned

**How it showed.** Both servers' disks filled up. The operator freed 5 MiB on each, as the runbook said. Training took the
room at once, `snapshot` stayed pending, and `prune` said that the ledger did not answer.

**Cause.** A server took steps and replicas until a write failed. Pruning needs room for a snapshot and for the log. A full
server also stops reading the log after 5,000 unwritten entries, so it might never have read a `Prune`.

**Fix.** Each server keeps a reserve (`trunk/membership/reserve.py`), and reports whether it has that much. No step starts
unless two machines do. While two others do, a server that is short takes no replicas, so what is freed goes to its log.
A disk is looked at more often as it gets fuller.

**Test.** The first two tests in `tests/simulation/test_full_disks.py`.

**Cost.** Training waits a little before the disks are full: by 4 MiB and about 17 times the trunk's weights. A server's
health has a new field. Very fast training can use part of the reserve before all servers have heard.
