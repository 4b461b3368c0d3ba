# A closed job stayed unusable for as long as a hospital waited for it

**How it showed.** The servers could not build a closed job's network for a moment, so each only kept the job's data. A
hospital kept asking for the job, and the servers never tried the network again.

**Cause.** Every caller extended the process's life, also one that the process turned away.

**Fix.** Only a request that has been answered extends it.

**Test.** `tests/trunk/test_keeper.py`, `test_only_a_caller_that_is_answered_keeps_a_closed_job_open`.

**Cost.** None.
