# One verify and one replay

**The problem.** A run's folder, an operator's kit and a hospital's kit each had a `verify` and a `replay`
of their own, and they had drifted apart. Each compared digests in its own loop and its own words. The
operator's did not look at snapshots that lack a part, and a hospital's replay passed a part on its disk that
had been emptied.

**The decision.** A *source* is a log, the disks that are at hand, and a way to fetch a blob
(`audit/sources/`). There is one `verify` and one `replay` over it. Replay lists what the log and those
disks claim, computes what it can, and compares in one place. The operator's replay turned out to be the
folder's with every hospital gone, which that one could already do for a retired hospital.

**Options.**

1. One way to compute as well, with a hospital's passes as tasks for the forked workers. Its egress record is
   one sealed chain with one writer, and it must stop at the first step that differs, or it would send what it
   never sent in the run. Not built: its steps still go through the code that rebuilds a lost disk.
2. Workers that fetch the operator's sums themselves. A forked process inherits the pool of threads that moves
   large payloads, but not the threads. Not built: the parent fetches, while a worker computes.
3. One judge, and two ways to compute. Chosen.

**A wrong guess.** We expected to lose far more code than we did, which was 86 lines of some 2,900. The three had shared
their checks already, and only their drivers were doubled.
