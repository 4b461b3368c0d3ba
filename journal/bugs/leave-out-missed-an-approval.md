# `leave-out` could exclude a hospital that had approved

**How it showed.** A tester of the core suspected it from the code, and a test then showed it. Without names, the
command left out for good every hospital of whose answer it had not heard, however many servers were silent.

**Cause.** One server's copy of the queue was taken for the whole.

**Fix.** Without names, the command needs answers from enough servers to have every stored approval.

**Test.** `tests/installation/test_repeated_orders.py`:
`test_nobody_is_left_out_for_an_answer_that_a_silent_server_may_have`.

**Cost.** While two trunk machines are down, or one of only two, the operator must name the hospitals.
