# An early grant made a step stale

**Symptom.** On a busy machine, a job with `staleness_steps = 0` once had a step with a staleness of 1. Its weights then differed from
plain PyTorch's, which such a job is meant to equal. No release had this.

**Cause.** A server offers no credit while its version lacks too many saved steps. An early ask comes before the hospital's last step is
saved, so the server still seemed up to date.

**Fix.** A hospital asks early only if the job allows at least as much staleness as the hospital has steps in flight.
