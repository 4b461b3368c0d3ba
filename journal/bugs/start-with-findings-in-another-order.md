# `[start]` gave each finding another finding's head

**How it showed.** A job that listed the same findings in another order was accepted.

**Cause.** Only the weights' shapes were compared.

**Fix.** `run` and `submit` refuse a finding that both jobs name at different positions.

**Test.** `tests/scans/test_sides.py`: `test_findings_in_another_order_than_the_starting_heads_are_refused`.

**Cost.** None.
