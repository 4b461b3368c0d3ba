# `stop` on a copy of a live run's folder stopped the original

**How it showed.** A copy has the original's ports and keys, so every order for the copy went to the original, and
`status` showed the original's progress.

**Cause.** A command dialled the ports in the folder's node file, whoever listened there.

**Fix.** For a folder of `run`, the orders, `status`, `certificate revoke` and the console first look whether any
process holds a lock in that folder. If none does,
they say that the run is not running. A copy of an alliance's folder is still the operator's kit of the same
run, as a backup must be.

**Test.** `tests/cluster/test_stopped_runs.py`: `test_an_order_for_a_copy_does_not_reach_the_original`.

**Cost.** None.
