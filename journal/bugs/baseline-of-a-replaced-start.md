# A run's baseline started from whatever lay at `start.run`

**How it showed.** An independent test of a study found it. The earlier run was trained again under its name. On random labels, the baseline then had
a test AUROC of 1.000.

**Cause.** The weights came through the path, and the record of studies came from the run.

**Fix.** The baseline takes the copies in the run's own credentials, and checks their digests. Its identity has the digest of its starting weights.

**Test.** `tests/evaluation/test_held_baselines.py`: `test_a_runs_baseline_has_the_runs_labels_and_starting_weights`.

**Cost.** A baseline of 0.5.0 with `[start]` is no longer scored, as nothing says where it began.
