# A hospital that finished long before the others got poorly calibrated probabilities

**How it showed.** In [the experiment with a late hospital](batchnorm-trunk-drifts-to-a-late-hospital.md), we let the hospital whose patients differ
train all its steps before the other two began. With BatchNorm in the trunk, its held-out loss ended at up to 0.69, where training together gives
0.23. The same happened if that hospital was small and trained as fast as the others. With `optimiser = "adam"`, a hospital that came last harmed all
the others. The reported loss is true of the model.

**Cause.** The trunk does most of its learning after that hospital's head has stopped, and so adds one constant to all of its logits.

**Fix.** [Settling](../settling.md), in runs with arithmetic 2. For a run that release 0.2.0 began, a further run of two epochs
from the final weights, as `[start]` makes, is the way out. In one process, it brought the losses of 1.7
with Adam and 5.1 with SGD to 0.30 and 0.29.

**Test.** `tests/learning/test_own_statistics.py::test_a_long_late_finish_leaves_the_probabilities_of_a_hospital_that_differs`,
and `test_so_does_any_other_uneven_finish` beside it.

**Cost.** Up to 32 forward passes for each hospital and snapshot.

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

**Tried and failed.** Each figure in this list is from one seed.

- *Training the finished heads again on the final trunk* cures it, and the bias alone is enough: 0.69 became 0.24. But a batch would be trained twice,
  and a hospital's weights would have more updates than it has saved steps.
- *Keeping the last fifth of each hospital's steps back* until the others are as far gave 0.32, and 0.29 with Adam. But one stalled hospital would then
  hold up all the others.
- *Giving each hospital the trunk as it was at its own end* gives the table's third column. But a snapshot would no longer be of one step, and a
  hospital that finishes first would gain nothing from the others.
- *Slowing the trunk by the eighth power* gave 0.27, but raised the others' loss from 0.27 to 0.34.
- *Full centring from the start* raised the losses of all. With `head_learning_rate` set, full centring raised the others' loss from 0.27 to 0.41.
  With SGD it left 2.2.

*Pulling the batch's mean features back* to those of the trunk as it was when the first hospital finished failed too. We tried it in one process, with
BatchNorm and GroupNorm, and with Muon, Adam and SGD. That made 28 settings on made-up scans, and 66 on PneumoniaMNIST, where each step was one round
stale. We fixed the criterion first. A fix had to keep every loss under 1.25 times that at the hospital's own end in the cases above. And in no ordinary
setting might it raise a hospital's loss by more than both 0.01 and the standard deviation between seeds. We chose the strength of the pull on one
seed, from 0.01 to 1, and judged the chosen 0.03 on three others. With SGD, 0.1 already spoilt the X-rays' losses, and 1 diverged.

The table gives the mean held-out loss of the hospital that finished first. It is with BatchNorm and Muon, unless the row says otherwise.

| Case | At its own end | At the job's end | With the pull | With its bias fitted again |
|---|---|---|---|---|
| Made-up scans. It finishes before the others begin, with Adam. | 0.36 | 1.60 | 0.37 | 0.30 |
| The same with SGD | 0.41 | 4.79 | 0.43 | 0.37 |
| The same in a regression | 0.051 | 0.519 | 0.045 | 0.035 |
| The same in a regression, with GroupNorm | 0.044 | 0.150 | 0.068 | 0.031 |
| Made-up scans. It has a quarter of the others' studies, and trains as fast. | 0.36 | 0.60 | 0.32 | 0.31 |
| It has 320 X-rays, and finishes before two hospitals of 2,000 begin. | 0.50 | 0.28 | 0.36 | 0.28 |
| The same with GroupNorm and SGD | 0.34 | 0.18 | 0.29 | 0.17 |
| The same with 640 X-rays | 0.35 | 0.23 | 0.29 | 0.20 |
| It has 32 X-rays, and all begin together, with GroupNorm and SGD. | 0.76 | 0.46 | 0.64 | 0.36 |
| It has 32 X-rays, and all begin together, with SGD. | 0.60 | 0.86 | 1.16 | 0.69 |

The pull cured nine of the ten made-up settings that drifted, and harmed none in which hospitals finished a few steps apart. But it harmed a hospital in 19
of the 66 settings on X-rays, and sometimes a large one. A small hospital ends with a poor head, and usually gains from the trunk's later learning. The
pull holds its mean logit where it was, and so takes much of that gain away. Each variant failed on X-rays too:

- *Pulling towards one stored vector of mean features,* which needs no second copy of the weights, harmed 12 of the 66.
- *Shifting a finished hospital's logits back to their mean at its own end,* which leaves training alone, cured all ten, and harmed 13 of the 66.
- *Pulling only if that hospital has trained 100 steps* still pulls in the case of 640 X-rays. With 320 X-rays and 200 steps, 0.19 became 0.24.
- *Warming each head up by its own progress,* beside the pull, spared the hospital of 320, but raised a large one's loss from 0.108 to 0.121.

**It works, and breaks promises.** The table's last column fits one number for each finding: the shift of the logits
that gives the least loss on the hospital's last 32 training batches, on the final trunk. It cured all ten settings. It
harmed two on X-rays, both with 32 studies, and neither once the bottom ran in `eval` mode for it. We did not build it at first.
In the weights, it is the first attempt in the list above, and a batch would be trained twice. Apart from the weights,
it learns from the labels outside any saved step, and an exported model would either lack it or differ from its
snapshot, against promise V1. A further run with `[start]` does the same inside saved steps.
[Settling](../settling.md) later made the fit a part of the snapshot, which `replay` computes again.
