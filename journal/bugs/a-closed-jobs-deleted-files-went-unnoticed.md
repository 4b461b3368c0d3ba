# `jobs` listed no repair for a closed job whose replicas had been deleted

**How it showed.** A tester of the fix for [deleted files](whole-counted-deleted-files.md) found it. The files in one
server's `blobs/` were deleted after the job had closed. The other server's disk was replaced, since `jobs` listed
nothing, and all 50 sums were lost.

**Cause.** Between its daily checks, `serve` looked only for its own note that the folder was whole.

**Fix.** It also watches when files last came or went in `blobs/` and `snapshots/`, and has the job repaired if that
changes under the same note.

**Test.** `tests/installation/test_duties.py`: `test_a_server_notices_that_a_closed_jobs_replicas_are_deleted`.

**Cost.** None.
