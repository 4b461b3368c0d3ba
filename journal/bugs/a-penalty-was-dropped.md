# A penalty that the loss read from the model was dropped

**How it showed.** An independent test of users' models found it. A layer noted a term in an attribute, and the loss added it. The job
trained without the term, and the logits were off by up to 7.3.

**Cause.** The loss holds the model that was built, and every pass runs a copy. The loss was tried only on loose logits.

**Fix.** [The one comparison](../the-whole-model.md) runs a fresh model and then its own loss. It refuses a loss that reaches any weight
beside the logits, however small the term, and one whose gradient differs from the job's. A term that trains nothing is allowed. Training
the term would need a second gradient to cross the cuts, so the refusal names an `autograd.Function`, which works in every part. A loss or a
head that reads what the trunk has left in a global is refused too.

**Test.** `tests/learning/test_hooks_and_modes.py`: `test_what_the_parts_would_lose_is_refused` and
`test_only_the_head_may_leave_a_tensor_for_the_loss`.

**Cost.** None.
