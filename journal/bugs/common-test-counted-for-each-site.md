# A common test set counted once for each site

**How it showed.** An independent test of a study found it. Four sites tested on the same 150 files. The overall rows had half the true interval, "on
600".

**Cause.** Each hospital was taken for an independent cohort. So it was in the table of the alliance that `evaluate` prints.

**Fix.** Hospitals that hold out the same file or pixels form one cohort, in which such a patient has one number. The table of the alliance widens
its interval by the overlap. `compare` and `combine` also name the hospitals that a mean lacks. Files of `compare --share` say nothing of pictures,
so `combine` cannot see an overlap.

**Test.** `tests/evaluation/test_held_baselines.py`: `test_a_patient_whom_two_sites_test_on_counts_once`,
`test_the_alliances_table_is_no_surer_for_a_common_test` and `test_a_mean_says_which_hospital_it_lacks`.

**Cost.** None.
