# A hook on a weight's gradient was dropped

**How it showed.** A tester of the hospital's side found it. A model masked a weight's gradient with `register_hook`.
The masked values stay 0 in plain PyTorch, but were up to 0.22 after training.

**Cause.** A pass computes with tensors of its own, which had no hooks.

**Fix.** A pass gives its tensors the hooks of the model's weights. A hook of `register_post_accumulate_grad_hook` is
refused, as no pass accumulates a gradient.

**Test.** `tests/learning/test_users_habits.py`: `test_a_hook_on_a_weight_changes_its_gradient_in_every_part`.

**Cost.** None.
