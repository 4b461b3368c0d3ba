# An old removal kept a full server from carrying out a new one

**How it showed.** A job was removed, and later a server left. Another server's disk then filled up, and that server
started again. It never deleted the job that the operator removed to make room.

**Cause.** After a start, a server goes through all removed jobs, the oldest first, and brings each one's node file up to
date. The old job's file still named that server and could not be written, and that error ended the round.

**Fix.** The server goes on to the other jobs, and raises the error afterwards.

**Test.** `tests/installation/test_after_a_revocation.py`,
`test_a_job_that_was_removed_long_ago_keeps_no_full_server_from_deleting_another`.

**Cost.** None.
