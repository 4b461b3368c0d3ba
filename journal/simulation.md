# Simulating the nodes themselves

**The problem.** A drill on real processes takes minutes, and never goes the same way twice. Races between
a lease, a late proposal and a restart need thousands of tries, and a failure must be repeatable.

**The decision.** The real nodes run unchanged in one thread, with simulated disks and links. Each has an
event loop of our own, under one virtual clock, and a seed determines everything (2d23d48).

One loop for all nodes would have been shorter, but could not pause a node or give it its own clock.
Rewriting the nodes as state machines without I/O would have tested a different program. Neither was
built.

- **Killing.** A dead process is cancelled at once, with every port ignoring it. Left to the garbage
  collector, its `finally` blocks would run inside some other process's turn.
- **Determinism.** `TaskGroup` cancels its tasks in the order of a set, which is by address. Tasks
  here hash by a counter. Nothing in the nodes needed changing for it.
- **Ticks,** which show that a connection is alive, are not events. Each end works out since when they
  would have stopped arriving.
- **Cost.** 10,000 seeds are 36 simulated hours, and took 0.22 s of processor time each.

**What it found** is in [bugs.md](bugs.md). In the first sweeps (b92bb3d) no seed broke any of the five
promises, though two later ones found stored data being dropped. The first bugs were of another kind: a
node that is alive and of no use, which others kept waiting for. Our guess that passing 2,000 seeds meant
much was wrong. They passed until the checker was given limits on gaps and a rule about retiring, and then
10 of the same 2,000 failed. A check that the job finishes in the end forgives almost anything, because
every fault ends too.

**Where the simulator itself was wrong.**

- A killed process's queued disk write ran during its unwinding, onto the disk that had replaced its
  own (seed 33).
- Three copies of each blob were demanded the moment all servers were settled, though they could not
  yet know that a vanished one would not return (seed 36). It is now awaited in that case alone.
- The operator insisted on a snapshot after the job had ended (seed 70), and asked one random server
  at a time to retire another, spending its 15 s on dead ones (seed 6927). It now asks all at once.
- A superseded hospital was not allowed to stop if it was also being retired (seed 250).
- A planted bug, a silent hospital keeping its room, was "caught" by a seed that failed for a real
  one. Each catching seed must now pass without the bug.
- The contract tests showed that the fake network could not carry a bulk payload with an opening.

## The sweeps before release 0.2

Each sweep had seeds that no earlier one had used. No seed lost a saved step or gave a wrong weight. **No sweep has been wholly clean,** and
about two seeds in 100,000 miss a time limit. The journal tells of each failure.

| code | first seeds of its three ranges | passed | what failed |
|---|---|---|---|
| 7960272 | 6,000,000; 10,600,000; 20,600,000 | 99,998 of 100,000 | Two checks of the oracle were wrong, and have been replaced. |
| 0dd6810 | 7,000,000; 10,700,000; 20,700,000 | 99,999 of 100,000 | A retired hospital stopped with the wrong message. That is mended. |
| cc01bf6 | 8,000,000; 10,800,000; 20,800,000 | 100,478 of 100,480 | A hospital was silent for 10 s, and a ledger was slow to return. Both are mended. |
| 009bc8a | 9,000,000; 10,900,000; 20,900,000 | 100,077 of 100,080 | Seeds 9002046, 9027380 and 9074866 miss a time limit. They were [mended later](bugs.md). |

## The sweeps of the last fixes

Each sweep took about equal numbers of new seeds from eight of the ranges. Neither comes near the 100,000 seeds of the earlier sweeps.

| Code | Seeds, within each range | Passed | What failed |
|---|---|---|---|
| 7ee005d | From 3,300,000 | 22,499 of 22,500 | Seed 143300243 met [a wrong check](bugs/tried-and-not-found.md). |
| 92ab8c6 | From 3,400,000 | 10,499 of 10,500 | In seed 18401353, [a retired hospital never exited](bugs/a-retired-hospital-tried-to-join-for-ever.md). That is mended. |
