# A node could end if no thread was to be had for its file `waiting`

**How it showed.** A tester of the core suspected it, and a test showed it. The tester's shortages on real processes did
not.

**Cause.** Two tasks that run outside the node's restarts caught only `OSError`.

**Fix.** They try again.

**Test.** `test_a_node_outlasts_the_want_of_a_thread_to_watch_with` in `tests/contracts/test_waiting_file.py`.

**Cost.** None.
