# A hook that read its weight saw an empty tensor

**How it showed.** A tester of the fix for [dropped hooks](a-weights-hook-was-dropped.md) found it. A hook clipped the
gradient by the weight's norm. That norm was 0, so nothing was learned.

**Cause.** The hook names the model's own weight, which is left empty because each pass has its own.

**Fix.** While a hook runs, it is given a copy of its pass's weight in place of the empty one. A hook that changes the
weight is refused.

**Test.** `tests/learning/test_users_habits.py`: `test_a_hook_that_reads_its_weight_is_given_that_of_the_pass`.

**Cost.** Each such hook copies the weights that it reads.
