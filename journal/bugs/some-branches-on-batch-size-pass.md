# Some traced branches on the batch's size pass the check

This bug is **open**.

**How it showed.** The check accepts a traced `forward` with `if len(x) > 4: x = x.detach()`, and one with
`if not self.training and len(x) == 5`. The parts then do for every batch what the model does for two studies. Both models
were written to show the bug, and we know of no published model that does either.

**Cause.** Python's `len` gives a plain number, so a recording cannot see a branch on it. Such a branch shows only when
the parts are compared with the whole model at that size. They are compared at every size that is trained, but with
gradients only up to four studies. In `eval` they are compared on one study and on a full batch.

**Fix.** None. The gradients of a full batch of the whole model would take more memory than any node has been promised,
and every size in `eval` would take as many passes as a batch has studies. A recording of each size with tensors that
hold no values might find such branches, and has not been tried. A layer that is not traced may branch as it likes.

**Test.** `tests/learning/test_same_answers.py`: `test_every_traced_branch_on_the_size_of_the_batch_is_refused`, which is
expected to fail.

**Cost.** None.
