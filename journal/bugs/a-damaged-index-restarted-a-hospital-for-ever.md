# A damaged index made a hospital restart for ever

**Who found it.** The checker of the promises, in the scenario `prune` with seed 1801.

**What happened.** One bit flipped in SQLite's index at a hospital with 12 snapshots. The hospital took that record back from its mirror and restarted, 1,885 times.

**The cause.** With over eight snapshots, the check of all records is put off by 10 s. Every restart began those 10 s anew.

**The fix.** A check that was put off is made before any restart. The damaged file is then set aside as usual.

Another test saw a relative once: records that were damaged while a hospital waited for an unfinished job's log were noted as whole. They are now checked again after that wait.

**The tests.** `test_no_loop_of_restarts_can_put_the_check_off_for_ever` and `test_records_are_checked_again_after_the_wait_for_the_log`. The scenario was not played again.
