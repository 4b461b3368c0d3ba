# `preflight` failed for good once the first job was removed

**How it showed.** A tester of the operator's tools found it. In a sound alliance it said that no server answered, and
exited with 1. The same happened after an upgrade of PyTorch.

**Cause.** Only a process that computes for the kit's own job counted as an answer.

**Fix.** A server that accepts the certificate counts as reached. The checks of the numerics and of the link then warn
that they could not be made.

**Test.** `test_a_server_that_no_longer_computes_for_the_job_is_reached` in `tests/alliance/test_preflight.py`.

**Cost.** None.
