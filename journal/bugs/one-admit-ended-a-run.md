# One mistyped `admit` ended a run for good

**Who found it.** An independent test of large sizes, on release 0.3.0.

**What happened.** After `admit --studies 2000000000`, no command could read the run's node files.

**The cause.** The command and the log allowed twice as many studies as the files did.

**The fix.** The log and the files share one bound, so such a stored run opens again. The command refuses more than 1,000,000,000.

**The test.** `tests/cluster/test_bounds.py`.
