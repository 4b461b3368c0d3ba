# A hospital that declined a job never heard how its last steps ended

**Found by.** An independent test of the network.

**How it showed.** After `decline`, the log had 34 saved steps of a hospital, and its history had 32.

**Cause.** A hospital asked the log nothing about a job that it had declined, because it may not rebuild that job.

**Fix.** Such a hospital reads its feed to complete its history. It still sends no tensor and no score.

**Test.** `test_a_hospital_that_has_declined_asks_only_how_its_last_steps_ended` in `tests/installation/test_upkeep.py`.
