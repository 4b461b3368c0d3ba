# One flipped bit at each server lost the log

**How it showed.** An independent test of the servers' disks found it. Entry 100 was damaged at one server and entry 200
at the other. Both logs ended at 199, and `recover` offered only to accept the loss.

**Cause.** A server took entries back from its damaged records only at its first start, and only up to the first gap.

**Fix.** It keeps the entries beyond a gap in memory, and takes them back once the gap is filled. It reads the folders
again at any start at which it knows its log to be short. The readers of a run's folder join the copies too.

**Test.** `tests/contracts/test_salvage.py`: `test_entries_beyond_a_gap_are_taken_back_once_another_server_fills_it`,
and `tests/audit/test_short_logs.py`.
