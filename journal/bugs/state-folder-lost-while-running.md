# A node whose state folder was lost while it ran never repaired itself

**How it showed.** A trunk server went on calling its log durable, and every step was refused. A ledger member waited
for ever for "a temporary error to pass".

**Cause.** SQLite writes on to a file that has been deleted. Folders were made only at the start.

**Fix.** Before and after each commit, the records check that their names still lead to the files that were opened.
Twice a second, a server or hospital checks the same of its lock, its records and its folders of blobs and parts. It
starts again if one has changed, and takes the lock anew. A member makes its folder whenever it writes there.

**Test.** In `tests/contracts/test_salvage.py`: `test_no_write_to_a_deleted_file_is_called_durable` and
`test_an_idle_node_that_loses_its_files_starts_again`.
`tests/ledger/test_disk.py::test_a_member_whose_folder_is_lost_while_it_runs_helps_to_bootstrap`.

**Cost.** Four calls of `stat` for each commit, and eight more in each second.
