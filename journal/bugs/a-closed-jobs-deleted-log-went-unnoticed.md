# `jobs` listed no repair for a closed job whose log had been deleted

**How it showed.** A tester of the fix for [deleted replicas](a-closed-jobs-deleted-files-went-unnoticed.md) found it.
`records.sqlite` of a finished job was deleted at one running server. The other server's disk was replaced, since `jobs`
listed nothing, and the job's log was lost.

**Cause.** Between its daily checks, `serve` watched only `blobs/`, `snapshots/` and its own note.

**Fix.** It also watches the inode of `records.sqlite`, and has the job repaired if that file goes or is replaced. It
takes its first look as it makes or checks its note.

**Test.** `tests/installation/test_duties.py`: `test_a_server_notices_that_a_closed_jobs_log_is_deleted`.

**Cost.** None.

**Tried and failed.** The inode alone was not enough. The first look came a second after the note, and the tester's script
had deleted the file by then.
