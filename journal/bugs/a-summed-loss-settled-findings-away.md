# With a summed loss, settling removed rare findings

**How it showed.** An independent test of researchers' interfaces found it. `predict` expected 0.29 of 9 cases.

**Cause.** The search took every loss for an unweighted mean, so its allowance for one surprising label was far too small.

**Fix.** It measures what one label weighs, for each output.

**Test.** `tests/learning/test_drift.py`.

**Cost.** Such offsets in a stored job [must be fitted again](stored-models-keep-three-faults.md).
