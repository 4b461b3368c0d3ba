# Two stolen server keys, even revoked ones, deleted a job that was being kept

**How it showed.** A removal had come too late, so the job was kept. A thief signed it as final with the keys of
[two servers](stolen-key-finished-a-late-removal.md), and a server deleted the job's files.

**Cause.** Two final removals overruled all else that a node knew, and no revocation cast doubt on them.

**Fix.** A node deletes only if its own copy of the queue shows that the removal was in time, and two keys in force call it
final. After a revocation the servers say it again with their new keys. Revoked keys' words also give way if a key in force
says that a later attempt at the job has finished. Other jobs needed [a further fix](a-kept-job-stays-removed.md).

**Test.** `tests/installation/test_thieves_and_liars.py`: `test_two_stolen_keys_make_no_server_delete_a_job_that_is_kept` and the
test after it.

**Cost.** A node that first hears of a late beginning, from a disk that was lost, keeps its files of a deleted job until
the operator runs `remove` again. A node that has heard neither of the beginning nor of the revocations can still be deceived.
