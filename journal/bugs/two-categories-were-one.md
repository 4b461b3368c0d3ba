# Two categories were one

**Found by** an independent test of scans and tables.

**How it showed.** 140 cells each of `equivocal` and `indeterminate` were counted as 280 and 0.

**Cause.** A cell set every category that had the same truth value. `scans.only` chose rows in the same way.

**Fix.** The nearest match wins, and a tie is an error. A model of an earlier release still gets the inputs that it has
learned.

**Test.** `test_a_cell_is_one_category` in `tests/scans/test_doubtful_tables.py`.
