# A witness kept its memory for a caller that was cut off, and one slip stopped a server

**Found by.** The simulator, in 2 of 240 new seeds in which one server spoils a payload, a round or a snapshot's part.

**How it showed.** With `check_every_pass` and memory for two passes, a healthy hospital waited 7 s after another server was cut off. In the other seed, a server
erred once as it made a version again, and exited.

**Cause.** A witness takes a pass's memory before it is sent the inputs, and waited for them until the step's lease ended. And only the making of the latest state got a second try.

**Fix.** A witness gives up a caller that has been silent for as long as makes any node give up a server. Every state is tried a second time, from the checkpoint.

**Test.** `test_a_witness_keeps_no_memory_for_a_caller_that_is_cut_off` and `test_one_slip_in_making_a_version_again_stops_no_server`, in `tests/simulation/test_one_wrong_server.py`.

**Cost.** A server whose round was wrong from the start takes twice as long to say so.
