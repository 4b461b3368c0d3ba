# A hospital's `replay` waited for the servers without a word

**How it showed.** With all trunk servers paused, `replay` of a hospital's kit printed nothing for as long as they
stayed away.

**Cause.** It retries like a rebuild, but only a node publishes what it waits for.

**Fix.** It says so once it has computed no step for 30 s, and continues by itself.

**Test.** `test_a_hospitals_replay_says_that_it_waits_for_the_servers` in `tests/audit/test_unchecked.py`.

**Cost.** None.
