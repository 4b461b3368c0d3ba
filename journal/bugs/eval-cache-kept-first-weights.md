# A layer that caches in `eval` was scored with its first weights

**How it showed.** With attention layers like timm's TinyViT, `evaluate` and `predict` differed from the exported model
by up to 0.82. A layer that merges its weights in `train(False)` was wrong too.

**Cause.** Each thread kept one module for scoring all versions of the weights, and put it into `eval` while it had no
weights. The parts of a whole model never called a layer's own `train`.

**Fix.** Each pass in `eval` gets a fresh module and a copy of the weights, and only then calls `train(False)`. An
export loads its weights before it leaves training mode. The check before training moves the weights before it compares
the parts with the whole model in `eval`.

**Test.** `tests/learning/test_same_answers.py`: `test_every_way_to_a_prediction_gives_the_same`, with the habits that
cache and merge.

**Cost.** Each batch that is scored, and each step of `fit`, copies the part's modules and weights.
