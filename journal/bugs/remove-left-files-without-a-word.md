# `remove` left a server's files without a word

**Found by.** An independent test of the queue, by reading.

**How it showed.** A server's records and its file `owner` were both damaged. It kept the removed job's trunk, and nobody was
told.

**Cause.** A server [deletes only what it knows to be that job's](remove-wipes-a-foreign-disk.md), and took an unknown owner for
another owner.

**Fix.** The folder may indeed be a wrong disk, so the files stay. The server now waits for a person, so its log and `jobs` name
the folder until the folder is empty.

**Test.** `test_a_server_names_the_files_of_a_removed_job_whose_owner_it_cannot_tell` in `tests/installation/test_server.py`.
