# A new kit could bring the operator's policy

**How it showed.** An independent test of the defaults found it. Code that nobody at the hospital had seen ran on its
scans. The journal knew a twin: a node file that was copied over the hospital's lifted its limits.

**Cause.** `certificate request` refused one key of `[policy]`.

**Fix.** It refuses every key, every switch of `[scans]`, a mirror and moved folders. A hospital notes its limits, and
refuses to work if the table vanishes.

**Test.** `tests/boundary/test_gate.py`.

**Cost.** A hospital edits its node file after its first request.
