# The report's epochs left out a hospital that had used its mirror

**How it showed.** After one of two hospitals was wiped, 28 of 30 epochs in the report were one hospital's score, and nothing said so.

**Cause.** The scores are on the state disk alone, but the mirror's checkpoint had those epochs as scored. The report averaged whoever had a line.

**Fix.** A hospital that takes a checkpoint from its mirror scores every epoch's snapshot again. Every mean in the report names the hospitals that
it lacks under `left_out`, and the summary says so too. That also covers a job without `keep_best`, whose earlier epochs have no snapshots.

**Test.** `tests/simulation/test_epoch_scores.py::test_a_hospital_that_goes_on_from_its_mirror_notes_every_epochs_scores_again`, and
`tests/console/test_report.py::test_a_mean_names_the_hospitals_that_it_lacks`.

**Cost.** A restored hospital sends its held-out activations once more for each epoch. The checkpoint's format has changed.
