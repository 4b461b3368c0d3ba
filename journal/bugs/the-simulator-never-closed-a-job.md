# The simulator stopped at a job's end, so it could not find the bugs of closed jobs

**How it showed.** With their fixes taken out, no seed found the bugs of closed jobs, later servers, empty servers, parts
that rot, or a finished job's mirror.

**Cause.** A seed ended when its job finished, and damage came only with a restart.

**Fix.** The seeds from 140,000,000 on close a finished or failed job, and go on striking it
(`tests/simulation/aftermath.py`). A part may also rot under a process that runs.

**Test.** `tests/simulation/test_planted_bugs.py`: the bugs under "Closed jobs", and
`hospital_that_has_lost_a_part_ends_as_if_all_were_well`.

**Cost.** None. The simulator still has neither `serve` nor real mounts. So only the tests in `tests/installation` show
which jobs `serve` lists and repairs, and only `tests/contracts/test_mirror.py` shows a mirror that is not mounted.
