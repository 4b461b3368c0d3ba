# An infinitely good metric was left out of the mean

**Found by** an independent test of researchers' interfaces.

**How it showed.** A likelihood ratio is infinite for a model without false alarms. Such a model got a lower mean than one with a false alarm,
so `keep_best` could keep the worse epoch.

**Cause.** The mean took only finite values, and neither the log nor JSON can hold infinity.

**Fix.** The finding counts as it would with half a mistake of each kind: the task measures the held-out labels twice over, with the
predictions of one pair swapped. We did not choose one huge number, because a shared mean has four digits, so the other findings would no
longer count. Only if no such predictions give a value, as for masks, does 1e30 stand in.

**Test.** `test_an_infinitely_good_metric_beats_every_finite_one` in `tests/learning/test_what_users_mean.py`.

**Cost.** The report shows the finite value.
