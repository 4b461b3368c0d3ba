# A mask was augmented apart from its scan

**How it showed.** An independent test of researchers' interfaces found it. Dice was 0.33, against 0.96.

**Cause.** Draws came from a private generator, so rewinding the default one did nothing.

**Fix.** In a step, `manual_seed`, `set_rng_state` and `fork_rng` reach the thread's private generator.

**Test.** `tests/learning/test_every_pass.py`.

**Cost.** A traced `forward` still loses such a call. A stored job keeps the old arithmetic.
