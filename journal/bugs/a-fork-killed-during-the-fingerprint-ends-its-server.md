# A fork that is killed during the fingerprint ends its server

**Symptom.** A job had `numerics.threads_a_pass = 2`, and a server's worker process was killed as the server started. The server ended
with a traceback, and `run` stopped with status 1. Nothing was lost.

**Cause.** A trunk with numerics of its own takes its fingerprint in a fork. `ForkedTrunk.terms` lets the loss of that fork through as a
`ModelError`, which is no passing error. The loss of the fork server at the same moment is a `MemoryError`, which a node outlasts.

**Fix.** `terms` now raises `MemoryError` when that fork is lost, or reports that it lacks memory.
