# A job with `rtt_ms = 1200` was accepted, and never saved a step

**How it showed.** The hospital gave up on every connection, and its message blamed a firewall.

**Cause.** A handshake and the first answer take two round trips, which was longer than `timing.silence_s`.

**Fix.** `run` refuses such a job, and names a `timing.silence_s` that works. A handshake that meets silence names that
key too.

**Test.** `tests/cluster/test_bad_input.py`: `test_a_bad_job`.

**Cost.** None.
