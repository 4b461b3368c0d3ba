# `stop` and `cancel` did not end a paused run

**How it showed.** A tester of the core found that `cancel` of a paused job took no final snapshot, and that after `retry` the job
held the queue. A tester of the promises found that `stop` did not end a paused run until `resume`.

**Cause.** `Stop` leaves each hospital the steps that may be in flight, and a paused hospital submits none.

**Fix.** `Stop` ends a pause, and the log ignores a `Pause` in a stopped run, where `pause` says so. A run that its own scores
stop during a pause stays paused until the operator resumes, stops or cancels it.

**Test.** `tests/protocol/test_epochs.py`, `test_a_stop_ends_a_pause_and_no_later_pause_holds_the_last_steps` and the test after it.

**Cost.** A rule of the log has changed, and a run's last `in_flight` steps at each hospital cannot be held back.
