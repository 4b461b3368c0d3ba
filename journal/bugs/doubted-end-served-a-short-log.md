# While a job's end was doubted, a server with an old disk served the log without its last scores

**How it showed.** The key that had signed a job's end was revoked. A server whose old log had the final snapshot, but not the
scores after it, was ready at once. The scores decide which epoch is the best.

**Cause.** No server waits for a position that a revoked key names, and a final snapshot was taken for the log's end.

**Fix.** A server whose log is shorter than was claimed first asks all the others for more, as it does before it
[contradicts that end](old-disk-denied-a-true-end.md).

**Test.** `tests/trunk/test_log_guards.py`: `test_a_finished_log_whose_end_is_doubted_is_not_served_while_it_may_be_short`, and
`tests/installation/test_thieves_and_liars.py`: `test_a_server_is_told_how_long_a_revoked_key_has_said_that_the_log_is`.

**Cost.** If a thief has named too late an end, and no key in force has named the true one, the job's model can be used only
once every trunk server answers or is retired.
