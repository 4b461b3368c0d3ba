# Excluded rows were trained on

**Found by** an independent test of scans and tables.

**How it showed.** 32 rows said `exclude` under `split`, and were trained on because the table also had `held_out`.

**Cause.** The word was checked only without that column. A column `set` with `train_val` and `test`, and a column
`held.out`, were not noticed at all.

**Fix.** The word is always checked, and one word for a side is enough to make a column of few words count.

**Test.** `test_no_row_is_trained_on_against_its_word` in `tests/scans/test_doubtful_tables.py`.
