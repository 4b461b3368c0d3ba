# One hospital's absence cost the others every early epoch

**Who found it.** An independent test of a researcher's whole study, on release 0.3.0.

**What happened.** With `keep_best`, a small hospital was down for 75 s at the start. The large one trained all 30 epochs before the first
snapshot, and the report listed its last weights under epochs 1 to 30. Small hospitals also ran ahead without any fault.

**The cause.** An epoch of the run ended when the last hospital ended its own, and nothing limited how far the others ran ahead.

**The fix.** If most of the job trains on while a hospital is absent, the log marks some of those epochs anyway. They count only once that hospital is retired. Hospitals
wait a little for each other as the job begins. The report gives each hospital's own epochs. [The design](../epochs-together.md) has the options.

**Cost and limit.** An absent hospital costs the others up to 10 s as the job begins. After a long absence the kept model is still overfitted, and the report says why.
The case above now keeps epoch 29 or 30, with a mean AUROC of 0.952 in the one run in which we read it. It had 0.952 and 0.961 before, and 0.980 without the absence. The large hospital's
early weights are in a snapshot. Small hospitals can still run ahead, which the report says too.

**The test.** `test_the_best_is_an_epoch_that_every_hospital_has_had` and its neighbours in `tests/protocol/test_epochs.py`, and the last three tests of
`tests/simulation/test_epoch_scores.py`.
