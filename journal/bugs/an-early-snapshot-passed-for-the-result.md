# An early snapshot passed for the result of an unfinished run

**How it showed.** An independent study found that `export`, `evaluate` and `[start]` took epoch 1 of an interrupted run
for its best epoch. An independent test of a hospital found that `serve` shared the evaluation of an early snapshot,
because another hospital had yet to file its final part.

**Cause.** The default was the best or last complete snapshot, whatever was still to come.

**Fix.** `default_snapshot` refuses while the final snapshot is pending, and for a run that has stopped unfinished. It
names the snapshot that can be asked for. A failed job of an alliance still uses the last snapshot that its operator
took, as documented, but has no best epoch.

**Test.** `tests/audit/test_short_logs.py`: `test_an_interrupted_run_has_no_default_snapshot` and
`test_a_hospital_takes_no_early_snapshot_for_the_result`.
