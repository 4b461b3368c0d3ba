# Work that is built but not merged

These commits are in the history, but their changes are not in the product. To go on with one, cherry-pick its commits. Each has a journal entry of its own, with its measurements and what remains.

| Work | Commits | Its entry there | Why it waits |
|---|---|---|---|
| `run` under `start` | 025bbeaf, and the three before it | `journal/one-supervisor.md` | A short job takes a quarter longer, and the source grows. |

## The main job so far

`python -m benchmarks splitledger --steps 8000` ran in turn on 32 cores of a virtual AMD EPYC. Only the last pair had a quiet host, so no gain is shown.

| Commit | Saved steps a second, over the whole job | Longest gap at a healthy hospital in the last pair |
|---|---|---|
| beadade7 | 57.0, 94.2 and 123.6 | 1.6 s |
| c37a928f, with homes, tiles and paced commits | 105.6, 105.0 and 126.1 | 2.3 s |

4989333b has the pools, groups, checked rounds, compiled norms and a leaner event loop too. On a Zen 3 it made 126.5, 126.9 and 110.1 steps a second, in turn with beadade7's 116.9, 120.0 and 124.7. Its last run had a busy host.
A step took 200 to 211 CPU ms against 200 to 206. So the job is about 4% quicker, all of that at its start, where the target is 50%. On one machine payloads travel whole, and these are the step's CPU ms:

| | TLS and sockets | arithmetic | event loops | replicas' and rounds' threads | etcd and the rest |
|---|---|---|---|---|---|
| beadade7 | 72 | 64 | 41 | 10 | 13 |
| 4989333b | 72 | 62 | 41 | 14 | 11 |

9a268086 is without [that event loop](event-loops.md). It made 121.5, 117.3 and 121.9 steps a second, in turn with 4989333b's 112.8, 115.8 and 123.6, and its longest gaps were 1.9 to 2.2 s. On a far busier host, c7742ff7 made 91, 86 and 100,
in turn with beadade7's 76, 114 and 106. **So one machine is no quicker than with 0.4.0.**

The whole main job ran once with nine faults and a snapshot, on 69781061, which has the fixes of the known faults but no homes. A server, the ledger's leader and the coordinator were killed.
A server, a hospital and a member were wiped. A hospital was paused, a server was cut off, and another was rolled back. The job saved 100,000 steps and refused 221,
with a mean held-out AUROC of 0.907. `verify` passed, and `replay` was identical at every party. It shared 12 cores with the test suite, so its 35 steps a second
and its longest gap, of 38 s, say nothing of the product's speed.

## Leads

- On one machine, the longest gap and the staleness are [worse than with 0.4.0](full-machine.md#compared-with-040). The simulator [points to the pace of small hospitals](full-machine.md#where-the-long-gaps-fall) for the gap, and nobody has traced the staleness.
- The drill of a long job [keeps 85 of its 87 rows](promises.md), and has not been played since its last changes. Most other scenarios, the mutants and the drills have not run on this release's code.
- `evaluate` [still takes about 100 s of processor time](scoring-speed.md) for 180,000 studies.
- `test_a_cut_between_two_zones_costs_little_at_hospitals_on_thin_links` passes with its seed, but 4 of 12 seeds exceed 5 s.
