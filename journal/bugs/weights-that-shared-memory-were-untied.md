# Weights that shared their memory were trained apart

**How it showed.** An independent test of users' models found it. The logits differed from plain PyTorch's by 3.1.

**Cause.** Ties were found by identity, and each weight's memory was cloned.

**Fix.** The test before training refuses tensors that overlap with a trained weight, since a state has one tensor for each name.

**Test.** `tests/learning/test_every_pass.py`.

**Cost.** Such a model must use one `Parameter` in both places.
