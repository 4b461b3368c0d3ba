# Views of different studies were joined

**Found by** an independent test of scans and tables.

**How it showed.** Two rows without a patient, both of study 1, got one prediction. Views that said `No Finding` and
`effusion` became one positive study. [A rival column](the-first-of-two-columns-won.md) joined studies too.

**Cause.** All rows without a patient had the same key, and the lists of a study's views were added up.

**Fix.** Such rows are refused if their study's ID may be a count within a patient. Lists must agree, as other labels
must. `predict` uses the hospital's own headings. The points in a UID count. A study also keeps the labels of a view
that `scans.only` leaves out.

**Test.** `test_views_of_different_studies_are_not_joined` and
`test_a_study_keeps_the_labels_of_a_view_that_is_left_out` in `tests/scans/test_doubtful_tables.py`.
