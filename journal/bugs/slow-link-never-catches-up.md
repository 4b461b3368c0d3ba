# A server that was behind never caught up over a slow link

**How it showed.** Over 10 Mbit/s, a server with an empty disk received 87 MB of a log of 1 MB, and stayed at position
0.

**Cause.** etcd sends up to 1,000 entries as one line, and only a whole line counted as progress. A line that took more
than 0.5 s was asked for again at the next member.

**Fix.** Any bytes of an unfinished line count as progress.

**Test.** `tests/ledger/test_following.py::test_a_watch_is_not_stuck_while_a_long_line_comes_over_a_slow_link`.

**Cost.** A server stays with a slow member until the end of a line, even if another member would be quicker.
