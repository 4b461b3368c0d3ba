# A branch on the batch's size in training passed the check

**How it showed.** A traced `forward` with `if self.training and len(x) > 4` trained to other weights than in plain
PyTorch.

**Cause.** The parts were compared with the whole model in training only on batches of up to four studies.

**Fix.** They are also compared on a full batch, and at each hospital on a batch of the size of its last one. On
a batch of more than four studies only the logits are compared, to save memory.

**Test.** `tests/learning/test_same_answers.py`: `test_a_model_that_cannot_be_trained_rightly_is_refused` and
`test_a_branch_for_one_size_is_refused_where_a_last_batch_has_it`.

**Cost.** The check takes two more forward passes of a full batch, and three of a hospital's last batch.
