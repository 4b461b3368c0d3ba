# A hospital whose egress record had no room was retired as absent

**How it showed.** A tester of the core named it, beside [the same bug of the state
disk](a-full-disk-got-a-hospital-retired.md). By default both lie on the kit's disk. The hospital's saved steps stay.

**Cause.** Every message is recorded before it leaves, so the hospital falls silent. The servers see a machine that is
switched off.

**Fix.** The hospital must stay silent, by promise B3. But [absence retires nobody by default](../one-log.md), and with
`retire_after_s` set it counts only once another hospital has finished.

**Test.** `test_by_default_a_run_waits_for_a_hospital_whose_egress_record_has_no_room` in `tests/simulation/test_retiring.py`.

**Cost.** None.
