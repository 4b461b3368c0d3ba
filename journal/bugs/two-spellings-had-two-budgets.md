# Two spellings of a finding had two budgets

**Who found it.** An independent test of the boundary, on release 0.5.0.

**How it showed.** With a limit of 3, two jobs of ε = 2 trained on one column. One spelt `épanchement` in NFC and the other in NFD.

**The cause.** The readers took both forms of an accent, and `1.0` for `1`. The noise and the totals did not.

**The fix.** `canonical` gives one name to all that a reader takes for the same. The totals go by it in every job, and the noise in new
jobs. A new job that has two spellings of one finding is refused by the command that reads it, and under label protection by the hospital
too.

**The test.** `tests/boundary/test_one_label_apart.py`.

**The cost.** None.
