# An absent hospital was never retired, because each short outage began the count again

**How it showed.** With `retire_after_s = 30` and the ledger out for 4 s in every 25 s, a hospital was not retired after
152 s of absence. The default needed 24 hours without an election, a pause or a renewal of the ledger.

**Cause.** The coordinator kept the time since which it had been watching, and set it to the present at each break.

**Fix.** The coordinator adds up the time for each hospital, and sends the counts with its heartbeats. A new coordinator
goes by the least count that any server reports, and drops a count if the log shows that the hospital has been back. After
any break it watches for three seconds before it retires anyone.

**Test.** `tests/simulation/test_retiring.py::test_the_count_of_an_absence_goes_on_after_an_interruption`, and the test
after it for a count that is out of date.

**Cost.** Heartbeats and reports have a new field. The counts are only in memory, so they begin again if all servers
restart at once. That errs on the side of retiring later.

**It came back** in 5125e2f4, which let a new coordinator count from zero. A short outage of the ledger causes an election,
so in the checker's scenario `absences` a hospital was not retired after 115 s. The counts are handed over again, but only
in a job that sets `retire_after_s`.
