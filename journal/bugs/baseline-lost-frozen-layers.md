# A kept baseline lost its frozen layers

**How it showed.** An independent test of a study found it. With `[start]` and a frozen layer, `baseline` scored 0.994, and `evaluate` gave 0.479 for
its folder. Without `[start]`, `export` ended in a `KeyError`.

**Cause.** A round leaves frozen weights out of the state. The baseline kept that state, and scoring filled the gap from the seed.

**Fix.** The baseline keeps the whole trunk. A trunk that 0.5.0 kept is completed from the seed if the job has no `[start]`, and is refused otherwise.

**Test.** `tests/evaluation/test_held_baselines.py`: `test_a_runs_baseline_has_the_runs_labels_and_starting_weights` and
`test_a_baseline_of_the_last_release_is_scored_and_exported_but_not_compared`.

**Cost.** Each kept model also stores its frozen weights.
