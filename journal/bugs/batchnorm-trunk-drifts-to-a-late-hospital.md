# The trunk drifted towards a hospital that trained long after the others

**How it showed.** In [the experiment with the README's model](one-running-mean-for-all-hospitals.md), we gave the last hospital 1,280 studies, so
that it trained a third of the job alone. The held-out loss of the hospital whose patients differ rose from 0.25 to as much as 0.73. If that
hospital itself came last, the loss of the other two rose to 1.0.

**Cause.** The harm is one constant, of up to 2.5, that is added to all of a hospital's logits: without it, the loss is as before. A head's bias
could move by only about 0.2 in the whole job, so the trunk learned each hospital's prevalence. The last hospital then moved the trunk, and the
finished heads could not follow. GroupNorm suffered too, on fewer seeds. In plain PyTorch with Adam, that loss rose from 0.40 to 0.51 with
BatchNorm, and not with GroupNorm.

**Fix.** The trunk's learning rate is multiplied by the square of the share of the job that belongs to unfinished hospitals. The log determines that
share, so replay finds the same. And the bias of a head's logits learns up to 30 times faster. The table gives held-out losses from one process, as
the mean and the worst of six seeds.

| Who comes last | The trunk's norm | | The hospital that differs | The first of the others |
|---|---|---|---|---|
| another hospital | BatchNorm | before | 0.43, 0.53 | 0.27, 0.29 |
| | | **now** | 0.23, 0.26 | 0.27, 0.29 |
| | GroupNorm | before | 0.33, 0.77 | 0.27, 0.32 |
| | | **now** | 0.23, 0.29 | 0.26, 0.29 |
| the hospital that differs | BatchNorm | before | 0.27, 0.45 | 1.02, 1.29 |
| | | **now** | 0.28, 0.34 | 0.27, 0.32 |
| | GroupNorm | before | 0.22, 0.24 | 0.56, 1.19 |
| | | **now** | 0.23, 0.26 | 0.29, 0.34 |
| nobody | BatchNorm | **now** | 0.23, 0.24 | 0.26, 0.28 |

One run on real processes, in which another hospital came last, gave losses of 0.24, 0.24 and 0.22.
A hospital that differs and [finishes before the others begin](a-hospital-that-finishes-first-drifts.md) was still harmed, and with Adam so were
the others if it came last. [Settling](../settling.md) has since mended both.

We later ran the code before and after this fix in cases that it had not met, mostly on one seed. With one hospital, with a hospital that is retired
or admitted late, and with one that is ten times as large as the others and finishes with them, losses changed by at most 0.01. In a regression, the
fix cut the others' errors from over 30 to about 7 when a hospital that differs came last, but it
[harmed that hospital](a-late-hospital-missed-its-own-mean.md), which is mended. In a segmentation, it raised the others' Dice by 0.05 to 0.08, and
cost a late hospital up to 0.03. With `head_learning_rate = 0.001`, which turns the faster bias off, the late hospital's loss rose from 0.23 to 0.38,
and the others' fell from 1.16 to 0.28. With SGD, a small late hospital's rose from 0.30 to 0.37, and the large one's fell from 0.84 to 0.56. In those
three cases the old bug was worse, so the fix stays.

**Test.** `tests/learning/test_own_statistics.py::test_a_long_late_finish_leaves_the_probabilities_of_a_hospital_that_differs` and
`tests/protocol/test_state.py::test_a_round_knows_what_share_of_the_job_belongs_to_unfinished_hospitals`.

**Cost.** A late hospital [teaches the trunk less](a-late-hospital-cannot-teach-the-trunk.md). `Saved` and `RoundFacts` have one more field, and older logs replay to other weights. The
measurements of accuracy in the documentation were made before this change.

**Tried and failed.** The statistics from the hospital's own last steps gave 0.51 to 1.21. Leaving out the weight decay changed nothing. Centring
of 1 mended BatchNorm, but left GroupNorm at up to 0.72. The slower trunk alone left a late hospital that differs at 0.44, and the faster bias alone
left the others at 0.87.
