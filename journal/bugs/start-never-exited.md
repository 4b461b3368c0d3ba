# A hospital under `start` could fail to exit

**Found by.** The test suite, on an overloaded machine.

**How it showed.** One row of a new test ran out of time once.

**Cause.** By reading, Python 3.11's `wait_for` dropped the cancellation of the chore that seals models, if the mirror
answered at that moment. We did not make it happen again.

**Fix.** That wait uses `asyncio.timeout`.

**Test.** `tests/installation/test_upkeep.py`, `test_a_hospital_repairs_every_job_before_it_exits` showed it, but does
not force the race.
