# Open: one hospital's absence costs the others every early epoch

**Who found it.** An independent test of a researcher's whole study, on release 0.3.0.

**What happened.** With `keep_best`, a small hospital was down for 75 s at the start. The large one trained all 30 epochs before the first
snapshot, and the report listed its last weights under epochs 1 to 30. Small hospitals also run ahead without any fault.

**The cause.** An epoch of the run ends when the last hospital ends its own, and nothing limits how far the others run ahead.

**The fix.** None has been tried yet. Holding the others back would let one absent hospital stop them. Marking snapshots by the leaders'
epochs too would keep their early weights, but such a snapshot is no epoch of the absent hospital, so the report must then give each
hospital's own epoch.

**The test.** `test_an_absent_hospital_costs_the_others_no_early_epoch` is expected to fail.
