# The 10,001st snapshot stopped every hospital

**How it showed.** It was found by reading. A hospital took its 10,001st snapshot for a server's lie, and heard no
further fact. Above about 6,500 snapshots, `export` and `predict` could not list them.

**Cause.** The log counted every `Mark`, although a hospital has limits.

**Fix.** An operator's `Mark` counts only while the run would have at most 5,000 snapshots, with those of its remaining
epochs and the final one. `snapshot` says so.

**Test.** `tests/protocol/test_many_snapshots.py`.

**Cost.** An operator can take no more snapshots than that. `Status` has one more field.
