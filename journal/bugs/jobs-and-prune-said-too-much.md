# `jobs` counted a retired hospital, and `prune` said "Pruned" when it had freed nothing

**Found by.** Independent tests of the core and of the operator's tools.

**How it showed.** A running job was shown with 3 of 3 sites after one had been retired. And a plain `prune --yes`, after a pruning
that had spared some rounds for an absent hospital, announced those rounds and said "Pruned", although they all stayed.

**Cause.** `jobs` ignored the retirements that the queue knew of. `prune` did not compare the log before and after.

**Fix.** `jobs` leaves those hospitals out. The queue hears of no retirement from the job `first`, so there only `status` shows one
before the job ends. `prune` says beforehand that spared rounds may stay, and afterwards whether anything was freed.

**Test.** `test_a_hospital_that_one_job_has_retired_can_begin_another` in `tests/installation/test_steward.py`, and
`tests/operating/test_prune_twice.py`.

**Cost.** None.
