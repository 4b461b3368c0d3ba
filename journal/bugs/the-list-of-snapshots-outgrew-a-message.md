# The list of 5,000 snapshots no longer fitted into one message

**How it showed.** An independent test of large jobs computed it. With running statistics, settlements and a long name, a hospital could not read the list of more than about 4,000 snapshots.
`predict` and `export` would then fail.

**Cause.** The test of that bound used a short name and no statistics.

**Fix.** A hospital accepts messages of 2 MiB. The limit on what a hospital may send is unchanged.

**Test.** `test_an_operators_snapshots_leave_room_for_the_runs_own` in `tests/protocol/test_many_snapshots.py` now uses the longest entry.
