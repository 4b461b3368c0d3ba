# All epochs tied if a score was large or small in its unit

**How it showed.** With a volume in cubic millimetres, epoch 1 was kept with an error of 815,336, where the best epoch had 182,962.

**Cause.** Shared scores and evaluations were clamped at 10,000 and rounded to 0.001.

**Fix.** A shared number is digits and a power of ten. A score has four significant digits, and an evaluation has three.

**Test.** `tests/protocol/test_epochs.py::test_the_best_epoch_is_the_same_in_any_unit`.

**Cost.** `Score` and `Evaluation` have a new format. An AUROC leaves a hospital with 13 bits where it had 10. The most that a `Score` can carry
has fallen from 24.3 bits to 21.2.

**Tried and failed.** `status` at first rounded the four digits again, to three decimals. It then printed 0.516 for a score of 0.51655 that
the hospital printed as 0.517. It now prints the digits as they were shared.
