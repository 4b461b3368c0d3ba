# A hospital that only waited for another's score logged errors

**Who found it.** An independent check of the known bugs.

**What happened.** With `share_evaluation`, a hospital that had finished logged `error: The best epoch is not known yet` every few seconds.

**The cause.** `serve` runs `evaluate` until the job has its result, and that command reported each early try as an error.

**The fix.** A result that is only pending has an error of its own, for which `serve`'s `evaluate` ends without a word. That covers a pending final snapshot too.

**The test.** `test_a_hospital_that_has_scored_first_shares_the_best_epoch_too`.
