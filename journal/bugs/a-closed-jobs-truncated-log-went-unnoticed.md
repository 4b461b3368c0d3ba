# `jobs` listed no repair for a closed job whose log was truncated, or whose folder was old

**How it showed.** A tester of earlier fixes found it, as a twin of [the deleted log](a-closed-jobs-deleted-log-went-unnoticed.md).
`records.sqlite` was cut to nothing in place at a running server. The other server's disk was replaced, since `jobs` listed
nothing, and the log was lost. An old state folder that was restored under a running `serve` was overlooked too.

**Cause.** Between its daily checks, `serve` watched only the inode of the records. It also took any change of the note
`whole` for its own doing, and then ignored all other changes.

**Fix.** It watches the records' size too, and any note that it has not made itself has the job repaired. Damage that
changes neither a size nor a folder is still found only by the daily check.

**Test.** `tests/installation/test_duties.py`: `test_a_server_notices_that_a_closed_jobs_log_is_cut_or_old`.

**Cost.** None.

**Tried and failed.** Nothing.
