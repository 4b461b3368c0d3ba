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

## `run` on such a copy dialled the original's added server

**How it showed.** A live run's folder was copied while `add-server` took effect, so the copy's log had the new server
and its logbook had not. The copy's nodes connected to the original's server, and `run` ended with the false message that
saved steps were lost. A copy that was made a moment later dialled none of the original's ports.

**Cause.** `run` gives new ports only to the servers in its logbook. The nodes take any other address from the log.

**Fix.** `run` refuses a copy while its original is running and has added more servers than the copy's logbook knows of.

**Test.** `tests/cluster/test_stopped_runs.py`, `test_a_copy_is_not_run_beside_an_original_that_has_added_a_server`.

**Cost.** A copy that was made well before the `add-server` is refused too, until the original is stopped.
