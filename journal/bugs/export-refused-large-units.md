# `export` refused a regression with large units

**How it showed.** A tester of the clients and connectors found it. A transformer that predicts values of up to 6,000
was said to branch on its values.

**Cause.** The exported program had to agree within 0.0001, which is less than one step of a float at 3,000.

**Fix.** It may also differ by 0.00001 of the largest prediction.

**Test.** `test_rounding_in_a_large_unit_does_not_stop_an_export` in `tests/scans/test_own_code.py`.

**Cost.** None.
