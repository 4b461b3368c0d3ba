# A hospital forgot that it had waived anything

**Who found it.** An independent test of the fixes for mirrors, from reading. A test in virtual time reproduced it.

**What happened.** A finished hospital lost its state disk, took its checkpoint back from its mirror, and then gave the mirror up. If no server answered within 8 s,
the hospital ended without telling the log, and `prune` would have trusted a mirror that was gone.

**The cause.** The note that waivers may be in force was only on the state disk.

**The fix.** A checkpoint that comes back from a mirror sets that note in the same write. Mirroring the note would not do, as the disk can be lost between a waiver and the next copy.

**The test.** `test_it_tells_of_a_mirror_that_it_gave_up_although_it_has_lost_its_disk`.
