# `recover` took most of a minute for each failed job

**How it showed.** An independent test of the operator's tools found it. With eight failed jobs in the queue, `recover`
took 289 s, and 5 s without them.

**Cause.** It visited each job twice. A server opens two closed jobs at a time, and their processes do not end while a
generation is ending, so each visit waited for a turn of 30 s or more.

**Fix.** It measures and compares each log in one visit. While a generation is ending, a first turn lasts 5 s.

**Test.** `test_a_recovery_waits_little_for_the_jobs_that_it_has_seen` in `tests/installation/test_closed_jobs.py`.

**Cost.** Each job still takes the start of one process. If logs both differ and are short, the difference is now
reported first.
