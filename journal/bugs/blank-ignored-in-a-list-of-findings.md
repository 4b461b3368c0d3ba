# `scans.blank` did nothing if one column listed the findings

**How it showed.** Healthy studies were left out of the loss, and the model found a mass in 40 of 40 of them.

**Cause.** `Names.labels` always gave NaN for an empty cell.

**Fix.** It gives what `scans.blank` says.

**Test.** `tests/scans/test_tables.py`: `test_an_empty_list_of_findings_means_what_the_hospital_says`.

**Cost.** None.
