# Bugs

This folder has one file for each bug that was found in e50d3e7 or later. Each file says how the bug showed, what caused
it, how it was fixed, which test shows it, and what the fix cost. [Earlier bugs](../bugs.md) are in one list.

The title or the first line of an open bug's file says that it is open, and [the page of known issues](../../docs/reference/known-issues.md)
lists those bugs. It has a bug under its limits if nothing could fix that bug. [The checks of the promises](../promises.md) have a page of their own, and so do [the faults that release 0.3.0 knew of](known-at-0.3.md).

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

Last we timed e50d3e7 and c7244f7 with the first command above. The later commit was slower in each of the three pairs,
by 3 to 14%, and its median was 3% lower. The machine's host had other work, which grew from run to run, so we cannot
say how much of that the fixes cost. Only a check in `evaluate`, `predict` and `export` has changed in `src/` since.

| Commit | Saved steps a second, over the whole job | Processor time of a step |
|---|---|---|
| e50d3e7 | 87.9, 84.7 and 83.0 | 267, 304 and 271 ms |
| c7244f7 | 84.4, 81.9 and 71.6 | 300, 277 and 283 ms |

The fixes for 0.3 added settling, zones and the rule for late hospitals. We ran that tenth of the main job on 90df1a5 and on
f92e5f5 in turn, with seed 4711, on 32 quiet cores of a virtual Zen 3. Each run had seven faults: the coordinator, the ledger's leader
and a hospital were killed, a hospital and a server were wiped, one server was paused and one was cut off. `verify` and `replay`
passed after all six runs. The later commit's median speed was 4% lower, within the earlier one's range. Its 1,280 passes for
settling would explain that in so short a job, but we did not time them apart.

| Commit | Saved steps a second | Mean held-out AUROC | Longest gap at a healthy hospital |
|---|---|---|---|
| 90df1a5 | 93.9, 99.3 and 98.1 | 0.837, 0.836 and 0.837 | 8.7, 6.1 and 4.3 s |
| f92e5f5 | 94.3, 95.6 and 94.5 | 0.841, 0.834 and 0.840 | 4.1, 6.5 and 6.0 s |

We timed release 0.3.0 and the first fixes for 0.4 with the first command above, in turn, on 32 cores of a virtual Zen 3. The median
was 5% lower, within the release's own range. The host was busy during the worst run.

| Commit | Saved steps a second, over the whole job | Processor time of a step |
|---|---|---|
| 3f33f931 | 98.1, 106.7 and 105.8 | 210, 210 and 205 ms |
| 71db98a6 | 100.7, 104.8 and 89.6 | 212, 207 and 229 ms |

The next fixes, which include the detours, cost nothing that we could see on another such machine.

| Commit | Saved steps a second, over the whole job | Processor time of a step |
|---|---|---|
| 3f33f931 | 88.8, 94.6 and 103.6 | 232, 225 and 219 ms |
| 4b1d7e02 | 89.9, 93.4 and 96.9 | 231, 231 and 225 ms |

Nor did they under those seven faults, of 5 s each, in a sixteenth of the main job with seed 4712. `verify` and `replay` passed after all six runs.

| Commit | Saved steps a second | Refused steps | Mean held-out AUROC | Longest gap at a healthy hospital |
|---|---|---|---|---|
| 3f33f931 | 99.5, 93.2 and 111.7 | 12, 15 and 14 | 0.799, 0.800 and 0.798 | 3.4, 4.1 and 2.8 s |
| 42b96839 | 103.7, 86.9 and 112.4 | 11, 13 and 69 | 0.800, 0.800 and 0.801 | 2.8, 3.4 and 3.1 s |

The code of release 0.4.0 is as quick as 0.3.0, with the first command above on 32 cores of a virtual Zen 3. The host was busy during the first three runs.

