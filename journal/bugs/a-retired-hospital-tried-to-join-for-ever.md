# A finished hospital that was retired tried to join for ever

**How it showed.** Seed 18401353 of the simulation found it, on 92ab8c6. A hospital was retired after it had finished,
and its mirror lacked a part. It neither exited nor said what it waited for.

**Cause.** [Such a hospital waits for its `Join`](a-move-of-a-mirror-was-never-logged.md), and the log ignores that of a
retired one.

**Fix.** It stops waiting when its feed says that it is retired.

**Test.** `tests/simulation/test_mirror_losses.py`: `test_a_finished_hospital_that_is_retired_does_not_wait_to_join`,
and that seed.

**Cost.** None.
