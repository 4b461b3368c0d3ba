# `snapshot` could give the previous snapshot as the new one

**How it showed.** In the simulator, two `snapshot` commands, one after the other, both returned snapshot 0. The second
lacked the steps that were saved in between.

**Cause.** The command took its number from the first server that was ready. A server that has lost the ledger stays ready
for 2.5 s, and did not know of the last snapshot.

**Fix.** The number comes from a server that has read the log to its end since the command asked.

**Test.** `tests/simulation/test_full_disks.py::test_a_server_that_lags_does_not_pass_the_last_snapshot_off_as_a_new_one`

**Cost.** Each `snapshot` makes each server write one empty entry. `Inspect` has a new field.
