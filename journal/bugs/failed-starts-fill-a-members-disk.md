# Failed starts of etcd filled a member's disk

**How it showed.** A member's etcd was killed a dozen times as it started. Each try left up to 128 MiB, and the member
never voted again.

**Cause.** Only folders that had been read were deleted. After a failed start the member joined again before it read its
disk.

**Fix.** Before it makes a folder, a member reads those that it has not read. It reads the most recent once more before
it deletes a copy for it, as that folder may have been lost meanwhile.

**Test.** In `tests/ledger/test_copies.py`: `test_failed_starts_leave_no_folders_though_the_disk_is_never_read` and
`test_no_copy_is_deleted_for_one_that_has_been_lost_since_it_was_read`.

**Cost.** A join after a failed start waits for that reading.
