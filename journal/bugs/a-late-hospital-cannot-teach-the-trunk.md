# A hospital that trained after the others hardly learnt a finding that it alone labelled

**How it showed.** One of four hospitals labelled a second finding, in made-up scans. Its AUROC for that finding was 0.81
to 0.83 over three seeds if all trained together, and 0.47 to 0.55 if it began when the others had finished. The reported
scores are true of the model, and a finding that all hospitals label did not suffer.

**Cause.** The trunk's learning rate falls towards the end of the job, so the late hospital's steps count for little. Even
before the trunk [slowed down as hospitals finish](batchnorm-trunk-drifts-to-a-late-hospital.md), that AUROC was 0.54 to
0.60. That fix made it worse: in a job four times as long, with a plainer finding, the mean fell from 0.69 to 0.54.

**Fix.** In a new run, the trunk's schedule goes back for hospitals that are behind the job, and the trunk
[keeps at least a fifth of its rate](../late-hospitals.md). Settling keeps the finished hospitals' probabilities right. A late
hospital still learns less than one that trains with the others, which is [a limit](../../docs/explanation/learning.md#a-late-hospital).

**Test.** `tests/learning/test_late_findings.py::test_a_hospital_learns_a_finding_that_it_alone_labels`.

**Cost.** The other hospitals lose 0.005 AUROC on average when one is late, and 0.013 in the worst of five seeds.

**Tried and failed,** before hospitals settled. The test's finding is plainer. Its AUROC is over 0.99 if all train together, and 0.57 to 0.68 if the
hospital is late. A range is of three seeds. The harm to the others is measured with the README's model, and with a late
hospital whose patients differ. There, the others' loss is about 0.27, and their error in a regression is about 4.

| Attempt | AUROC | Why we did not keep it |
|---|---|---|
| Train every bottom and head again on the final trunk, for two epochs. | 0.66 | The trunk has not learned the finding. |
| Do that, and give the late hospital the trunk's whole learning rate. | over 0.99 | A batch would be trained twice. |
| Keep the last fifth of each hospital's steps back. | 0.99 | One stalled hospital would hold up the others. |
| Do not slow the trunk. | 0.85 to 0.95 | The others' error rose to 14 with BatchNorm, and to 28 with GroupNorm. |
| Slow it by the unfinished share, and not by its square. | 0.80 | With GroupNorm, the others' error rose to as much as 13. |
| Let the whole of a late head learn up to 76 times faster. | 0.73 to 0.92 | With GroupNorm, the others' loss rose to as much as 0.44. |
| Give it the whole rate, and [hold the mean features](a-hospital-that-finishes-first-drifts.md) where they were. | over 0.99 | With BatchNorm this did little harm, but with GroupNorm the others' error rose to as much as 25. |

We then tried the last of these for trunks with BatchNorm alone, on PneumoniaMNIST, in one process and on three seeds. It
harmed a hospital in all five settings, by the criterion in the other bug's file. When one of three equal hospitals came
last, another's mean held-out loss rose from 0.12 to 0.15. When a hospital of 320 X-rays finished first, its own rose from
0.28 to 0.37. So we did not build it.
