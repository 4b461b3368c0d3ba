# The check of a user's optimiser erred both ways

**How it showed.** A tester of the fix for [users' optimisers](an-own-optimiser-lost-its-work.md) found it. Lookahead,
with its slow weights in an attribute, was accepted and never applied. An optimiser that only noted its last gradient's
norm was refused.

**Cause.** The check looked for numbers that change, and not for what is lost between steps.

**Fix.** It compares the numbers and tensors that are left in an optimiser that lives on with those in one that is made
afresh.

**Test.** `tests/learning/test_users_habits.py`: `test_what_would_be_lost_between_steps_is_refused` and
`test_an_optimiser_may_note_what_it_works_out_afresh_in_each_step`.

**Cost.** None.
