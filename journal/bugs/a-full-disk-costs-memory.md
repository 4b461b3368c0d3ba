# Open: a server can exceed its memory budget by more than a quarter

**How it shows.** With a budget under 128 MiB, that was [measured](../missed-targets.md). With a full disk it follows from the code: old versions and
fetched sums of over 6 MiB cannot be set aside on the disk, and so lie in memory that the budget does not count.

**What is fixed.** The largest share was two caches, of up to 14 old versions on which hospitals may score. They now keep nothing that found no room on the disk, and such a
version is made again when it is asked for (`test_no_old_version_is_kept_in_memory_for_want_of_disk`). We did not measure a real server on a full disk.

**Why the rest is open.** Two old states and the sums of a round stay. A state is made from the one before it, so it cannot do with fewer. To wait for room would stop the snapshot by which the disk is freed. To count those buffers would refuse
budgets that work well while the disk has room.

**Test.** `test_what_a_full_disk_cannot_take_stays_out_of_uncounted_memory` in `tests/trunk/test_open_limits.py`, which is expected to fail.
