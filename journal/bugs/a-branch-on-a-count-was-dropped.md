# A branch on a count was dropped

**Found by** an independent test of researchers' interfaces.

**How it showed.** A traced `forward` had `if len(torch.where(x > 1.99)[0])`. The cut was accepted without that branch, and
`predict` differed from the user's own class by 0.1.

**Cause.** The trace saw Python read a tensor's values, but not a size that follows from values.

**Fix.** The trace follows the results of PyTorch's operations with such sizes, and what is made from them. A new job is refused
if traced code reads their size.

**Test.** `tests/learning/test_what_users_mean.py`.

**Cost.** A stored job keeps its trace. A size that is only a multiple of the count, as after `flatten`, is followed only if the
made-up scans give a count of 0. Otherwise the two traces must differ to show it.
