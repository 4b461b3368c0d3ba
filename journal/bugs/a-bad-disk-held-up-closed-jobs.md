# One server's read-only or full disk held up every command on a closed job

**Found by.** An independent test of the core.

**How it showed.** `status` and `export` took two to four minutes, and seconds if that server was killed.

**Cause.** The server kept saying that the job was opening, although its process could not open its records.

**Fix.** It no longer says so while its disk is dead, or once a process has tried for 20 s on a full disk.

**Test.** `tests/installation/test_closed_jobs.py`, `test_a_server_whose_disk_is_dead_keeps_no_caller_waiting` and the
test after it.
