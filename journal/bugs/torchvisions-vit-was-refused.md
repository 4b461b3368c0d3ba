# torchvision's ViT was refused for a branch that it does not have

**How it showed.** With a cut inside its `encoder`, as after `encoder.ln`, the check said that `Encoder.forward` does
something else for a batch of 4.

**Cause.** That `forward` calls `torch._assert` with a message that spells out the input's shape. The
[list of calls](some-branches-on-batch-size-pass.md) compared those messages.

**Fix.** An assertion is left out of the list. It still runs at every size.

**Test.** `tests/learning/test_same_answers.py`:
`test_a_model_may_ask_for_the_size_of_the_batch_if_no_batch_takes_a_branch`.

**Cost.** None.
