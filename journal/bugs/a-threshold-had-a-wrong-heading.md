# The sensitivity at a threshold had a wrong heading

**Found by** an independent test of the known issues.

**How it showed.** `evaluate MODEL SCANS --threshold` headed that column "Sensitivity at % specificity".

**Cause.** `ranking.explain` took a name without `_at_` for one with it.

**Fix.** It requires the percentage.

**Test.** `test_no_figure_at_a_threshold_has_the_heading_of_one_at_a_specificity` in
`tests/evaluation/test_denominators.py`.
