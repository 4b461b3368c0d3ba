# A member that missed the first job's removal made the upgraded ledger wait for `recover`

**How it showed.** Under 0.2.0, we removed the job `first` while one member was down, and then upgraded. If that member started
with the others, they waited for `recover`, which asked us to accept the loss of the removed job's log. If it joined later, the
ledger worked until all members restarted, and then waited too. `recover` mended that case, and no step was lost.

**Cause.** The one ledger begins afresh if the first job's was deleted. A member forgets how far the old one had come only if its own
notices show the removal, and an upgraded member no longer reads the queue. Its old position then looks like lost entries, until
the new ledger has passed it.

**Fix.** Members that saw the removal already keep a note of it, and now show that note with their disks. If two of them have not been in the old
ledger since, a bootstrap ignores what the others have of it. The fix was tested on the rules alone, and not by another upgrade.

**Test.** `test_a_member_that_missed_the_first_jobs_removal_holds_nobody_up` in `tests/stored/test_taking_over.py`. As an expected failure it
gave the others no such note, and so looked exactly like three lost disks. That case must still wait.
