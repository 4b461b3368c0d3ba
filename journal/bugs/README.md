# Bugs

This folder has one file for each bug that was found in e50d3e7 or later. Each file says how the bug showed, what caused
it, how it was fixed, which test shows it, and what the fix cost. [Earlier bugs](../bugs.md) are in one list.

The title or the first line of an open bug's file says that it is open, and [the README](../../README.md#known-issues)
lists those bugs. [The checks of the promises](../promises.md) have a page of their own.

## What the fixes cost in speed

We timed e50d3e7 and b0d53ac in turn, three times each, on 4,000 steps of the main job, on a machine with 32 cores and no
other work. The command was `python -m benchmarks splitledger --steps=4000 --repeats=1`. The difference is within the
noise, which was large in the first pair of runs. The job is too short to show the cost of counting a long run's replicas.

| Commit | Saved steps a second, over the whole job | Processor time of a step |
|---|---|---|
| e50d3e7 | 73.9, 99.6 and 95.3 | 289, 260 and 268 ms |
| b0d53ac | 84.5, 97.6 and 101.1 | 282, 265 and 258 ms |

We timed the later fixes, which changed the scheduling of slow hospitals, in the same way. They too cost nothing that we could see.

| Commit | Saved steps a second, over the whole job | Processor time of a step |
|---|---|---|
| 6426a31 | 89.6, 99.5 and 104.4 | 274, 266 and 256 ms |
| 57d2164 | 96.2, 100.9 and 103.6 | 270, 261 and 261 ms |

The fixes also changed the learning rates. So we ran `examples/alliance.toml` with a tenth of each hospital's studies, which
is 10,016 steps, on e50d3e7 and on 1dde1b1 in turn. Speed and accuracy were the same within the noise. The longest gap was
about 0.7 s longer, on a machine whose cores were all busy, and we have not found out why.

| Commit | Saved steps a second | Mean held-out AUROC | Longest gap at a hospital |
|---|---|---|---|
| e50d3e7 | 93.9, 106.0 and 109.0 | 0.851, 0.854 and 0.852 | 3.5, 2.3 and 2.2 s |
| 1dde1b1 | 102.0, 105.0 and 104.5 | 0.853, 0.853 and 0.850 | 3.9, 3.0 and 3.0 s |

## Suspicions

[Another page](tried-and-not-found.md) has the suspicions that were tried and were not real.
