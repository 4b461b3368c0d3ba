# A restart took a failed fsync for success

**How it showed.** A commit failed in `fsync`, and the hospital was restarted. A later power cut took every commit since
the restart. In the same way, the egress record was anchored past lines that the disk never got, and could not be
checked again.

**Cause.** After a failed `fsync`, Linux keeps the pages in its cache and takes them for written. The next process read
them and wrote on behind them. A ledger member could likewise delete an older copy of the log for one that was whole
only in the cache. `make_folder` never synced a name again whose first sync had failed.

**Fix.** `write_again` writes such bytes over themselves and syncs them: SQLite's journal before it is opened, the
egress record past its anchor, and a member's most recent log before an older one is deleted. `make_folder` removes a
folder whose name it could not sync. Blobs and parts were safe, as a draft whose sync fails is never renamed, but the
folder of parts is now synced at each start.

**Test.** In `tests/contracts/test_passing_errors.py`: `test_no_record_is_written_behind_a_commit_whose_sync_failed`,
`test_an_egress_record_is_not_anchored_past_lines_whose_sync_failed` and
`test_a_folder_whose_name_could_not_be_synced_is_synced_at_the_next_try`.
`tests/ledger/test_copies.py::test_no_copy_is_deleted_for_one_whose_last_sync_failed`.

**Cost.** A start after a kill writes the journal again, which is about 4 MB. A member that has two copies of the log
writes 64 MB or more before it starts etcd.
