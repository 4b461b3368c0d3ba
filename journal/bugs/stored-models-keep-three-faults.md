# A model of 0.3.0 or earlier kept three faults in `predict`

**Found by** a review of the known gaps. New jobs have none of these faults.

## Fixed: [a summed loss may have settled a rare finding away](a-summed-loss-settled-findings-away.md)

We first left out the stored offsets of a summed loss, on 512 made-up logits with five seeds. That mends a rare finding, which in one seed was
predicted at 0.11 times its rate. But a model whose logits had drifted by 3 then predicted 4.3 to 4.6 times its cases, against 0.85 to 1.14 times with
the offsets. Only the studies can tell the two apart.

So `predict`, `evaluate` and `export` now fit the offsets again by today's rules, if the loss is steeper than a mean and an offset is above 0.5.
All three do so, or a threshold from one would not suit another. **Cost:** such a model needs its training studies. Without them `predict` refuses, and `export` warns, as
`calibrate` needs the file. `test_a_stored_job_with_a_summed_loss_keeps_its_rare_finding_and_its_cure` in `tests/learning/test_drift.py` shows it.

## Fixed: a series in which no slice has a position was ordered by its numbers

The numbers may run from the head or from the feet, so such a new scan is now refused, as for a new job. **Cost:** a model that learned from just such series
cannot be given more of them. Its training and its held-out studies are read as before.
`test_an_earlier_model_is_given_no_volume_that_may_be_upside_down` in `tests/scans/test_doubtful_pictures.py` shows it.

## Fixed: [norm layers add up large volumes inexactly](../norms.md)

BatchNorm scores with stored statistics, so only GroupNorm is affected. For maps that are constant but for a quarter, its output is off by 0.7% at
8 × 64³, by 2.6% at 16 × 128³, and by 0.3% at 32 × 512². The weights and the offsets were fitted to those sums, so `predict` computes what was trained and evaluated. An export had exact sums.

Exact sums in `predict` would have to be exact at the trunk servers too, whose same pass makes the settlements that a stored job must replay to the bit.
We did not build a second kind of pass. [The export now makes the same sums](an-old-group-norm-differed-from-its-export.md) instead.
