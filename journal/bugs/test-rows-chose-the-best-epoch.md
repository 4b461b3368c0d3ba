# Rows marked `test` chose the best epoch

**How it showed.** A table had 150 rows marked `val` and 200 marked `test`. With `keep_best`, all 350 chose the epoch. The same held for a
column found under another heading, for `is_test`, and for the test split of `data.npz`.

**Cause.** A study had two sides, and every word but `train` meant "held out".

**Fix.** [Three splits](../three-splits.md). Jobs of earlier releases keep their two.

**Test.** `tests/scans/test_three_splits.py` and `tests/evaluation/test_test_split.py`.
