# Rows that were left out lent their labels

**Found by** an independent test of [the fix for views](views-of-different-studies-were-joined.md), before its release.

**How it showed.** With `only = { report = "final" }`, the drafts' labels filled the final rows' empty cells: 30 positives for 6.
Labels also came from another patient whose study had the same ID.

**Cause.** That fix filled any empty cell from any row of the study, and its key lacked the patient in the DICOM header.

**Fix.** A study takes a label only from its own views, by the very key that joins views. Nothing is lent if
`scans.only` chooses among the rows of one file.

The same test found three forms of a column that denies findings which still passed: a stray 99, 100 for yes, and a denied
`No Finding`. It also found that a table wholly in GBK was taken for two encodings. Those are mended too.

**Test.** `test_neither_a_draft_nor_another_patient_lends_a_label`, and new cases of two other tests, in
`tests/scans/test_doubtful_tables.py`.
