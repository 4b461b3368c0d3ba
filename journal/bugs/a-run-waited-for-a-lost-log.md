# `run` waited for ever after all servers had lost the log

**How it showed.** The list of missed targets had it. Beyond the fault model, a run must stop with a clear error.

**Cause.** `run` stopped only if some node asked for `recover`. A server without the log only waits for another server, as it cannot know that all do.

**Fix.** `run` also stops once every server that has not vanished has waited for the log for 30 s. A server that is down or paused may still have the log, so `run` waits for it.

**Test.** `tests/cluster/test_lost_log.py`.
