# A branch on the batch's size in training passed the check

**How it showed.** A traced `forward` with `if self.training and len(x) > 4` trained to other weights than in plain
PyTorch.

**Cause.** The parts were compared with the whole model in training only on batches of up to four studies.

**Fix.** They are also compared on a full batch, and on a batch of one at a hospital whose last batch has one study. On
a full batch only the logits are compared, to save memory.

**Test.** `tests/learning/test_same_answers.py`: `test_a_model_that_cannot_be_trained_rightly_is_refused` and
`test_a_branch_for_one_study_is_refused_where_a_last_batch_has_one`.

**Cost.** The check takes two more forward passes of a full batch.
