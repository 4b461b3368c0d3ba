# The operator consented to pruning for a hospital

**How it showed.** An independent test of the defaults found it. One lost disk then cost the hospital its model.

**Cause.** The kit's job file, which `provision` writes, counted as the hospital's word.

**Fix.** Only `policy.allow_pruning_without_mirror` does, outside a trial.

**Test.** `tests/boundary/test_gate.py`.

**Cost.** A hospital that had consented must set the new key.
