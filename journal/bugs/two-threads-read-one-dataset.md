# Two threads read one `Dataset`

**How it showed.** With the cache deleted, several steps read their items at once. A `Dataset` that seeks in one open file
then gave another item, and the hospital stopped with "has changed since training began". No wrong item reached a batch.

**Cause.** PyTorch gives each worker its own copy of a `Dataset`, so users write no locks.

**Fix.** One lock surrounds every read of an item.

**Test.** `test_a_dataset_need_not_be_thread_safe_when_the_cache_is_deleted` in `tests/scans/test_users_datasets.py`.

**Cost.** A deleted cache is filled one item at a time. An object that only its own thread may use, such as a default
SQLite connection, still stops the hospital then. Starting it again fills the cache.
