# A failed sync destroyed records that somebody had been reading

**How it showed.** It was suspected from SQLite's source, and reproduced on ext4 over a thin pool. Records were written
while a second connection read them, as `verify` does. One later `fsync` of the database failed. Nothing reported an
error, and after a power cut the database was malformed.

**Cause.** SQLite copies its journal into the database as far as readers allow, and syncs only once it has copied the
rest. It ignores a failure of that sync, and its next try copies only the rest again. The earlier pages are then in the
page cache alone when the journal is emptied.

**Fix.** The records have the journal copied themselves, and so hear of the failure. The node then starts again. It
leaves the journal as it is. Every start spoils the header of SQLite's index of the journal, so SQLite makes the index
again, and the whole journal is copied anew.

**Test.** `tests/contracts/test_passing_errors.py::test_no_page_is_lost_whose_sync_fails_after_a_reader_has_held_it_up`,
and `test_no_page_is_lost_by_a_kill_at_a_failed_sync_while_a_reader_stays` beside it.

**Cost.** Such a failure costs a restart.

**Tried and failed.** The first fix deleted the index as the records were closed. A node that was killed before that
still lost the pages, if a reader kept the index alive until the next start.
