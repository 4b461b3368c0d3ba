# A failed look-up of a name could end a running member

**How it showed.** It was found by reading. If `listen` or `listen_peer` was a name, a passing failure of DNS at any
start of etcd was reported as a mistake in the node file.

**Cause.** The names were looked up again for each etcd.

**Fix.** The member keeps the numbers that it found when it started.

**Test.** `tests/ledger/test_rules.py::test_a_member_looks_up_where_it_listens_only_once`.

**Cost.** None.
