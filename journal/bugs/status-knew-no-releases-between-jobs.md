# Between jobs, `status` knew only the servers' releases

**Found by.** An independent test of upgrades.

**How it showed.** `status` said that no server had heard from the hospitals and members, although all of them ran.

**Cause.** It asked the closed job's process, which no node calls.

**Fix.** For a closed job it also asks the servers' `serve`.

**Test.** `tests/installation/test_between_jobs.py`.

**Cost.** None.
