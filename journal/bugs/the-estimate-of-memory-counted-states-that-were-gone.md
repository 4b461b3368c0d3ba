# The estimate of memory counted states that were gone

**Symptom.** For ResNet-18 on three servers with a budget of 3,000 MiB, `run` announced 5.4 GiB of memory for each server. The largest
took 1.9 GiB, or 2.7 GiB with the cached pages of its files (PSS of all its processes, sampled in one run of 80 steps). `run` and
`preflight` warn by that estimate. No release had this.

**Cause.** The estimate still allowed 52 times the weights for rounds, although the latest state now changes in place.

**Fix.** It takes the rounds' share from the budget's own function, and gives 3.4 GiB for that job.
