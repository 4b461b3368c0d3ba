# No round closed while the servers were split into two groups

**Who found it.** The simulator, during the work on slow nodes.

**How it showed.** Six servers were split into their two teams. Training stopped for as long as the split lasted.

**Cause.** Each group held all replicas of some saved step's gradient, so no coordinator could add up the next round.

**Fix.** A server fetches such a replica by [a detour](../detours.md). The stronger group then trains on alone, as after any other split.

**Test.** `test_rounds_close_although_a_split_hides_every_replica_of_a_gradient` in `tests/simulation/test_cut_links.py`. The older test of the elections
in such a split now switches the detours off and waits for such a gradient, which it had met by chance. It asserts what it did before.
