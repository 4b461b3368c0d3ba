# A backup hid a correction of the held-out studies from the choice of the best epoch

**How it showed.** A reader of the code suspected it. On real processes, a hospital shared its first score in a job with
`keep_best`, lost its disk, and got back its credentials as they were before that score. A held-out label was then
corrected. The log compared the first epoch's score on the old labels with the later epochs' scores on the new ones.

**Cause.** Only [the hospital's record of sides](a-correction-left-earlier-scores-stale.md) said on which studies it had
first scored. The documentation asks for a backup as soon as training has begun, which is before that is noted.

**Fix.** In such a job, a `Score` has a digest of the held-out studies, keyed by the hospital's secret. The log takes a score
as withheld if its digest differs from that of the hospital's first score, so that hospital counts for no epoch.

**Test.** `tests/scans/test_corrections.py::test_a_backup_from_before_the_first_score_hides_no_correction` and
`tests/protocol/test_epochs.py::test_a_hospital_whose_scores_are_of_other_studies_counts_no_more`.

**Cost.** `Score` has one more field, in the log and on a hospital's disk. The servers can tell that the held-out studies have
changed. A hospital with such a backup gives no warning that it no longer counts.

**Tried and failed.** We considered keeping the note in the checkpoint too, but that is lost with the disk. We also considered
comparing the studies with those that the backup names, but the scans may have been restored from the same backup.
