# `preflight` told a healthy member to stop the program on its port

**How it showed.** Under `serve`, once a later job ran, `preflight` of a ledger member ended with status 1.

**Cause.** It took the node for running only if the first job's state folder was locked.

**Fix.** It also looks at the lock that `serve` holds.

**Test.** `tests/alliance/test_preflight.py`: `test_a_member_that_serves_a_later_job_may_use_its_own_ports`.

**Cost.** None.
