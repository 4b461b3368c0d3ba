# Rows for absent findings were trained as present

**Found by** an independent test of scans and tables.

**How it showed.** A table had a row for each mentioned finding, and a column with `affirmed` or `negated`. 139 studies
were positives, where 56 had the finding.

**Cause.** The guard needed every cell of that column to be a known word, and either a known heading or several rows for
a file.

**Fix.** `data/presence.py` knows such a column by its form. `scans.other_columns` clears a column that it suspects
wrongly.

**Test.** `test_a_column_that_may_deny_a_finding_is_known_in_any_words` in `tests/scans/test_doubtful_tables.py`.

**Cost.** A table with one finding in each row, no row `No Finding` and a column such as `sex` needs one line. A table
with one row for each file is taken at its word if it has lists with `|`, or the heading `class`.
