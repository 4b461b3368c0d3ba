# Large volumes were normalised wrongly

**How it showed.** An independent test of users' models found it. GroupNorm's output was off by 10% at 128³.

**Cause.** PyTorch's kernels for channels last add a whole map in turn, in float32.

**Fix.** Long sums are made [in pairs](../norms.md).

**Test.** `tests/learning/test_norms.py`.

**Cost.** Large norm layers are slower. A stored job keeps the old sums, also in `predict`.
