# The older copy of a hospital could stop the newer

**Found by.** The developer of [an earlier fix](a-rebooted-old-copy-took-over.md), by reading.

**How it showed.** In a test of two kits, the newer copy stopped for good if the old machine was switched on later, or was
rebooted with a clock that was ahead.

**Cause.** The copies were ordered by the start of their processes, and partly by their clocks.

**Fix.** The kit itself now has a standing, which is above all that it has heard of and which it notes on its disk. The note
counts only while the kit's mark is intact, so a copied or restored kit is a new copy. A kit that finds a higher standing in
the queue names no newer copy in its notice, and joins with its old turn. A newer copy that runs answers by naming it, and
the older stops.

The older kit cannot simply stop, since an old image of the only machine looks the same, and must go on.

**Test.** The last two tests of `tests/installation/test_two_copies.py`.

**Cost.** Clocks still decide for a kit that has never reached the servers. An old machine that is restored from a backup of
its files counts as the newest copy.
