# Open: a server's memory rises by some 25 MiB as it warms up

**How it shows.** The row M12 lets a process gain a tenth and 8 MiB between the two pauses of the scenario `months`. A trunk server's main process went from 68 to 89 MiB in one play,
and from 71 to 97 MiB in another, over 15 minutes of faults. No other process broke the row, but that server's `serve` went from 57 to 70 MiB, which is just within it.

**The cause, as far as we know it.** A probe read the allocator's counters every 10 s in that part of the drill, on 46e64d2a. The process grew by less than in the drill.

| MiB | After 20 s, under load | After 10 minutes, in a pause |
|---|---|---|
| Anonymous memory | 66 | 83 |
| Free in tcmalloc's caches, which 18 to 21 threads fill | 3.4 | 10.9 |
| In use in tcmalloc, with SQLite's caches and the connections' buffers | 22.7 | 26.9 |
| The rest, outside tcmalloc's heap | 40 | 45 |

After a full collection, Python held 1% more blocks than at the start. A server that had been restarted was at 77 MiB after a minute, and in the drill one was at 93 MiB after four.
So we take the rise for caches and pools that keep the size of their busiest moment, as [an earlier search](../promises.md#where-a-servers-memory-goes) did.
**No run has been long enough to show where it ends.**

**Why it is open.** To release tcmalloc's free pages gave back only 4 MiB. Smaller caches for its threads were not tried, and might slow every step. The row was not eased.

**Test.** The drill in `tests/promises/test_level_memory.py`, which is expected to fail. It plays `months`, which takes about half an hour.

## A member's etcd

In [a later play](../promises.md#the-check-of-release-050-with-seed-9203), the server stayed within the row, but two members' etcds went from 38 and 39 MiB to 58 and 57.
Members never let etcd cut Raft's log, which it also keeps in memory, so we expect it to grow with every write until the ledger renews itself.
[An earlier measurement](../earlier-results.md) found 213 and 223 MiB just before a renewal. So that memory has a bound, but it is not level, and M12 breaks by it too. We did not probe these two processes.
