# With `oversample`, a corrected label stopped the hospital

**How it showed.** An independent test of hospitals' studies corrected a label that no step had read. Every start then said that the hospital had one
study more than it had joined with.

**Cause.** A study's number of places followed from its present labels, also once the job had fixed its list.

**Fix.** The number comes from the job's manifest. The next job goes by the corrected label.

**Test.** `test_a_corrected_study_keeps_its_number_of_places` in `tests/scans/test_folds_and_oversampling.py`.

**Cost.** None.
