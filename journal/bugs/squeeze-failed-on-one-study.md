# A model with `squeeze()` passed every check, and failed on one study

**How it showed.** With 33 held-out studies the hospital crashed. `predict` on one file wrote one number under three
headings.

**Cause.** The parts were compared only with the whole model, which drops the same dimension.

**Fix.** Each part must give its usual shape for a batch of one study, or the model is refused before training.

**Test.** `tests/learning/test_same_answers.py`: `test_a_model_that_cannot_be_trained_rightly_is_refused`.

**Cost.** None.
