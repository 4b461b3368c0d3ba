# A hospital whose egress record had no room was retired as absent

**How it showed.** A tester of the core named it, beside [the same bug of the state
disk](a-full-disk-got-a-hospital-retired.md). By default both lie on the kit's disk. The hospital's saved steps stay.

**Cause.** Every message is recorded before it leaves, so the hospital falls silent. The servers see a machine that is
switched off.

**Fix.** The hospital must stay silent, by promise B3. But [absence retires nobody by default](../one-log.md), and with
`retire_after_s` set it counts only once another hospital has finished.

**Test.** `test_nor_is_one_that_waits_for_room_for_its_egress_record` in `tests/simulation/test_retiring.py`.

**Cost.** None.
