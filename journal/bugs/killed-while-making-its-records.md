# A node that was killed as it made its records never started again

**How it showed.** A node was killed at each of its first syncs in turn. After one of them, it waited for ever for its
disk, because of an "attempt to write a readonly database".

**Cause.** For its very first write, SQLite uses a journal that only a writer can roll back. The node first opened the
records for reading, to see whose they are.

**Fix.** If that journal is there, the node looks for the owner in an image of the records.

**Test.** `tests/contracts/test_ownership.py::test_a_node_starts_after_it_was_killed_as_it_made_its_records`.

**Cost.** None.
