# Settling erased a structure that its last batch lacked

**How it showed.** An independent test of users' models found it. A tumour's Dice fell from 0.92 to 0.

**Cause.** One batch of two volumes fitted the offsets, and each voxel counted as evidence.

**Fix.** Up to 32 studies count, and each half of them judges the other's offsets by the task's metric.

**Test.** `tests/learning/test_drift.py`.

**Cost.** The search runs up to six times, and more batches go forward. See [the design](../checked-offsets.md).
