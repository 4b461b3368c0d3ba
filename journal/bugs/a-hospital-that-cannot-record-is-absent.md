# Open: a hospital whose egress record has no room is retired as absent

**How it showed.** A tester of the core named it, beside [the same bug of the state
disk](a-full-disk-got-a-hospital-retired.md). By default both lie on the kit's disk. The hospital's saved steps stay.

**Cause.** Every message is recorded before it leaves, so the hospital falls silent. The servers see a machine that is
switched off.

**Fix.** None is possible without sending something that is not recorded, against promise B3. Room that is kept for the
record would only put the silence off, as the hospital must keep showing itself for as long as the disk is full. Its log
warns from 2 GiB, and `retire_after_s` can be raised.

**Test.** `test_nor_is_one_that_waits_for_room_for_its_egress_record` in `tests/simulation/test_retiring.py`, which is
expected to fail.

**Cost.** None.
