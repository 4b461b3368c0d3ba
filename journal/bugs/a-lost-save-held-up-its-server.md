# A lost `Save` held up its server for good

**Who found it.** A second reading of [the timetables](../one-credit.md), before their release.

**How it showed.** In the simulator, a `Save` was lost until its lease had ended. Its hospital was gone, and the step before it was open at no server.
No hospital that had its home at that server saved another step.

**Cause.** A server grants nothing while one of its `Save`s has long waited for the ledger. It counted a `Save` until the log had decided the step,
but a `Refuse` must wait for its hospital's earlier steps. The server still offered credits, so its hospitals stayed.

**Fix.** A `Save` counts only while it is being proposed, which ends with its lease.

**Test.** `tests/simulation/test_lost_saves.py`.
