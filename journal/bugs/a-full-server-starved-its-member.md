# A server that filled its disk left the member beside it no room to start

**How it showed.** An independent test of the servers' disks found it. Two machines each have a server and a member on one disk, which the history fills. Both members restart.
Neither votes again, so the ledger is down, and neither `snapshot` nor `prune` can run.

**Cause.** A new etcd sets 128 MB aside for its log, while the member still keeps the last etcd's folder.

**Fix.** The last etcd had set the same room aside, and has seldom used much of it. On a nearly full disk, the member frees the unused part just before it starts the next etcd.
A larger reserve at the server would not help if another program fills the disk. A file that holds the room would cost every member 128 MB all the time.

**Test.** `test_a_member_on_a_full_disk_takes_the_room_that_its_last_etcd_left_unused` in `tests/ledger/test_disk.py`.
