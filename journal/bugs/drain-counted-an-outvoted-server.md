# `drain` counted an outvoted server, and so ended training

**Found by.** A review of the code, and an independent test of the operator's commands.

**How it showed.** One of three servers was outvoted, and the operator drained a sound one. With `check_every_pass` nothing was saved afterwards. Without it, passes and rounds
went unchecked, and nothing said so.

**Cause.** `drain` and `retire` counted disks, and an outvoted server keeps its replicas.

**Fix.** Both refuse to leave fewer than two sound servers beside an outvoted one. A server that is draining already waits before it leaves. `status` says when a job has no second
sound server, or too little memory for a check. This is no rule of the log, which must still be able to retire a server that has left the installation.

**Test.** `test_a_sound_server_may_not_leave_an_outvoted_one_beside_the_last` and `test_a_drain_waits_if_a_server_that_stays_is_outvoted_meanwhile`, in `tests/simulation/test_one_wrong_server.py`.

**Cost.** The operator must add or reinstate a server first.
