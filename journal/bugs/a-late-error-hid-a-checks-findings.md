# An error late in a check hid what the check had found

**How it showed.** A part of a snapshot was damaged, and a later read failed. `verify` exited with status 3, which says
that it found nothing wrong. So did `egress` with a changed record, and `replay` with a wrong round. A `replay` that
pruning overtook began again at a later step, and forgot the differences that it had already computed.

**Cause.** The findings were reported only by a check that reached its end.

**Fix.** An error or an interrupt that follows a finding ends the check with status 1, the findings and the error
(`not_hiding` in `audit/findings.py`). `replay` compares what it has computed before it stops or begins again.

**Test.** `tests/audit/test_late_errors.py`.

**Cost.** None.
