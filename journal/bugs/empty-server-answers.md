# A server with a new disk said that a failed job had saved 0 steps

**How it showed.** One server got a new disk while the other was switched off. After 60 s it called itself ready at
position 0, and `verify` blamed the hospital.

**Cause.** A closed job's server left out the absent servers, even all of them, and then took its log for complete.

**Fix.** `serve` tells the process how far the queue knows the log to have come. While the server has less than that, it
is not ready and waits for absent servers too. This also covers an old disk, and a second server that is just as empty.

**Test.** `tests/trunk/test_log_guards.py`, `test_a_closed_log_that_is_known_to_be_short_waits_even_for_absent_servers`.

**Cost.** If the end of a failed job's log was on one machine only, the other servers answer for that job only once that
machine is back, replaced or retired.
