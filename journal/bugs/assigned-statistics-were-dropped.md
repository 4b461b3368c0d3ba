# A norm layer's statistics were dropped if it assigned them

**Who found it.** An independent test of [the check for Batch Renormalisation](batch-renormalisation-was-scored-wrongly.md).

**What happened.** A subclass of BatchNorm that wrote `self.running_mean = ...` was scored and exported with a mean of 0 and a variance of 1. Its positive studies got 0.54, against 0.74.
Batch Renormalisation that was written so passed for a frozen layer.

**The cause.** A pass looked only at the tensors that it had lent. It lost a plain BatchNorm's statistics in the same way if the part also had a layer that
caches in `eval`, as such a part is lent copies.

**The fix.** In a new job, a pass takes the statistics that the layers hold after it. A stored job keeps its bits.

**The test.** `test_a_pass_measures_statistics_however_a_layer_writes_them` in `tests/learning/test_every_pass.py`.
