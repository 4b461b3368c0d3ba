# A hospital that had left a job was never told to rewind

**Who found it.** An independent test of restores, from reading. A test in one process reproduced it.

**What happened.** After the servers were restored, a hospital that was left out kept a history and snapshots of the lost time, and took the job for whole.

**The cause.** It compared its history with the log only if a step was open. And it left the comparison to the server, which cannot tell a retired hospital where the log ends.

**The fix.** The hospital reads its whole feed, and looks for the last fact that its history has heard of. If no server has that fact for 20 s, the hospital gives the usual advice to `rewind`.

**The test.** `test_a_hospital_that_has_left_is_told_to_rewind_after_a_restore`.
