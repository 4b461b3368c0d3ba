# A server never read its copy of the queue back

**How it showed.** An independent test of the servers' disks found it. One bit flipped in a record of the queue at one
of two servers. Two days later the power failed and the other disk was lost, and no server had the queue.

**Cause.** `save` looked only whether the last record's file existed.

**Fix.** Each `save` reads 16 records back from the disk, in turn, and writes those from the first bad one on again. A
server saves every second.

**Test.** `tests/contracts/test_harmed_files.py`: `test_a_harmed_file_of_the_queue_is_written_again`.

**Cost.** Each server reads 16 small files a second.
