# Draws that only a full batch made could not be replayed

**How it showed.** An independent test of the step protocol found it. `replay` diverged from the first step.

**Cause.** One trial on two studies decided whether a part's draws are keyed.

**Fix.** They always are, and so are those of a user's loss.

**Test.** `tests/learning/test_every_pass.py`.

**Cost.** See [the design](../no-trial-vouches.md).
