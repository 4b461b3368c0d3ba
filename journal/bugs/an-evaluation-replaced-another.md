# One evaluation replaced another

**How it showed.** `evaluate MODEL SCANS --out results` was run for two cohorts, and left one file of predictions. Two runs, or two
snapshots, did the same to a hospital's CSV file and page.

**Cause.** The files were named after the model or the hospital alone, and were written without a look at what was there.

**Fix.** In a folder that `--out` names, `results/evaluation/files.py` writes nothing if any CSV file would get other content. The test
split has a default folder of its own.

**Why not number the files.** A script that reads the usual name would then get the earlier cohort's results, without an error.

**Test.** `test_no_other_cohorts_predictions_are_replaced` in `tests/evaluation/test_external.py`, and
`tests/evaluation/test_test_split.py`.
