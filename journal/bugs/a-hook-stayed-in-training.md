# A model's hook stayed in training when the model scored

**How it showed.** An independent test of users' models found it. A hook added dropout while `self.training`. `predict` differed from
`model.eval()` by up to 4.1 logits, and `model.pt2` had the dropout built in. A model's own `eval` was never called either.

**Cause.** Only the copies of the parts entered `eval`, and never the model around them. One check shared its layers with the parts, and the
other compared only in training.

**Fix.** While a pass scores, whatever `model.eval()` switches is switched in the model and in its copies (`modes.py`). That includes a layer
that it swaps for one without tensors. What cannot be followed is refused by [the one comparison](../the-whole-model.md). A stored job's nodes score as before,
since their settlements are in the log. Its `predict`, `evaluate`, `compare` and `export` follow `eval`, and settle the model again. On a
run of release 0.5.0, `predict` is now within 1e-6 logits of PyTorch, and `replay` still passes.

**Test.** `tests/learning/test_hooks_and_modes.py`: `test_a_model_is_scored_and_exported_as_in_its_own_eval` and
`test_a_stored_jobs_results_follow_eval_and_its_nodes_do_not`.

**Cost.** A command that scores a stored job builds its network twice. If such a hook lies in a stored job's trunk, a hospital's kit cannot
`predict` through the servers, and is told to export. [Two cases](some-models-are-still-misscored.md) remain for stored jobs.
