# `retry` during a cancellation exited 0, and did nothing

**Found by.** An independent test of the queue.

**How it showed.** `retry` said that the job was running. The job then failed, and stayed failed.

**Cause.** The queue ignores an offer of a job that is not over, and each command had to check by itself that its notice
had counted. `retry`, `leave-out` and `cancel` did not.

**Fix.** `commands.say` fails unless `Alliance.is_in_force` finds the queue as the notice asks. `retry` waits for the
end of a cancellation. `approve` no longer records an answer that its certificate cannot hand in.

**Test.** `tests/installation/test_effects.py`, the first three tests.
