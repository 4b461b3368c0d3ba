# A repeated pass drew another dropout

**How it showed.** An independent test of the step protocol found it. Saved steps could not be replayed.

**Cause.** The trunk wrote to real activations, but not to the trial's. A late pass then went forward again on the changed ones.

**Fix.** A user's part gets a copy of its input. A server refuses a step whose second pass gives other features.

**Test.** `tests/learning/test_every_pass.py` and `tests/trunk/test_repeated_passes.py`.

**Cost.** See [the design](../no-trial-vouches.md).
