# A job was called whole while an open step's gradient was on one machine

**How it showed.** Seeds 73800664 and 73800968 of the simulation found it. A server lost its disk while a hospital's
vote was held up. The job was then called whole, the step was saved, and the loss of the other machine took its
gradient.

**Cause.** A thing counts as short only if it is so at two looks. The server with the last replica did not answer the
first look, and the second checked only what the first had found short.

**Fix.** The second look also checks all that is held by a server which the first had missed.

**Test.** Those seeds, in `test_seeds_that_lose_a_host_as_soon_as_the_job_is_said_to_be_whole_keep_the_promises`, and
`test_a_server_that_the_first_look_missed_may_have_an_open_steps_only_replica` in `tests/trunk/test_second_looks.py`.

**Cost.** Just after a server returns, a whole job may be called not whole once more.
