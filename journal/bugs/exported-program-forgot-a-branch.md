# An exported program forgot a layer's branch on the batch's size

**How it showed.** With `if len(x) == 5` in a layer, `model.pt2` gave other scores for five scans than `predict` did.

**Cause.** `torch.export` keeps one arm of such a branch, and notes what it has assumed. The saved program does not check
that note, and we compared it with the model only for three sizes.

**Fix.** A program that assumes anything about the size is compared with the model for every size up to `batch_size`.

**Test.** `tests/learning/test_same_answers.py`:
`test_no_program_is_exported_that_forgets_a_layers_branch_on_the_size_of_the_batch`.

**Cost.** Those passes, for such a program only. A batch that is larger than `batch_size` is not tried.
