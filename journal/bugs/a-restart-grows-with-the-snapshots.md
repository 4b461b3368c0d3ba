# Open: a hospital's restart takes longer with every snapshot

**How it showed.** Whoever checked the promises found it, in a scenario of their own. It breaks L8. With `keep_best` and
a head of 0.6 MB, a restart took 3.8 s of processor time after 20 snapshots and 6.9 s after 100. With a head of 2.6 MB
it took 15 s after 51 snapshots, and once as long before the first checkpoint. Nothing is lost, and no answer is wrong.

**Cause.** Before it joins, a hospital reads and checks all its records and the file of every snapshot. That is how it
finds damage while it can still mend it. With no checkpoint yet, it also looks up every possible snapshot.

**Fix.** A part of the time went into [searches that read whole snapshots](a-search-reads-whole-snapshots.md), which new records no longer make.
The check itself remains, and took 2.3 s of processor time for 100 snapshots of 7 MiB. The older records could be checked beside training. But
the repair of lost parts and of damaged records relies on that check at the start.

**Test.** `test_a_restart_does_not_read_every_snapshot` in `tests/contracts/test_hospital_store.py`, which is expected
to fail.

**Cost.** None.
