# A power cut emptied files that a command had reported as written

**How it showed.** After a power cut, the job files and node files from `provision` and `run`, the copy of the code, and
an exported model were empty. A command that was killed could also empty a good file.

**Cause.** Those files were never synced, and most were written in place.

**Fix.** `whole_files.py` writes a draft, syncs it, renames it and syncs the folder. Job files, node files, copies of
code and of a trial's studies, certificates and requests, exported models, predictions, masks and the console's page all
go through it. A file keeps its permissions, as a node file may hold a proxy's password.

**Test.** `tests/alliance/test_kit_contents.py`: `test_all_that_a_command_writes_is_on_the_disk`,
`test_an_exported_file_is_on_the_disk` and `test_a_failed_write_leaves_the_old_file`.

**Cost.** Two syncs for each such file. That slows `provision --trial` with many scans, and `predict --masks`.
