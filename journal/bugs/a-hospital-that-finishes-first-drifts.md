# A hospital that finishes long before the others gets poorly calibrated probabilities

This bug is **open**.

**How it showed.** In [the experiment with a late hospital](batchnorm-trunk-drifts-to-a-late-hospital.md), we let the hospital whose patients differ
train all its steps before the other two began. With BatchNorm in the trunk, its held-out loss ended at up to 0.69, where training together gives
0.23. The same happened if that hospital was small and trained as fast as the others. With `optimiser = "adam"`, a hospital that came last harmed all
the others. The reported loss is true of the model.

**Cause.** The trunk does most of its learning after that hospital's head has stopped, and so adds one constant to all of its logits.

**Fix.** None. A further run of two epochs from the final weights, as `[start]` makes, is the way out. In one process, it brought the losses of 1.7
with Adam and 5.1 with SGD to 0.30 and 0.29.

**Test.** `tests/learning/test_own_statistics.py::test_a_long_late_finish_leaves_the_probabilities_of_a_hospital_that_differs`, whose last case is
expected to fail, and `test_so_does_any_other_uneven_finish` beside it.

**Cost.** None.

**Built and undone.** In 8d03c99, once a hospital had finished, a pass took the whole of the batch's mean out of the features' gradient, and a late
hospital's bias learned up to 11 times faster again. On made-up scans that helped. The table gives the held-out loss of the hospital that finished early.

| Case | Seeds | At its own end | At the job's end | With 8d03c99 |
|---|---|---|---|---|
| It finishes before the others begin. | 6 | 0.25 to 0.35 | 0.30 to 0.69 | 0.23 to 0.45 |
| The same in a regression, as the mean absolute error | 2 | 4.2 to 4.4 | 24 to 26 | 4.4 to 5.7 |
| It has a quarter of the others' studies, and trains as fast. | 2 | 0.37 | 0.60 to 0.61 | 0.45 to 0.50 |
| With Adam, the others finish before it begins. These are their losses. | 1 | 0.36 to 0.43 | 1.7 to 2.0 | 0.41 to 0.51 |
| It finishes first, with Adam. | 1 | 0.29 | 1.7 | 1.7 |
| It finishes first, with SGD. | 1 | 0.32 | 5.1 | 5.1 |
| It finishes first, with `head_learning_rate = 0.001`. | 1 | 0.28 | 0.98 | 0.98 |
| It has only 32 studies, and trains as fast. | 1 | 0.73 | 1.1 | 1.5 |

A tester of that fix then trained on real X-rays (PneumoniaMNIST), on real processes and with the default settings. A hospital of 320 X-rays
finished before two of 2,000 began, and all had the same kind of patients. The fix raised the small hospital's Brier score from 0.060 to 0.154 on one
seed, and from 0.072 to 0.442 on another. With a hospital of 32 X-rays, it raised the large hospitals' from 0.031 to 0.050. That case is more
ordinary than the one that the fix mended, so we undid it. Centring of 0.96 recovered only a part.

**Tried and failed.** Each figure is from one seed.

- *Training the finished heads again on the final trunk* cures it, and the bias alone is enough: 0.69 became 0.24. But a batch would be trained twice,
  and a hospital's weights would have more updates than it has saved steps.
- *Keeping the last fifth of each hospital's steps back* until the others are as far gave 0.32, and 0.29 with Adam. But one stalled hospital would then
  hold up all the others.
- *Giving each hospital the trunk as it was at its own end* gives the table's third column. But a snapshot would no longer be of one step, and a
  hospital that finishes first would gain nothing from the others.
- *Slowing the trunk by the eighth power* gave 0.27, but raised the others' loss from 0.27 to 0.34.
- *Full centring from the start* raised the losses of all. With `head_learning_rate` set, full centring raised the others' loss from 0.27 to 0.41.
  With SGD it left 2.2.

**Left to try.** Each pass could also run the trunk as it was when the first hospital finished, and pull the batch's mean features back to those that
it gives. A trial of that gave 0.30 with Adam and 0.32 with SGD. It needs no hospital to wait or to train twice. It is not built, because every version
would carry two copies of the weights, for which the servers' memory budget would have to be measured again, and every pass would go forward twice.
