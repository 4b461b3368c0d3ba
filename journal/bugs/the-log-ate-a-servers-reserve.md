# `prune` never freed a server whose disk the run itself had filled

**How it showed.** A tester of the core found it. One server of three had a smaller disk. The others trained on, and its
copy of the log used up its reserve in three minutes. After `prune` it still had no room, so the job stayed on two
machines.

**Cause.** A server deleted nothing until it had written the `Prune`, and it could write nothing until it had deleted
something.

**Fix.** The heartbeat names the version that is pruned. A server that is spared for want of room deletes the sums
before that version, once two other machines have the log that far.

**Test.** `test_pruning_frees_a_disk_that_is_too_full_to_take_the_log` in `tests/simulation/test_full_disks.py`.

**Cost.** `Heartbeat` has one more field.

**Tried and failed.** The tester's fix let such a server go by the log in its memory. But a server stops reading 5,000
entries after its last write.
