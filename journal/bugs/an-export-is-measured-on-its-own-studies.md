# `evaluate MODEL` measured an export on the studies that trained it

[A later fix](an-export-was-tested-on-its-training-rows.md) built the last two cures below. Only unmarked studies without a record remain, as a limit.

**Found by** a review of the known issues.

**How it showed.** Given a hospital's whole folder, the command reports figures over the trained studies too.

**Cause.** The command has only the exported file, which says nothing of any study.

**Why it stayed open.** We weighed three cures, and built none.

- Digests of the trained pictures in the file would let whoever has the file and a scan prove that this patient was in the training set.
  The same holds for any test that works from the file alone, since that test is the proof.
- Digests that are keyed by the hospital's secret tell nobody else anything. But the command is given no kit, so it needs a new option.
- To leave out the rows whose `split` says `train` would be wrong for a public data set, whose split is not this model's.

`evaluate KIT` and `evaluate DIR` have the hospital's record, and measure only held-out studies.

**Test.** `test_an_export_is_not_measured_on_the_studies_that_trained_it` in `tests/evaluation/test_external.py`.
