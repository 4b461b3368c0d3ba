# Open: a hospital that tightened its policy logged tracebacks as it stopped

**Who found it.** [The check of release 0.4.0](../promises.md), in the scenario `refusals`, with seed 2039 on c7274107. It broke C1, by which no node prints a traceback.

**How it showed.** A hospital trained with stripes in a job with ε = 2, and lowered its `max_label_epsilon` to 1. Its process for the job
stopped with the right message. The process then logged four tracebacks of the same refusal, each after `Task exception was never retrieved`.
The checks that the hospital sends nothing afterwards held. When its policy allowed the job again, the hospital trained on, and the job finished.

**Cause.** The gate checks the policy before each message, and that includes the `Listen` that opens a lane for gradients.
`Lanes._keep_listening` in `hospital/stripes.py` runs as a task of its own, and catches only `LinkError`. So each of the four listeners ended with
the gate's `AgainstPolicyError`. A listener is forgotten as soon as it ends, so nothing read that error, and asyncio logged it.

**Why it is open.** It was found in the last check of the release, and no fix has been tried. A listener should hand any error to the steps that await its stripes.

**Test.** `tests/hospital/test_refused_lanes.py`, which is expected to fail. On real nodes we saw the fault once, and did not play the scenario again. It needs a change of policy just as a step opens its lanes.
