# A user's loss trained every unlabelled study as the first class

**How it showed.** A tester of the clients and connectors found it. The loss was `cross_entropy(logits,
labels.argmax(1))`, and two thirds of the rows had no class. Nothing was said, and the sensitivity for the second class
was 0.

**Cause.** The check of a loss asked only whether its result stays finite, and `argmax` of NaNs is 0.

**Fix.** A loss is also refused if it has a gradient at an unknown label, and that gradient equals the one for a label
of 0 or 1.

**Test.** `test_a_loss_must_not_take_an_unknown_label_for_the_first_class` in `tests/learning/test_users_habits.py`.

**Cost.** A loss that takes unknown labels for 0 on purpose is refused too. `scans.blank` does that instead.
