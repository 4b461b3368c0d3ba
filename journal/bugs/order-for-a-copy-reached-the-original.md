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

## A run and its copy took one port for an added server

**How it showed.** A reader of the code found it. `run` was killed just after `add-server`, and its folder was copied. The
copy put the new server on the port in the log, where the original's nodes would dial it and its own server would listen.
The copy was not refused, because the original was not running.

**Cause.** Neither logbook had the server.

**Fix.** `add-server` notes the server's name in the folder before it gives the order. Each start of `run` gives a new port
to every server that is noted.

**Test.** `tests/cluster/test_stopped_runs.py`,
`test_a_copy_has_its_own_port_for_a_server_that_was_added_as_the_run_was_killed`.

**Cost.** If the order never takes effect, the node files name a server that does not run, as they do in an alliance
between `provision` and `add-server`. The refusal above stays, as a copy of a live folder may lack the note.
