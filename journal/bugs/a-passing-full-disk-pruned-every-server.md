# One disk that was full for seconds made every server prune

**Who found it.** An independent test of the step protocol, on release 0.3.0.

**What happened.** Another program filled one server's disk for 12 s. All three servers pruned 48 of 120 rounds of a job that fitted, and
`replay` could no longer check them.

**The cause.** Pruning was the default wherever all hospitals had mirrors, and any one server proposed it from a single reading of its free
space.

**The fix.** A new job is pruned only if it has `history_mib`, or if the operator asks. A job that cannot fit otherwise is refused before it
trains, and the message has a value that fits.

A job of 0.3.0 was let in on the old terms, so it is still pruned to fit. The job's own growth does not change how much history a disk could
hold, so a server now goes by the highest such figure of the last hour. A server that starts during a shortage waits for that hour too,
unless the job is pruned already.

**Cost.** A long job needs the key. A job of 0.3.0 whose disks have shrunk for good may wait for an hour before it is pruned, and the
operator can prune by hand meanwhile.

**The test.** `tests/simulation/test_room_for_history.py`. Promises C13 and C14 and the scenario `prune-to-fit` now name the key.
