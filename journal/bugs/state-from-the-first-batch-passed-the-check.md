# A layer that kept something of its first batch passed the check before training

**How it showed.** A tester of the clients and connectors found it. `predict` gave one scan 0.456 alone and 0.371 in its
folder. `replay` failed, and the hospital could not rebuild its model.

**Cause.** [The check](state-of-forward-was-dropped.md) gave every copy of the model the same first batch.

**Fix.** A copy that began with another batch must end with the same state and logits. The weights are moved first, so
that a last layer of zeros hides nothing.

**Test.** The case `keeps its first mean` of `test_a_model_that_cannot_be_trained_rightly_is_refused` in
`tests/learning/test_same_answers.py`.

**Cost.** The check takes two more passes.

**What the fix broke.** A tester of the fix found that it refused a hook which keeps the last batch's maps, as a copy's
hook wrote to the original. The second model is now built afresh (`test_a_hook_may_keep_the_last_batchs_maps`).

**Twin.** The same tester hid such a layer behind one that scales each scan, since the other batch was only a fainter
copy. It now differs in more than its scale (the case `keeps its first mean of scaled scans`).

The next tester found that a fresh build was then refused for a serial number. What no pass touches is no longer
compared.
