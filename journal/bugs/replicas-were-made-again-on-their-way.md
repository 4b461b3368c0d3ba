# Replicas were made again while they were on their way

**How it showed.** In at least five of [six runs with ViT-B/16](../slow-disks.md#in-turn-with-040), a server logged that it had made replicas again, although nothing had failed. Nothing was lost.
`python -m tests.simulation.shared_disk 700 21 120` did the same: the coordinator stored seven blobs a second time.

**Cause.** The count of replicas takes a blob for short if it is so at two looks, half a second apart. A sum of 340 MB takes seconds to store. Once one disk had it, the coordinator fetched it and stored it
on the others, which were still receiving it.

**Fix.** With a trunk of over 32 MiB, the count makes no copy of a blob that a server says it is still placing, and that the log may yet come to name. The blob still counts as short, so the count is repeated within seconds, and mends it if that server has failed.

**Test.** `test_a_vit_on_one_disk_has_no_step_refused` in `tests/simulation/test_slow_disks.py`. Without the fix, its three cases set out to copy 13, 42 and 79 blobs.

**Cost.** None.
