# Work that is built but not merged

These commits are in the history, but their changes are not in the product. To go on with one, rebase its commits: `git log MERGE^1..COMMIT` lists them,
where `MERGE` is the commit that keeps them. Each has a journal entry of its own, with its measurements and what remains.

| Work | Last commit | Its entry there | Why it waits |
|---|---|---|---|
| Payloads as pieces on a pool of lanes, joined with [tiles](tiles.md) and [the timetable](one-credit.md) | 0d68dc56, and 1e66023d for the forms that lost | `journal/lanes.md` | At 4.6 and 10 Gbit/s it makes 12% to 22% fewer steps than the stripes. An upload takes 55 to 59 ms at either speed, so the hospital limits it. |
| `run` under `start` | 025bbeaf | `journal/one-supervisor.md` | A short job takes a quarter longer, and the source grows. |

Until the lanes are merged, nothing streams. The passes offer tiles, but their callers take each payload whole, and the timetable knows no link's speed.

## The main job so far

`python -m benchmarks splitledger --steps 8000` ran in turn on 32 cores of a virtual AMD EPYC. Only the last pair had a quiet host, so no gain is shown.

| Commit | Saved steps a second, over the whole job | Longest gap at a healthy hospital in the last pair |
|---|---|---|
| beadade7 | 57.0, 94.2 and 123.6 | 1.6 s |
| c37a928f, with homes, tiles and paced commits | 105.6, 105.0 and 126.1 | 2.3 s |

The whole main job ran once with nine faults and a snapshot, on 69781061, which has the fixes of the known faults but no homes. A server, the ledger's leader and the coordinator were killed.
A server, a hospital and a member were wiped. A hospital was paused, a server was cut off, and another was rolled back. The job saved 100,000 steps and refused 221,
with a mean held-out AUROC of 0.907. `verify` passed, and `replay` was identical at every party. It shared 12 cores with the test suite, so its 35 steps a second
and its longest gap, of 38 s, say nothing of the product's speed.

## Leads

- Large trunks [have steps refused as `not-ready`](shared-sums.md#why-steps-are-refused-as-not-ready) on a disk that is full of writes, as in 0.4.0.
