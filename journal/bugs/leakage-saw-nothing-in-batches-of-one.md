# `leakage` reported no reconstruction with `batch_size = 1`

**Who found it.** An independent test of the researchers' interfaces, on release 0.3.0.

**What happened.** Both attacks on scans scored 0.00, while `--pictures` showed a perfect copy.

**The cause.** The score takes the mean of the scored scans off each of them, and those were one batch. The control with shuffled labels
also shuffled only within a batch.

**The fix.** The attacks are scored on as many steps as have eight scans. A batch of one study takes another study's label for the control.

**The test.** `test_batches_of_one_study_leak_as_larger_ones_do`.
