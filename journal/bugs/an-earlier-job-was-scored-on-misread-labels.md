# An earlier job was scored on misread labels

**Found by** a review of the journal.

**How it showed.** A job that 0.2.0 began still counted `N/A` as healthy when it was evaluated after the upgrade.

**Cause.** The held-out labels were read by the job's own arithmetic, which only the training needs.

**Fix.** `evaluate` reads them by the newest rules, and refuses where those would refuse.

**Test.** `test_an_earlier_job_keeps_its_training_labels_but_is_scored_on_right_ones` in
`tests/scans/test_doubtful_tables.py`.

**Cost.** The scores that a hospital noted during such a job stay as they were, and so may differ from `evaluate`'s.
