# A missing file stopped `predict`

**Found by** an independent test of scans and tables.

**How it showed.** One of a table's 40 files was gone, and none of the others was scored.

**Cause.** `predict` raised the table's problems, as training does.

**Fix.** Each problem is now that of its own row, and the command exits with 1.

**Test.** `test_predict_scores_the_rest_of_a_table_by_the_hospitals_own_headings` in
`tests/scans/test_doubtful_tables.py`.
