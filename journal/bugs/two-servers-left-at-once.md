# Two `retire` or `drain` commands at once left all servers on one machine

**How it showed.** A tester of the operator's tools found it. Between jobs, the servers of two of three machines were
retired at once. Both commands exited with 0, and `submit` was refused from then on.

**Cause.** Each command checked its own copy of the queue, and dismissed its server some seconds later. With no running
job, no log put the two in order.

**Fix.** A command takes a lock in the alliance's folder, reads the queue again, checks again, and only then dismisses
the server. The lock is not held while a drain waits, as that may need another server to be retired.

**Test.** `tests/installation/test_operators_slips.py`: `test_two_servers_that_leave_at_once_do_not_leave_one_machine`.

**Cost.** The lock did not reach a second copy of the alliance's folder, and [has been replaced](two-folders-dismissed-two-servers.md).
