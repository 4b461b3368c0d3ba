# `drain` advised retiring a healthy server

**How it showed.** `drain` was given just as one job ended and the next began. It failed with "trunk-0 does not answer",
and advised `retire`, which counts as a lost disk.

**Cause.** The server had yet to start its process for the new job, and the command asked only once.

**Fix.** Under `serve`, the command asks again for a minute.

**Test.** `tests/installation/test_duties.py`,
`test_a_drain_waits_for_the_server_to_start_a_job_that_has_just_begun`.

**Cost.** If the running job really lacks servers, the command says so a minute later.
