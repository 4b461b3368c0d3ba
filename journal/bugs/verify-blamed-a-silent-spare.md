# `verify` of a closed job found too few replicas while a later server was down

**How it showed.** In a test with mocks. All of a closed job's own servers answered, and a later server that held the
third replica did not. The operator's `verify` reported a problem, though nothing was lost.

**Cause.** `verify` counted the later servers that answered, and took no note of those that did not.

**Fix.** While any server that keeps the job is silent, replicas that are not found count as not checked.

**Test.** `test_too_few_replicas_are_a_problem_only_if_every_keeper_has_answered` in `tests/audit/test_keepers.py`.

**Cost.** None.
