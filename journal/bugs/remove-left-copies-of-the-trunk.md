# After `remove`, the servers and the operator still had the job's trunk

**Found by.** Independent tests of the queue and of the default settings.

**How it showed.** One job started from another, and both were removed. Every server and the operator's folder kept the
first job's trunk, as the second job's start. The servers also kept the code, and handed it out.

**Cause.** Only the state folder was deleted, and only once for each start of `serve`.

**Fix.** `installation/removal.py` deletes the start, the code, the console's data and the progress of `replay` too. An
operator's folder is swept by every command of the queue, and a server's every 30 s, as a disk may come back. `submit`
stores the start only once the job is in the queue.

**Test.** `tests/installation/test_effects.py`, `test_a_removal_leaves_no_start_and_no_code`.

**Cost.** A hospital can no longer fetch a removed job's code again.
