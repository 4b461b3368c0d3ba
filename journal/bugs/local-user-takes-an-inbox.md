# Any user of a server's machine could keep a job from starting there

**How it showed.** A process read the name of a job's inbox from the command line, and bound it first. The job's process
ended with "cannot listen". Anybody could also send to an inbox.

**Cause.** An inbox was an abstract socket, which has no owner and no permissions.

**Fix.** A job's process connects to `serve`, which holds one name from its start and takes only processes of its own
user. Nothing else can send to an inbox.

**Test.** `tests/installation/test_local_users.py` and `tests/contracts/test_inbox.py`.

**Cost.** None.
