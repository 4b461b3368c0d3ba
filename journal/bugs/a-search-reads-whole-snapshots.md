# A search for a small record read whole snapshots

**How it showed.** A hospital's restart read 3.3 GiB, which was far more than it had stored. Its steps also grew dearer with each snapshot.

**Cause.** The records' table was `WITHOUT ROWID`, so each value was a part of its key's cell. SQLite reads a whole cell to compare it, and a
search passes several. Writing and reading one gradient of 0.6 MiB took 9 ms beside a checkpoint of 7 MiB, and 27 ms beside 100 such snapshots.
The reading was on the event loop.

**Fix.** New records have an ordinary table, whose keys are in an index of their own. The same work takes 5 ms in both cases, and 0.7 ms instead
of 1.3 with records as small as the main job's (one run each, on a busy Zen 5). Existing records keep their table, as the same statements serve both.

**Test.** `test_finding_a_gradient_reads_no_snapshot` in `tests/contracts/test_hospital_store.py`.

**Cost.** Each commit changes one more page. Salvage must tell the two tables apart when their header is lost.
