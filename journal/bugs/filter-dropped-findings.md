# `scans.only` dropped some of a study's findings

**How it showed.** A table had a row for each finding, and the view only in a file's first row, as a spreadsheet saves merged cells. With
`only = { view = "PA" }`, the study was trained as if it lacked the findings of its other rows.

**Cause.** Rows were chosen one by one, before those of a file were merged, and a row with no value is left out.

**Fix.** An empty cell first takes the value on which its file's other rows agree. Rows that differ, such as those of two readers, are
still chosen one by one.

**Test.** `tests/scans/test_filters.py`: `test_a_file_keeps_the_findings_of_rows_that_leave_the_column_empty`.
