# A job could be called whole if a silent server saved a step during the count

**How it showed.** A tester of the fixes suspected it from the code, and showed it with stubs. Neither the simulation
nor real processes have shown it. A server that answers neither look has the last replica of an open step, and saves
that step while the others are counted.

**Cause.** The step came too late to be counted. Only at the end did the count ask whether a silent server could still
hide a step, and by then that step was over.

**Fix.** The count also asks that question before it begins. Its second look also checks what a server that the first
look missed is still placing.

**Test.** `test_a_silent_server_may_save_a_step_while_the_others_are_counted` in `tests/trunk/test_second_looks.py`.

**Cost.** After a server falls silent, a whole job may be called not whole once more.
