# `evaluate` printed small errors as 0.000

**Found by** an independent test of the clients.

**How it showed.** An error below 0.0005 had no digits. The page also said "1 positives from 1 patients", and was wider
than a phone.

**Cause.** Figures had three decimals, and tables could not scroll.

**Fix.** A figure whose whole interval is below 0.01 has two significant digits. A threshold keeps all its digits,
because a rounded one calls other studies positive.

**Test.** `test_one_patient_and_a_small_error_are_spelt_out` in `tests/evaluation/test_denominators.py`.
