# `submit` could not be repeated after a server was enrolled

**How it showed.** A tester of the core suspected it from the code, and a test then showed it. A job file without
`trunk_servers` gave another job once the alliance had grown, so the repeat of an interrupted `submit` was refused.

**Cause.** The default was the number of servers at the time of the command.

**Fix.** For a name that has been offered, the default is that job's number.

**Test.** `tests/installation/test_repeated_orders.py`: `test_a_job_that_is_submitted_again_keeps_its_servers`.

**Cost.** None.
