# After `remove`, `serve` emptied the state folder whoever owned it

**How it showed.** The job `first` was removed. A server was later started on a disk that held another run's finished
model, and deleted it without a word.

**Cause.** `serve` emptied a removed job's folder at every start, and never asked whose the files were.

**Fix.** A server deletes only what a server writes, and only if the records or the file `owner` name that run. A member
deletes only what has the run's ID in its name.

**Test.** `tests/installation/test_duties.py`, `test_a_removal_deletes_only_what_is_that_jobs`.

**Cost.** If both the records and the file `owner` are damaged, the removed job's files stay until someone deletes them.
