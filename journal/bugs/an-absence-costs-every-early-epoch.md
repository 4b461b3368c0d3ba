# Open in part: one hospital's absence costs the others every early epoch

**Who found it.** An independent test of a researcher's whole study, on release 0.3.0.

**What happened.** With `keep_best`, a small hospital was down for 75 s at the start. The large one trained all 30 epochs before the first
snapshot, and the report listed its last weights under epochs 1 to 30. Small hospitals also ran ahead without any fault.

**The cause.** An epoch of the run ended when the last hospital ended its own, and nothing limited how far the others ran ahead.

**The fix.** While a hospital is absent, the log keeps the others' weights in a few spare snapshots. Once they have trained over ten epochs and a third of the job,
those epochs pass without the absent hospital, and count only if it is retired. The report gives each hospital's own epochs. [The design](../epochs-together.md) has the options.

**Cost and limit.** An absent hospital costs the others up to 10 s as the job begins. After a long absence the kept model is still overfitted, and the report says why.
Under an earlier form of the fix, the case above kept a mean AUROC of 0.952. It had 0.952 and 0.961 before, and 0.980 without the absence. Hospitals can still run
ahead of a slow one, which the report says too.

**The test.** `test_the_best_is_an_epoch_that_every_hospital_has_had` and its neighbours in `tests/protocol/test_epochs.py`, and the last three tests of
`tests/simulation/test_epoch_scores.py`. The longer absence in `test_an_absent_hospital_costs_the_others_no_early_epoch` is expected to fail, as no early epoch can be kept after it.
