# Open: a model of 0.3.0 or earlier keeps three faults in `predict`

**Found by** a review of the known gaps. New jobs have none of these faults, so the way out is to train again.

| Fault | Why `predict` cannot mend it |
|---|---|
| [Norm layers add up large volumes inexactly](../norms.md). | The weights, the statistics and the offsets were all fitted to those sums. `predict` computes what was trained and evaluated. An export has exact sums, and so differs. |
| [A summed loss may have settled a rare finding away](a-summed-loss-settled-findings-away.md). | The stored offset is as large as one that rightly cures an early finisher's drift. Only the studies could tell the two apart, and `predict` does not need those to be kept. `calibrate` corrects an export. |
| A series in which no slice has a position is ordered by its numbers. | The model may have learned from just such series. A series in which only some slices lack it is refused. |

**Tried.** We left out the stored offsets of a summed loss, on 512 made-up logits with five seeds. That mends a rare finding, which in one seed was
predicted at 0.11 times its rate. But a model whose logits had drifted by 3 then predicted 4.3 to 4.6 times its cases, against 0.85 to 1.14 times with
the offsets. That trades one wrong answer for another, so we did not keep it.

**Test.** `test_a_stored_job_with_a_summed_loss_keeps_its_rare_finding` in `tests/learning/test_drift.py` is expected to fail.
