# Thousands with a point were decimals

**Found by** an independent test of scans and tables.

**How it showed.** In a table with semicolons, whole numbers from `850` to `4.850` had a median of 3.05.

**Cause.** Only decimal commas in the cell's own column made a point doubtful, and whole numbers have none.

**Fix.** Semicolons, or decimal commas anywhere in the table, do so too, unless the column has a sure decimal point.
Labels, variables, `scans.only` and `--by` share the rule.

**Test.** `test_a_point_may_separate_thousands_beside_decimal_commas` in `tests/scans/test_doubtful_tables.py`.
