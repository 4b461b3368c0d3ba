# Open: empty entries and spare replicas take room on a disk

**Who found them.** An independent test of full disks, from reading. The simulator reproduced both. Neither loses anything.

**Empty entries.** A job that waits for room wrote 133 empty entries a minute, as a paused job does. At about 40 bytes each, that is some 7 MiB a day, and the smallest reserve is
4 MiB. Once the reserve is gone on all but one machine, a person must free some room before `prune` works. Each server needs those writes to know that the ledger is there,
and it must know that to take the order to prune. To leave them off the disk needs another format for the log, which we did not build.

**Spare replicas.** After a minute's absence of a server, its replicas are made again elsewhere, and stay until they are pruned. With six servers that were absent in turn, every
sum ended with four copies, and none with five. We did not delete them. Two servers that have read different rosters can each count on the other's copy, so
a safe deletion needs an entry in the log.

**The tests.** Both are in `tests/trunk/test_open_limits.py`, and are expected to fail.
