# An old backup of the operator's folder removed a rescued job

**Found by.** An independent test of the queue, by reading.

**How it showed.** A job was removed, and then rescued by a restore of all servers. The operator's folder later came back from a
backup that had the note of the removal. The next `submit` deleted the job for good.

**Cause.** Every command that changed the queue [repeated the lost orders](a-restore-undid-final-orders.md). A restored note looks
just like one that the operator still means.

**Fix.** Only `remove` removes a job. Every other command names the lost removal, and both ways out. The note of a cancellation or
a removal is void once the job has a later attempt.

**Tried and rejected.** A file's change time shows most restores, but not an image of the disk, and the price of a mistake is a
model.

**Test.** `test_an_old_backup_of_the_operators_folder_harms_no_rescued_job` in `tests/installation/test_restored_queue.py`. The
test beside it, which required any command to remove the job again, now requires the warning and gives `remove`.

**Cost.** After a restore, the operator runs `remove` once for each removed job.
