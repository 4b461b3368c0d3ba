# The estimates of disk space left out spare snapshots

**Found by** a review of `keep_best`.

**How it showed.** With short absences, a job took more snapshots than the one for each epoch that its estimates counted.

**Cause.** The spare snapshots came later than the estimates.

**Fix.** The estimates count as many spare snapshots as the rule can take.

**Test.** `tests/protocol/test_epochs.py`.

**Cost.** A job of 30 epochs with several hospitals asks for room for 36 snapshots.
