# `add-server` from a second copy of the folder demanded a server that had left

**How it showed.** A tester of the fixes found it. It exited with 2 until `jobs` was run there.

**Cause.** It read which servers had left from its own copy of the queue.

**Fix.** It asks the servers first.

**Test.** `test_it_first_asks_which_have_left` in `tests/installation/test_adding_past_a_gap.py`.

**Cost.** None.
