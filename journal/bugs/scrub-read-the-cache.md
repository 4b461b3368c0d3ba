# The hourly reading of a server's files read the page cache, and not the disk

**How it showed.** A byte was changed on the device under a server's file system. The replica still read as whole, because
its pages were in memory. A job could so be counted as whole until the machine restarted.

**Cause.** Replicas and parts were read like any file.

**Fix.** The kernel is asked to drop a file's pages before a sum, a checkpoint or a part is read. With that, the same
change on a loop device was found. The log's records are still read through the cache: closing a second descriptor of
SQLite's file would release SQLite's locks. So decay under the log shows only once the kernel has dropped those pages.

**Test.** `tests/contracts/test_reading_the_disk.py`

**Cost.** Every read of a sum, a checkpoint or a part goes to the disk. Gradients are still read from the cache.
