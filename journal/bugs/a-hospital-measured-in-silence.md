# A hospital said nothing while it caught up with its snapshots

**How it showed.** Seeds 133500153 and 133503982 of the simulation found it. A hospital had trained all its steps, and then took over
10 s to measure the statistics for six snapshots. Its file `waiting` was empty.

**Cause.** Only the wait for the ledger was noted, and each of those was short.

**Fix.** After its last step, a hospital says that it waits for those measurements.

**Test.** That seed, in `test_seeds_whose_trunk_has_running_statistics_keep_the_promises`.

**Cost.** None.
