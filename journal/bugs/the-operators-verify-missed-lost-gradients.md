# The operator's `verify` passed although the gradients of saved steps were lost

**How it showed.** An independent test of the servers' disks found it. The gradients of 23 saved steps were on no disk,
so no snapshot could complete again.

**Cause.** Only the check of a run's folder looked at gradients.

**Fix.** Both checks call `check_gradients`. The servers list their gradients, after a look at their files' stamps.

**Test.** `tests/audit/test_short_logs.py`: `test_the_operator_finds_that_a_saved_steps_gradient_is_lost`.
