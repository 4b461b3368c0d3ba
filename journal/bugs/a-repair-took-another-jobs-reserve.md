# A closed job's repair took the running job's reserve

**Who found it.** An independent test of full disks, from reading.

**What could happen.** A closed job fetched its replicas until the disk was full. The running job then had no room for its log, or for the snapshot that `prune` needs.

**The cause.** Each job has its own process, and a closed job's knew of no reserve.

**The fix.** An open job notes its reserve in the queue's folder. With less room than that, a closed job fetches only the replicas that two other zones do not hold,
as a second copy of saved steps matters more than a reserve. It fetches the rest once there is room.

**The tests.** `test_only_a_second_copy_may_take_the_reserve_of_another_job` and `test_only_an_open_job_keeps_room`. We filled no real disk.
