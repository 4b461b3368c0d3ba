# A user's metric ended the run if it could not measure a part of the studies

**Found by** an independent test of users' models.

**How it showed.** With scikit-learn's multi-class AUROC, the run failed after all its training. With SciPy's
`pearsonr`, `evaluate` ended in a traceback.

**Cause.** Settling measures halves of the last batches, and the intervals measure single patients. Neither allowed for
an error.

**Fix.** Such an error means that this part has no value. The loss alone then judges the offsets. If no patient can be
measured alone, the number of patients is the fewest who could have the studies.

**Test.** The test of a user's metric in `tests/learning/test_drift.py`, and `test_a_metric_need_not_be_measurable_for_one_patient` in
`tests/evaluation/test_denominators.py`.
