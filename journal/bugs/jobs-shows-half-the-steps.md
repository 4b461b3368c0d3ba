# `jobs` could show half of a job's saved steps

**How it showed.** By reading. After a power cut, and until a server's process was up, `jobs` gave a number that could
be half the true one.

**Cause.** The queue hears of a running job's log only each time that it doubles, and `jobs` showed that number as if it
were exact.

**Fix.** A server reports a count only while its process is ready, or once it has found a closed job whole. Without such
a count, `jobs` says "at least".

**Test.** `tests/installation/test_duties.py`, `test_a_count_that_no_server_has_confirmed_is_shown_as_a_lower_bound`.

**Cost.** `jobs --json` has a new key, `may_have_saved_more`.
