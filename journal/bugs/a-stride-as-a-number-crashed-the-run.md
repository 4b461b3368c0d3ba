# `convolution.stride = 1` crashed `run`

**How it showed.** An independent test of users' models found it. On the bottom's last convolution, it gave a `TypeError` after the checks
had passed.

**Cause.** The tiles took the sizes for tuples, and no check ran the tiles.

**Fix.** Numbers and lists are read as PyTorch reads them, and [the one comparison](../the-whole-model.md) runs the tiles. In a stored job's
trunk, the same failure had silently chosen plain tensors, so such a job keeps that choice and its bits.

**Test.** `tests/learning/test_hooks_and_modes.py`: `test_a_convolutions_sizes_may_be_numbers_or_lists`.

**Cost.** None.
