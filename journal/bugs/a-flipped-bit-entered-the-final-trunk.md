# A flipped bit at the coordinator entered the final trunk

**Found by.** An independent test of sums, rounds and snapshots.

**How it showed.** The sign of one frozen weight flipped in the coordinator's worker for rounds, with `check_every_pass`. The final snapshot and its export had
-1.0 for 1.0 at all three servers. `verify` and `export` exited 0.

**Cause.** The coordinator filed its own bytes, and the others copied them by digest. No round reads the frozen weights, so no check had ever seen them.

**Fix.** The part's bytes are put to a poll before they are stored (`trunk/aggregation/part_checks.py`), and a third server outvotes whichever differs. Two servers that
differ both begin again from the checkpoint, and file nothing until they agree. A coordinator that could not make the log's rounds again used to give the snapshot up, though it
may have been the final one. It now does so only if a second server cannot either.

**Test.** `test_no_wrong_part_of_a_snapshot_is_filed` and `test_two_servers_file_a_part_once_they_agree`, in `tests/simulation/test_one_wrong_server.py`.

**Cost.** A second server makes and hashes each part, at the same time as the coordinator: see [the design](../one-wrong-server.md).
