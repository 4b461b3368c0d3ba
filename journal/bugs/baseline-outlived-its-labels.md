# A baseline was not held to its studies

**How it showed.** An independent test of a study found it. After labels were corrected, `baseline --dir` said "already trained", and `compare` gave
+0.188 where the truth was 0. `baseline RUN` also trained on other labels than the run had. A test of drops saw one added item of a `Dataset` leave a
baseline 8 of its 39 test studies.

**Cause.** A baseline had no fingerprint and no manifest, and never consulted those of its run.

**Fix.** It keeps both, and is opened as a run is. Its identity has the ID of its run and a digest of its studies. `compare` refuses a run and a
baseline with different training studies. See [the design](../held-baselines.md).

**Test.** `tests/evaluation/test_held_baselines.py`: `test_a_baseline_notices_other_labels_and_passes_over_late_rows`. In `test_compare.py`, a row
that is moved to the test now meets the refusal of the fingerprint.

**Cost.** A second `baseline` command reads the studies before it says "already trained". Baselines of 0.5.0 cannot be compared.
