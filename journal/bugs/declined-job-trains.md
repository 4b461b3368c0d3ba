# A hospital with an old disk trained in a job that it had declined

**How it showed.** `decline` reached two of four trunk machines, which then went down. The hospital came back with its
disk from before, and sent 24 batches of activations to the job.

**Cause.** `serve` trusted an approval without knowing whether a withdrawal existed.

**Fix.** After each start of `serve`, a hospital starts no unfinished job until it has heard from enough trunk machines
to know every notice that was on two of them.

**Test.** `tests/installation/test_withdrawals.py`.

**Cost.** A hospital whose `serve` restarts while two trunk machines are down waits for one of them, or for the operator
to give them up.
