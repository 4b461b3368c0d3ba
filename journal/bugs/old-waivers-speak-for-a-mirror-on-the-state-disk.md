# Open: the waivers of 0.3.0 can speak for a mirror on the state disk

**Who found it.** An independent test of upgrades, from reading. We read the code too, and ran nothing.

**What happens.** Release 0.3.0 asked for a mirror on another disk, but [did not check that](a-mirror-on-the-state-disk-counted.md). A hospital's next `Join` cancels its waivers. Until then
they count, so the servers may prune while that hospital is away. If it then loses its disk, it loses its model.

**Why it is open.** Such a waiver has the same bytes as one for a sound mirror, and only the absent hospital knows its disks. So no server can tell the two apart.
The log could distrust every waiver from before the upgrade, which needs a new entry. That would help only in a job that has never been pruned, as the hospital can rebuild in no other.
It would also keep the history for every hospital that has finished and is switched off, however sound its mirror. We did not build that.

**The way round.** Start every hospital once after the upgrade, before the job is first pruned.
