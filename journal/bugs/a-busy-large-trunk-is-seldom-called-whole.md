# Open: a large trunk on busy disks is seldom called whole

**How it shows.** `status` says that the job is not whole although nothing has failed, and whatever waits for a whole job, such as a draining server, waits too. We found it in the simulator, with
`tests.simulation.shared_disk` and a count every second. With ViT-B/16 on one disk of 1,000 MB/s, 1 of 52 counts called the job whole. With 4,000 MB/s, 24 of 27 did.

**Cause.** A count looks twice, half a second apart, and takes a blob for short if it is in fewer than two zones both times. A large sum takes seconds to store, and a busy job is nearly always storing one.
The count errs only on the safe side. `pause` the job until it is whole, and then `resume` it.

**Why it is open.** The count would have to look again until those stores have ended, and its callers would have to wait as long. That changes the rule by which an operator may wipe a zone, and it was found
too late for sweeps of new seeds. The same cause also [had replicas made twice](replicas-were-made-again-on-their-way.md), which is fixed.

**Test.** `test_so_is_one_whose_blobs_take_seconds_to_store` in `tests/simulation/test_whole.py`, which is expected to fail.
