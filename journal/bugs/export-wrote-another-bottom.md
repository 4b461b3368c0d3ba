# `export` could write another bottom than the trained one

**How it showed.** A whole model kept `torch.randperm(16).tolist()` for its bottom. `model.pt2` and `predict` disagreed
on 35 of 100 scans.

**Cause.** The export took the model of the public seed, and copied in only the secret bottom's tensors. It was then
compared with that same model.

**Fix.** A program is now made from the three parts that were trained. A `state_dict` is compared with those parts, by
its logits, and is refused if it differs.

**Test.** `tests/learning/test_same_answers.py`: `test_every_way_to_a_prediction_gives_the_same`, with the habits that
draw lists.

**Cost.** The tensors in the `.pt2` file of a whole model have other names.
