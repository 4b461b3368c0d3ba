# `baseline` dropped the job's `[training]`

**How it showed.** A job that froze its bottom and trunk scored an AUROC of 0.566, and its baseline 0.955. Any tuned run was compared with
an untuned baseline. `[start]` and `[privacy]` were dropped too, and `fit` dropped `keep_best` and `patience`.

**Cause.** The baseline's job was built from a short list of keys, with a new `Training`.

**Fix.** A baseline follows `[training]` and `[start]`, and a pooled one follows `[privacy]`. `baseline` and `fit` keep the best epoch by
one rule, in `learning/best_epoch.py`. Both print a note for each key that they leave out although it changes what is learned.
[The design](../idle-keys.md#what-a-baseline-follows) lists those.

**Test.** Each row of `tests/keys/table.py` that is seen `by.baseline`, and `tests/keys/test_in_one_process.py`.
