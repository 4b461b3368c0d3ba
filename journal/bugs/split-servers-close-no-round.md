# No round closed while the servers were split into two groups

**Who found it.** The simulator, during the work on slow nodes.

**How it showed.** Six servers were split into their two teams. Training stopped for as long as the split lasted.

**Cause.** Each group held all replicas of some saved step's gradient, so no coordinator could add up the next round.

**Fix.** A server fetches such a replica by [a detour](../detours.md). The stronger group then trains on alone, as after any other split.

**Test.** `test_training_goes_on_while_the_servers_are_split` in `tests/simulation/test_cut_links.py`. The older test of the elections
in such a split now switches the detours off, and asserts what it did before.
