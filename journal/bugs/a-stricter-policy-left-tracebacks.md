# A hospital that tightened its policy logged tracebacks as it stopped

**Who found it.** [The check of release 0.4.0](../promises.md), in the scenario `refusals`, with seed 2039 on c7274107. It broke C1, by which no node prints a traceback.

**How it showed.** A hospital trained with stripes in a job with ε = 2, and lowered its `max_label_epsilon` to 1. Its process for the job
stopped with the right message. The process then logged four tracebacks of the same refusal, each after `Task exception was never retrieved`.
The checks that the hospital sends nothing afterwards held. When its policy allowed the job again, the hospital trained on, and the job finished.

**Cause.** The gate checks the policy before each message, and that includes the `Listen` that opens a lane for gradients.
`Lanes._keep_listening` in `hospital/stripes.py` runs as a task of its own, and caught only `LinkError`. So each of the four listeners ended with
the gate's `AgainstPolicyError`. A listener is forgotten as soon as it ends, so nothing read that error, and asyncio logged it.

**Fix.** A listener hands any error to the steps that await its stripes, and they raise it as they would the refusal of their own messages.
The same holds for a job that the hospital has declined, and for an egress record that cannot be written. If no step awaits a stripe, the
error is dropped, and the hospital's next message meets the same gate. The hospital's other tasks were all awaited already.

**Test.** `tests/hospital/test_refused_lanes.py`. On real nodes we saw the fault once, as it needs a change of policy just as a step opens its lanes.
