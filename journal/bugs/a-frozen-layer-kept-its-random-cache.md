# A frozen layer trained with the cache of its random weights

**How it showed.** An independent test of users' models found it. The AUROC was 0.56, against 1.00 in plain PyTorch.

**Cause.** A layer that stays in `eval` cached its weights before `network.weights` or `[start]` replaced them.

**Fix.** Such a layer enters `eval` again in each pass, once it has that pass's weights.

**Test.** `tests/learning/test_every_pass.py`.

**Cost.** Such a part copies its weights in each pass. A stored job keeps the old arithmetic.
