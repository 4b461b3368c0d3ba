# `decline` stopped only `serve`

**How it showed.** An independent test of the defaults found it. `splitledger hospital` trained on, and `evaluate`
shared a declined job's figures. `replay` and `predict` sent too.

**Cause.** Only `serve` read the answers, and an evaluation was sent before a closed job refused it.

**Fix.** The gate looks for the withdrawal before each message. A server says first whether the job is closed.

**Test.** `tests/boundary/test_gate.py`.

**Cost.** A declined job's model must be exported to be used. `evaluate` prints only the recorded scores.
