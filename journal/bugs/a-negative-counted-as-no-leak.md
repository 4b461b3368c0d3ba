# `leakage` took a negative of the scan for no reconstruction

**Found by** an independent test of the clients.

**How it showed.** The secret bottom had a likeness of -0.62, and no scan was matched.

**Cause.** The attacker's own bottom may have the opposite sign, and the score kept that sign.

**Fix.** The reconstructions are scored in whichever polarity fits them better as a whole.

**Test.** `test_a_negative_of_a_scan_is_a_perfect_reconstruction` in `tests/audit/test_leakage.py`.
