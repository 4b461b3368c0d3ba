# A small hospital that came late could not reach its own mean measurement

**How it showed.** A developer found it while measuring [the slower trunk](batchnorm-trunk-drifts-to-a-late-hospital.md) in cases that it had not
been run with. In a regression with the README's model, a hospital of 320 studies began when one of 3,200 had finished. Its patients' mean was 35,
and the others' was 60. Its mean absolute error was 16.6, where it had been 6.9 before the trunk was slowed.

**Cause.** The slower trunk no longer learns a late hospital's mean, and leaves that to the bias of the head's logits. But that bias learned faster
only for findings and classes, and only with Muon.

**Fix.** The bias learns faster for every task whose head has one bias for each logit, and with Adam too. That error fell to 3.6. With Adam and a
finding, the same hospital's loss was 0.31 before the trunk was slowed, then 0.49, and 0.36 with this fix.

**Test.** `tests/learning/test_own_statistics.py::test_a_small_hospital_that_comes_late_reaches_its_own_mean_measurement`, and the test after it.

**Cost.** Older logs of such jobs replay to other weights. With one hospital, or with all training together, errors changed by at most 0.1 in 4.

**Tried and failed.** In a segmentation, a faster bias lowered Dice by up to 0.04, so that task is left as it was.
