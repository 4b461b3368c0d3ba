# Weights that got no gradient were refused or decayed

**How it showed.** A bottom or a trunk under `torch.no_grad()` was refused with PyTorch's own error. A branch under it
was accepted, and weight decay then shrank its weights, which plain PyTorch leaves alone. So it did with weights that a
pass did not use, and with those before a `detach()`. A pretrained trunk whose features the head detached decayed under
the default optimiser.

**Cause.** Every weight with `requires_grad` counted as trained, and got a gradient of zero if it had none.

**Fix.** One pass of the uncut network shows which weights its logits lead back to. The optimisers pass over any other
weight whenever its gradient is all zeros. They do the same for every weight of a part that reads a tensor's values,
since that part may skip a layer in any step. A network in which no gradient reaches any weight is refused.

A later review found two gaps. A part that reads values may also detach its input, so the parts before it are now treated
in the same way. And our Adam counted the steps in which a weight was passed over, which PyTorch's does not.
[A third gap](weight-left-out-for-some-batch-sizes.md) ended this guessing: each gradient now says whether it is missing.

**Test.** `tests/learning/test_same_answers.py`:
`test_a_weight_that_gets_no_gradient_is_passed_over_as_in_plain_pytorch`,
`test_so_is_a_weight_before_a_part_that_may_detach_its_input`,
`test_adam_counts_only_the_steps_in_which_a_weight_has_had_a_gradient`,
`test_the_usual_optimiser_does_not_decay_a_trunk_that_gets_no_gradient`, and
`test_every_way_to_a_prediction_gives_the_same` with the habits that freeze or detach.

**Cost.** Each process builds the network once more, and runs two studies through it.

**Tried and failed.** A trial of each part by itself cannot see that a later part detaches its input.
