# `evaluate MODEL` ignored `test_share`

**How it showed.** An independent test of a study found it. With the job's own `[scans]`, all 400 studies were scored, at 0.89 on random labels.

**Cause.** The keys that divide and repeat studies were accepted, and nothing read them.

**Fix.** `evaluate MODEL`, `predict` and `calibrate` refuse them. Beside `--record`, `evaluate` takes the job's own values.

**Test.** `tests/evaluation/test_held_baselines.py`: `test_an_exported_model_takes_a_share_only_beside_its_record`.

**Cost.** A file with those keys must lose them.
