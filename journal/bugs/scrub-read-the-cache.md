# The hourly reading of a server's files read the page cache, and not the disk

**How it showed.** A byte was changed on the device under a server's file system. The replica still read as whole, because
its pages were in memory. A job could so be counted as whole until the machine restarted.

**Cause.** Replicas and parts were read like any file.

**Fix.** The kernel is asked to drop a file's pages before a sum, a checkpoint or a part is read. With that, the same
change on a loop device was found.

The same trial later showed two twins: the log's records, and the daily check of a closed job's whole folder. That check
now drops each file's pages too. Once an hour, a server replaces the cached pages of its records with the disk's, and the
next scrub reads those. It does so through a descriptor that stays open, as closing one would release SQLite's locks.
The scrub also took the entries since the last checkpoint from the server's memory, and never read the checkpoint. It now
reads both from the records.

**Test.** `tests/contracts/test_reading_the_disk.py`. `tests/trunk/test_server_process.py` shows that a server starts the
hourly reading.

**Cost.** Every read of a sum, a checkpoint or a part goes to the disk. Gradients are still read from the cache. Decay
under the log is found within two hours, and the daily check reads every closed job from the disk.
