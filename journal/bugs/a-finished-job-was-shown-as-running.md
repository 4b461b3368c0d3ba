# Under `start`, a finished job was shown as running again

**Found by.** An independent test of the queue.

**How it showed.** After a restart of the servers, `jobs` said `running` for some seconds, and for as long as two
members were down.

**Cause.** Only the memory of each server knew that the job had finished, because `start` leaves it open.

**Fix.** The new notice `Finished` tells the queue, and `is_left_open` is deleted. The notice has the `Close` that would
end the job, so later errors of its code cannot make it fail. A server whose log is unfinished can take the notice back,
but only once its signer is revoked.

**Test.** `tests/installation/test_upkeep.py`, `test_a_job_that_has_finished_under_start_stays_finished`.
