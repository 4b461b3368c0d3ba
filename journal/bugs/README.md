# Bugs

This folder has one file for each bug that was found in e50d3e7 or later. Each file says how the bug showed, what caused
it, how it was fixed, which test shows it, and what the fix cost. [Earlier bugs](../bugs.md) are in one list.

The title or the first line of an open bug's file says that it is open, and [the page of known issues](../../docs/reference/known-issues.md)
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

## What they cost in formats and availability

Release 0.2.0 has protocol 14 and folder format 5. A run or a kit in an earlier format is refused, and left untouched.
Many fixes make a command or a node refuse or wait where it used to guess. Each bug's file says so under "Cost".

## Suspected, and not yet reproduced

Testers left these leads, mostly from reading the code. Each needs a reproduction, and then a fix or an argument.
[Another page](tried-and-not-found.md) has the suspicions that were tried and were not real.

| Where | What may happen |
|---|---|
| A server that has missed a `retry` | In two runs with such a server, whose disk was full, a cancelled job had not closed after 35 and 100 s. |
| The queue | A node that is mended during a pause may still count as failing. A server once checked a closed job twice in a row. |
| Cut links | Two groups of servers that reach the ledger, but not each other, may elect coordinators in turn for ever. |
| The operator's commands | Commands on a removed job may blame the firewall. Between jobs, `status` knows only the servers' releases. |
| Upgrades | `[start]` under another PyTorch does not check the constants that a build draws at random. After a restore of all servers, a new job may stay `waiting` at the hospitals if the lost time had retries. |
| Settling | With `label_epsilon = 1`, the offsets hardly correct a large drift. A retired hospital that is wiped and has no mirror cannot make its settlement again. |
| Two members in one zone | A member that stalls between its reads of two disks, through a whole bootstrap and the loss of that zone, may miss a commit. The model reads all disks in one step. |
| Room for a job | The servers still take the job's `prune_unmirrored` for a hospital's consent when they judge whether the job fits. |
| Restores | `Generation.back_to` may give wrong cuts after restores from two backups. `rewind` may refuse if the mirror is merely full. A hospital's backup from before a `rewind` may overwrite its mirror. |
| `start` | It may exit with "could not repair" for a sound failed job while no server answers. |
| The budget of ε | A retry of an unprotected first job may spend the budget of a hospital that has joined only another job. |
| Certificates | `serve` may exit for good if its clock is past the certificate's end as it starts. A member with read-only credentials may keep admitting a revoked server. |
| Results | `leakage` seems to count an inverted reconstruction as no match. `fit --trunk` checks only shapes. `export` may fold offsets wrongly into a head that pools after its sigmoid. |
| The gate | An empty history counts as a job that the hospital has begun. `studies-census` is not mirrored. A restored kit may lack an earlier job's code, and so refuse a job that starts from it. |
