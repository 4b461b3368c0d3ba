# A full server could not delete a job whose node file was out of date

**How it showed.** A reader of the code found it. A server's disk was full, and its node file had been edited since a job
ended. The server never deleted that job when the operator removed it to make room. A server that had come or gone since
then would have had the same effect.

**Cause.** To find the job's state folder, the server wrote the job's node file and read it back.

**Fix.** It works the folder out without writing that file.

**Test.** `tests/installation/test_after_a_revocation.py`,
`test_a_job_that_was_removed_long_ago_keeps_no_full_server_from_deleting_another`.

**Cost.** None.