| Commit | Saved steps a second, over the whole job | Processor time of a step |
|---|---|---|
| 3f33f931 | 78.0, 89.7 and 113.1 | 226, 206 and 195 ms |
| 56f6a00e | 79.2, 104.4 and 109.4 | 229, 200 and 196 ms |

We also ran the whole main job once on 56f6a00e, with seed 4713 and nine faults, on a virtual machine with 32 cores and AVX-512 that had other work.
The coordinator, the ledger's leader and a hospital were killed. A hospital, a server and a member were wiped. One server was paused and one was cut off, and
at last every node was killed. The job saved 100,000 steps and refused 173 in 900 s, with a mean held-out AUROC of 0.905. The longest gap at a healthy hospital
was 8.9 s. `verify` passed, and `replay` was identical at every party. The release, c7274107, differs from that commit only in `results/describing.py`.

The first fixes for 0.6 have settling and scoring done twice. We timed them with `--steps=8000`, in turn, on 32 cores of a virtual Zen 3 whose host grew quieter from run to run. The medians are within the
release's own range. On one machine no lease asks for another clock, so that round trip is not in these figures.

| Commit | Saved steps a second, over the whole job | In its steady part | Processor time of a step |
|---|---|---|---|
| 71595c52 | 83.2, 95.7 and 105.8 | 94.1, 105.0 and 116.2 | 223, 214 and 207 ms |
| 6e0e4454 | 89.7, 102.5 and 101.7 | 102.2, 116.1 and 115.7 | 216, 207 and 208 ms |

We also began the main job with seed 6101, on cores that other work shared, so its times say nothing. A hospital, a server and a member were wiped. The coordinator, the ledger's leader and a hospital were
killed, all members were paused for 3 s, and the run was stopped once and resumed. We ended it after 73,087 saved and 410 refused steps. `verify` passed, and it was not replayed.

## What they cost in formats and availability

[CONTRIBUTING.md](../../CONTRIBUTING.md#versions-and-formats) has each release's wire and folder format. A run or a kit from before 0.2.0 is refused, and left untouched.
Many fixes make a command or a node refuse or wait where it used to guess. Each bug's file says so under "Cost".

## Suspected, and not yet reproduced

Testers left these leads, mostly from reading the code. Each needs a reproduction, and then a fix or an argument.
[Another page](tried-and-not-found.md) has the suspicions that were tried and were not real.

| Where | What may happen |
|---|---|
| Slow and cut links | Detours were not measured under the main job's load. |
| Dropout | With batches of one study, a frozen bottom and no `augment`, a study gets the same dropout mask in the trunk in every epoch. |
| Consent | A command on one job's folder may take its `proxy` from a stranger's node file that names other credentials. `approve` waits without a limit for a mirror that hangs. |
| Stops | A `stop` that is interrupted before it reaches the queue is not repeated after a restore. A job that was waiting, and not paused, at the backup may train past a lost `stop`. |
| Tables | With `Findings`, a wrapper that reads an `ImageFolder`'s `samples` itself gets no check of its class numbers. |
| The queue | `jobs` counts a hospital that is retired from the job `first` as taking part, until that job ends. `retry` accepts a job whose hospitals are all retired or have declined. |
| Cancelled jobs | The `status` of a job that was cancelled before it began keeps saying that it is not whole. |
| Receipts | A hospital that disputes every receipt has its servers check every pass, also those of other hospitals. |
| Many jobs | `Server._describe_repairs` seems quadratic in the jobs, and runs on every question about the queue. Each checkpoint of a hospital's snapshot holds all earlier settlements. |
| Draining | No command undoes a `drain` that has timed out, and one more dead server may then block `submit` and `retire`. `closed_repair` takes a silent server for one with no repairs. |
| Thin links | A typed command gives up a pass after 80 s, and doubles that only once for each server. |
| Moving | After `move`, an old copy that trains and permits pruning while the new one is off could strand the new one. |
| Renewals | A renewal of the ledger may no longer fit a member's documented 256 MiB after some 450,000 steps. |
