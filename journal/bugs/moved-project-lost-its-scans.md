# A moved project lost its scans, and a copied one read the original's

**How it showed.** After a move and one more `run`, `evaluate` looked in the old place. A copy read the original's scans
for as long as they existed. And `run` put back what a user had written in a node file's `[scans]`.

**Cause.** `run` recorded the new place in the job file, but rewrote the node files only for an unfinished run, and then
from the job alone. `Job.followed` preferred the old path.

**Fix.** `run` changes the node files' paths before it writes the job file, and leaves what a user has changed.
`Job.followed` prefers the path that came along.

**Test.** `tests/scans/test_resuming.py`: `test_a_finished_run_still_finds_its_scans_after_it_is_moved_and_run_again`,
`test_a_copied_project_reads_its_own_scans`, `test_what_a_user_has_written_in_a_node_files_scans_is_kept`.

**Cost.** None.
