# The checks exited with 1 although nothing was broken

**How it showed.** `verify` reported damage after a read failed inside SQLite, and lost sums when an operator pruned
during the check. A sum that could not be read counted as lost in `replay`. Ctrl-C gave status 1.

**Cause.** SQLite reports an I/O error as a bad page. `find_blob` ignored every error. `verify` read again what was
pruned only in a job with `history_mib`.

**Fix.** Records that SQLite calls malformed are read a second time, as a node does, and a failed read gives status 3.
So does Ctrl-C. `verify` of a live run always reads again what is pruned.

**Test.** `tests/audit/test_passing_faults.py`.

**Cost.** `verify` reads the log of a live run in a folder twice.
