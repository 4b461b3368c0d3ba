# Two threads read one `Dataset`

**How it showed.** With the cache deleted, several steps read their items at once. A `Dataset` that seeks in one open file
then gave another item, and the hospital stopped with "has changed since training began". No wrong item reached a batch.

**Cause.** PyTorch gives each worker its own copy of a `Dataset`, so users write no locks.

**Fix.** One lock surrounds every read of an item. If a read fails in another thread than the one that made the `Dataset`, as
with an SQLite connection, that thread makes a `Dataset` of its own. That cannot help a connection which a module opens as it is
imported, so users' modules get connections that any thread may use.

**Test.** `test_a_dataset_need_not_be_thread_safe_when_the_cache_is_deleted` in `tests/scans/test_users_datasets.py`.

**Cost.** A deleted cache is filled one item at a time.
