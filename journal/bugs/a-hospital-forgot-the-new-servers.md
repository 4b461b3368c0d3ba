# A hospital that lost its disk dialled only servers that had left

**Found by.** An independent test of the core.

**How it showed.** All first servers were replaced during a job. The hospital then lost its state folder, and saved
nothing more.

**Cause.** It started over with the addresses that its process had begun with. The others had been in its records.

**Fix.** The process keeps the addresses that it has learned.

**Test.** `tests/installation/test_upkeep.py`, `test_a_hospital_that_starts_over_still_knows_the_later_servers`.
