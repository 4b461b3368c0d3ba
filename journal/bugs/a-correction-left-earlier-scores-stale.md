# The best epoch was chosen from scores on different labels

**How it showed.** A tester of the hospital's side suspected it. A held-out label was corrected after the first epoch of
a job with `keep_best`. The log compared that epoch's score on the old labels with the later epochs' scores on the new
ones.

**Cause.** A hospital scored each snapshot once, and nothing recorded on which studies.

**Fix.** A checkpoint names the held-out studies, and an unfinished hospital scores every snapshot again when they
change. Its record of sides names those on which it first shared an epoch's score. While its held-out studies differ
from those, it withholds its scores, and so counts for no epoch.

**Test.** `tests/scans/test_corrections.py`: `test_no_best_epoch_is_chosen_from_scores_on_other_labels` and
`test_a_correction_has_the_earlier_epochs_scored_again`.

**Cost.** Such a hospital has no say in the best epoch or in early stopping. If no other shares its scores, the last
snapshot is used. A checkpoint and the record of sides each have a new field. A record from a backup that is older than
the first score cannot show the correction, so [the log checks too](a-backup-hid-a-correction.md).

**Tried and failed.** We considered letting a hospital replace its scores in the log. It would then share more than one
score for an epoch, which the privacy page rules out, and an early stop cannot be undone.
