# Open: a job that two stolen server keys have called deleted stays listed as removed

**How it showed.** The operator's removal had come too late, so the job was kept. A thief signed it as final with two
servers' keys. [The files stay](two-stolen-keys-deleted-a-kept-job.md), but even after the revocation the servers neither
serve nor repair the job. Only a job that was tried again, and has finished, comes back.

**Cause.** In the queue this looks just like a true deletion, followed by a late `Began` and a routine revocation.

**Fix.** None yet. A server could note on its own disk that it has deleted a job, and repeat its word only then.

**Test.** `tests/protocol/test_doubted_notices.py`:
`test_a_job_that_two_stolen_keys_have_called_deleted_is_back_once_they_are_revoked`, whose second case is expected to fail.

**Cost.** None.

**Tried and failed.** We let revoked keys' final removals give way to any `Began` of a key in force. Seed 23 of
`tests/protocol/test_theft_schedules.py` then listed a deleted job again.
