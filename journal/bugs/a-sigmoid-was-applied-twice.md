# A model that ended with a sigmoid got a second one

**How it showed.** An independent test of the known bugs found it. `predict` gave the healthy 0.500 and the ill 0.731.

**Cause.** Every task took the head's outputs for logits.

**Fix.** Trials tell what the head gives, and its last activation is undone before anything but a user's own code sees the
outputs.

**Test.** `tests/learning/test_head_outputs.py`.

**Cost.** See [the design](../checked-offsets.md).
