# An export was tested on its training rows

**How it showed.** `evaluate MODEL SCANS` was given the table that had trained the model. Random labels got an AUROC of 0.92, although 80
of the 120 rows said `train`.

**Cause.** The command did not look for a column of splits, nor at which `Dataset` of a pair an item came from.

**Fix.** `results/evaluation/cohort.py` refuses studies that are marked `train`, or that lie in several splits, until `--split` chooses.
For a table without marks, `--record` names the job's kit or folder, whose record of studies then gives the splits.

**Test.** `tests/evaluation/test_external.py`, from `test_an_export_is_not_measured_on_the_studies_that_trained_it` on.

**What remains.** An export names no study, so unmarked studies cannot be recognised without the record.
