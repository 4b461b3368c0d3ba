# Checking the promises

A list of promises that follows the docs loses a row whenever the docs gain an exception. So
[the list](../tests/promises/PROMISES.md) was frozen at e50d3e7, and [a checker](../tests/promises/README.md) holds real
processes to it. Someone who did not write the code runs it, each time with a new seed.

## e50d3e7, seeds 1 to 6

47 runs of a scenario, with 60,128 saved steps and 445 faults, checked 71 of the 94 rows. Six were broken.

| Rows | Scenario | Bug |
|---|---|---|
| R1, N2 | `lost-part` | [A damaged part was never mirrored](bugs/a-damaged-part-was-never-mirrored.md) |
| C1, C3 | `prune-by-hand` | [Pruning overtook the mirror](bugs/prune-overtook-the-mirror.md) |
| L1 | `stall-one-step` | [Slow hospitals hold the memory](bugs/slow-hospitals-hold-the-memory.md) |
| Q1 | `old-queues` | [An old queue stops the running job](bugs/old-queue-stops-running-job.md) |

## bf2f669, seed 101

The twelve scenarios of e50d3e7 ran unchanged, with 13,771 saved steps and 85 faults. Of the 71 rows that they check,
68 held, and **L1, R3 and P10 were broken.** All 24 kinds of forged record were caught. The other five rows that e50d3e7
broke now held. No saved step was lost, and no weight was wrong.

The run took 23 minutes on 8 cores of a machine with 32. Other tests shared those cores, at a load of 30 to 190. No
scenario ran out of its 800 s, but `faults` and `queue` took 700 s.

| Rows | Scenario | What happened | Bug |
|---|---|---|---|
| L1 | `stall-one-step` | Three hospitals waited 10.4 s for the server that a slow one held. The limit is 5 s. | [Since fixed](bugs/slow-hospitals-hold-the-memory.md) |
| R3 | `prune` | `replay` of the operator's kit and of a hospital's could not check the pruned steps, and exited with 3. | [Open](bugs/pruned-steps-cannot-be-replayed.md) |
| P10 | `prune` | The row allows only the statuses 0, 1 and 2. | The same |

R3 and P10 seemed to hold at e50d3e7 only because `replay` then [called such a kit
identical](bugs/pruned-replay-checked-nothing.md). The rows and their checks stay as they were.

## Five new scenarios

Random faults had found almost none of the bugs, so these are shaped like bugs that were found by reading. They also
check parts of C10 and R6, which makes 73 rows.

| Scenario | Seed and commit | Verdict |
|---|---|---|
| `new-servers` | 101 on the source of f417301 | **R1, R3, R4 and P10 were broken.** Nothing was lost, but the checks of an earlier job still expected a drained server. |
| `new-servers` | 101 on 6d9e05a | **R1 and R4 were broken.** [The operator's `verify` is mended](bugs/verify-missed-a-drained-server.md), and [so are the checks of gathered kits](bugs/gathered-kits-miss-a-drained-server.md). |
| `new-servers` | 103, with both of those fixes | Nothing was broken. |
| `full-disks`, `flipped-bit` | 101 on the source of f417301, and 102 on 6d9e05a | Nothing was broken. |
| `stale-job` | 101 on aec90e4 and on 6d9e05a | Nothing was broken. |
| `stall-several` | 101 on aec90e4, and 102 on 6d9e05a | **L1 was broken** both times, by [a bug that was then open](bugs/slow-hospitals-hold-the-memory.md). With seed 101 the quick hospital waited 10.1 s. |

With seed 102 the load was between 10 and 40, and `stall-one-step` broke L1 again, with gaps of 10.3 s.

One earlier run of `stale-job` does not count. Its checkout was updated while it ran, so two nodes failed on an import,
and a hospital then rightly refused the run's numerics. That showed that the scenario took any error for a refusal of
the job file. It now requires the right message.

## aa157fa, seed 202

All 17 scenarios ran, and checked 73 rows. 70 held, and **L1, R3 and P10 were broken,** in the same scenarios and by the
same open bugs as above. All 24 kinds of forged record were caught. The run had 12 cores to itself for most of the time,
while the test suite ran on the other 20. A run with seed 201 on 31d34d6 was ended before any scenario had finished,
because the source had changed again.

## The queue with real cut links

The scenario `partitions` moves machines to a second bridge, so that every packet between the two sides is dropped. The
operator's side has two trunk machines, and the other side has two more, three members and the hospitals. Five jobs run.

1. The operator submits a job while the other side finishes the running job.
2. The operator cancels the running job. The other side finishes that job, and begins the next.
3. The operator cancels a job that waits on its side and trains on the other. A server there comes back with the disk that
   it had before any job was submitted. After the split, the job is tried again.
4. The network splits eight times at random, while that job ends and the next begins.

Other work shared the cores, at a load of 90 to 190. So in the last two runs we let the scenario take 1,500 s, not 800 s.

| Seed and source | Verdict |
|---|---|
| 1 on 1fcde85 | It had not ended after 800 s, and left no record. |
| 2 on 1fcde85 | **L4 was broken:** in the second split, the next job saved nothing for two minutes. At a load of 185, all four members kept failing to reach even their own addresses. We take the load for the cause, but have not shown that. |
| 2 on 8bd951e | Nothing was broken, in 40 rows and 1,205 saved steps. It took 1,339 s, and B3's allowance for so long a run hid one forgery. |
| 3 on a commit between 050f894 and 5432d07 | Nothing was broken, in 40 rows and 1,205 saved steps. It took 782 s. |
| 2 on cf5b50b, with the usual limit and 8 cores to itself | **C1 and L4 were broken,** because [a server's `serve` crashed](bugs/serve-crashed-as-it-took-the-lead.md). |
| 2 on 97c49bd, with that fix and the usual limit | Nothing was broken, in 1,205 saved steps. It took 573 s. |

## 1fcde85, seed 303

All 17 scenarios ran, in 19 minutes on 8 cores that other scenarios shared. Of 73 rows, 70 held, and **L1, R3 and P10 were
broken** as before. All 24 kinds of forged record were caught. The list and the checker were also compared with their
frozen copies of e50d3e7. No row had been dropped or weakened, and no scenario eased.

## Six more scenarios, and proof that eleven can fail

The new ones check C11, L7, P9, V2 and V3, which makes 78 rows, and what a revocation or a withdrawal leaves behind. All
eleven that were written after e50d3e7 were played on its source, with seed 304.

| Scenario | Broken at e50d3e7 | What happened |
|---|---|---|
| `replaced-member` | C11, L6 | 113 steps were saved on the old machine's vote. It showed in two runs of four, as the window is narrow. |
| `absences` | L7 | A hospital was retired while it could not rebuild, and an absent one was not retired in 109 s. |
| `newcomers` | P9, S3 and five more | Neither added server took a step. |
| `scores` | V2, V3 | Ten epochs of the report left a hospital out. 71 patients were on both sides, and 108 after `[start]`. |
| `revoked-keys` | L4, P2 | The revoked operator cancelled a job. The scenario now names Q7 for that. |
| `old-consent` | Q4 | The hospital sent 12 batches to the job that it had declined. |
| `new-servers` | S3, Q6, Q8, P4 | A finished job lost all its saved steps. For this run, a warning about the drained server was ignored. |
| `full-disks` | C10, L3 | No server held the trunk's state any more. That source has no `whole`, so three `ready` servers stood for it. |
| `flipped-bit` | C7 | All members waited for `recover`. The first four blackouts broke nothing, so two with an early flip were added. `ready` stood for `whole`. |
| `stale-job` | P8, C5 | A server reported 597 saved steps of 1,800, and never settled. |
| `stall-several` | L1 | The quick hospital waited 10.1 s. |

## Seed 305, on 8bd951e with those scenarios

All 23 ran, four at a time, in 24 minutes on 8 shared cores. Of 78 rows, 73 held. L1, R3 and P10 were broken as before.

| Row | Scenario | What happened |
|---|---|---|
| R1 | `newcomers` | `replay` of the gathered kits said "identical at every party" without reading the part at a server that was enrolled after the job. The part was right. |
| C6 | `replaced-member` | The new member had no vote after 150 s, in which the scenario let it run for only 2 ms at a time. We take that for the cause: a member that was held for 12 s met the same timeout, and joined within a second. The scenario now lets it run freely after 30 s, and demands the vote then. |

On the source of 100defe, nothing was broken in `replaced-member` with seed 305, or in `revoked-keys` with seed 306.

On the source of 3a5bbd7, `replay` reads the later servers' parts, and slow hospitals are kept to half of the memory.
Nothing was broken there in `newcomers` with seed 305, or in `stall-one-step` and `stall-several` with seed 307.
The other scenarios have not been played on that source.

## 1dde1b1, seed 404

All 23 scenarios ran once, with 24,741 saved steps and 135 faults, in 19 minutes on 10 cores. Of 78 rows, 75 held, and
**R3, P10 and V2 were broken.** L1 held in all three `stall-` scenarios, and all 24 kinds of forged record were caught. No
saved step was lost, and no weight was wrong. `partitions` was not played.

| Rows | Scenario | What happened |
|---|---|---|
| R3, P10 | `prune` | As before, `replay` [could not check the pruned steps](bugs/pruned-steps-cannot-be-replayed.md), and exited with 3. |
| V2 | `scores` | The `damage` event flipped a bit in a line of scores in a hospital's `metrics.jsonl`. The hospital did not score that epoch again, so the report gave one hospital's 0.791 for a mean of 0.794. It did name the other under `left_out`. |

On that source the lines have no checksum. One bit that was then flipped by hand, in a digit of the kept file, turned that
hospital's final AUROC from 0.918 into 0.518 in the report's figures, with no warning.

On 70a8288, which has [the fix](bugs/a-damaged-line-changed-a-score.md), nothing was broken in `scores` with seed 404. That run
may have flipped other bits. The other scenarios have not been played on that source.

With the fix for V2, on 3750367, the scenario `scores` broke nothing with seed 404. A run with seed 405 on that commit was
ended after seven scenarios, because the source had changed again. It had broken only R3 and P10.

## a6a7d67, seed 406

All scenarios but `partitions` ran. Of 78 rows, 76 held, and **R3 and P10 were broken.**

## 7ee005d, seeds 501 and 502

With seed 501, all scenarios but `partitions` ran once, with 24,354 saved steps and 131 faults, in 27 minutes on 8 cores
that other scenarios shared. Of 78 rows, 76 held, and **R3 and P10 were broken.** All 24 kinds of forged record were
caught. No saved step was lost, and no weight was wrong. With seed 502, nothing was broken in `partitions`, in 40 rows
and 1,205 saved steps. It took 524 s.

We also played scenarios that are not in the checker, on the same commit, for rows that it leaves out or checks only
in a healthy cluster. **They broke O7 and X3,** each in two runs of two, and neither without its trigger. They also broke
P10 in another way, and the wording of P4.

| Rows | Scenario | What happened |
|---|---|---|
| R3, P10 | `prune` | As before, `replay` [could not check the pruned steps](bugs/pruned-steps-cannot-be-replayed.md), and exited with 3. |
| O7 | Two copies of a hospital under `serve` | The older copy stopped, but its `serve` started it again, and it then fenced the newer copy. In one run it saved 1,739 more steps. Under `start` it stayed stopped. |
| X3 | `revoke` while the operator and one trunk machine are cut off from the rest | The command named the silent servers, but exited with 0, and the hospital saved 70 steps in the next 25 s. That machine was then lost, and the revocation with it. `status` called the certificate revoked while the hospital trained. |
| P10 | `verify` and `replay` while servers are down | They exited with 3, as the docs say, but the row allows only 0, 1 and 2. |
| P4 | `stop` in a pause | The run did not end. The command said that the run would end once it was resumed. |

The rest held, each in one run unless the table says otherwise.

| Rows | What was tried |
|---|---|
| O8 | The time of day jumped by up to 20 days at servers, members and the operator during other faults, and then beyond the certificates' validity. The clocks of the hospitals and of etcd did not jump. |
| Q10, Q11 | A hospital answered six offers by its policy, while machines failed and its kit twice went back to a backup. It spent exactly its limit. `remove` refused a running job and its start, and lost no start in three races with `submit`. |
| V4 | A trained label or picture was changed, with and without the loss of the state folder. The hospital refused all four times, and named the file. |
| B7, B9 | All 1,104 gradients that rebuilds sent again had the same bytes as before. Planted activations were on no server's disk. The statistics of B7 were not checked. |
| X7 | The console refused a missing or wrong token, and a POST. It showed no planted name. |
| R4, R5 | `verify`, `replay` and `egress` never exited with 1 on a live run under faults. `verify` found a flipped bit in each of six kinds of record. |
| R6, B8 | A server and a hospital refused to start with edited code. |
| L8 | A restart took about 4 s of processor time after 328 steps, and after 6,177. That is too short a run to settle the row. |
| C1, C10 | In two runs, nodes lost their routes to only some machines, or ran out of file descriptors or memory. Nothing was lost, and no node stopped. Once a server's child process printed a traceback, as it could open no file to import Python's own modules, and the server carried on. |

S12, R7, V5, X4, X5 and X6 were not checked.

## 92ab8c6, seed 601

All scenarios but `partitions` ran once, with 24,574 saved steps and 138 faults, in 18 minutes on 10 cores that other
work shared. Of 78 rows, 76 held, and **R3 and P10 were broken.** All 24 kinds of forged record were caught. No saved step
was lost, and no weight was wrong. The list and the checker were the same as on 7ee005d.

| Rows | Scenario | What happened |
|---|---|---|
| R3, P10 | `prune` | As before, `replay` [could not check the pruned steps](bugs/pruned-steps-cannot-be-replayed.md), and exited with 3. |

`stall-one-step` no longer trains. Since 4e90b61, a job's only server refuses to start if it has memory for one step and
there are several hospitals, and the scenario has always accepted such a refusal. So L1 was measured only in
`stall-two-steps` and `stall-several`. No scenario covers [a job that is left with one such
server](bugs/a-lone-server-is-kept-idle.md), which is an open bug.

The scenarios that broke O7 and X3 on 7ee005d are not in the checker, and were not part of this run.

## b84c322, seed 602

An author of the fixes ran all 23 scenarios but `partitions`. Of 78 rows, 76 held, and **R3 and P10 were broken** in
`prune`, as before. All 24 kinds of forged record were caught.

## 0d0fd6a, seeds 701 to 717

With seed 701, someone who wrote none of the code ran all 23 scenarios but `partitions`, with 22,936 saved steps and 128
faults. Of 78 rows, 76 held, and **R3 and P10 were broken** in `prune`, as before. All 24 kinds of forged record were
caught. With seed 710, nothing was broken in `partitions`. No saved step was lost, and no weight was wrong.

Scenarios that are not in the checker **broke X3, L5, L7, O7 and L1.** C10, C11, O8, P3, P5, P9, Q10, Q11, V2, V3, V4
and X7 held in such scenarios. S12, R7, L8, B7, B8, B9, X4, X5, X6 and V5 were not checked.

| Row | What happened |
|---|---|
| X3 | [A server that had been down saved a revoked hospital's steps.](bugs/a-returning-server-trained-the-revoked.md) It is fixed. |
| L5 | [With a full disk, the file `waiting` was empty.](bugs/waiting-was-empty-on-a-full-disk.md) It is fixed. |
| O7 | [An older copy stopped the newer one in the next job.](bugs/an-older-copy-wins-the-next-job.md) It is fixed. |
| L7 | [Two absent hospitals of three were not retired.](bugs/an-absent-majority-is-not-retired.md) It is open. |
| L1 | [With a lone server of one step,](bugs/a-lone-server-is-kept-idle.md) two hospitals saved 264 and 0 steps in 60 s. It is open. |

Those scenarios also showed two limits of the judge. It wrongly flags N1, N2 and N5 for a hospital that is admitted
after a snapshot, and Q5 for one that is retired from a later job. No scenario of the checker does either.

## 6d3c898, seeds 801 and 802

With seed 801, someone who wrote none of the code ran all 23 scenarios but `partitions`, with 23,881 saved steps and 124
faults, on a busy machine. Of 78 rows, 76 held, and **R3 and P10 were broken** in `prune`, as before. All 24 kinds of
forged record were caught. With seed 802, nothing was broken in `partitions`. No saved step was lost, and no weight was
wrong. The checker has no scenario for O7, or for the open bugs of L1 and L7.

## 66e7510c, seeds 901 to 915

With seed 901, someone who wrote none of the code ran all 23 scenarios but `partitions`, with 21,581 saved steps and 126
faults. It took 34 minutes on 9 cores that other work shared, at a load of 100 to 210. Of 78 rows, 75 held, and **R3, P10 and
Q8 were broken.** All 24 kinds of forged record were caught. With seed 902, nothing was broken in `partitions`, in 40 rows and
1,205 saved steps. It took 551 s, partly beside the `stall-` scenarios. No saved step was lost, and no weight was wrong. The
list and the checker were the same as on 6d3c898.

| Rows | Scenario | What happened |
|---|---|---|
| R3, P10 | `prune` | As before, `replay` [could not check the pruned steps](bugs/pruned-steps-cannot-be-replayed.md), and exited with 3. |
| Q8 | `old-queues` | All jobs had finished, but for 120 s `jobs` listed a repair at one server after another. Since 36846fa1, a server can take its own note for that of an old disk, and its repair then starts the same at its peers. It also showed with no fault, in a job of 678 MB. [It is fixed.](bugs/servers-repaired-a-sound-job-for-ever.md) |

`stall-one-step` again trained nothing, as its server refuses that budget. The checker has no scenario for O7, or for the open
bugs of L1 and L7, and they were not tried in another way.

We also played scenarios that are not in the checker, with seeds 903 to 915, for the rows that had been checked least.
**They broke L8,** which [is open](bugs/a-restart-grows-with-the-snapshots.md). With `keep_best`, a hospital's restart on a good disk read 1.2 GiB after 20 snapshots and 3.3 GiB after 100,
and took 3.8 s and 6.9 s of processor time. Without snapshots it read at most 0.5 GiB, and took 2.3 to 3.0 s. The rest held.

| Rows | What was tried |
|---|---|
| S12 | Each node had an ext4 disk on a loop device, which was shut down without a flush, 10 times under `start` and 7 times under `serve`. A file that had not been synced was lost all 141 times. Saved steps, snapshots, `pause`, `submit`, `approve`, `decline` and a job's end survived. The last lines of a history were missing until the hospital started again. The operator's disk was not cut. |
| R7 | `run` was killed, and its hospital lost its disk. After 260 steps of SGD, all weights of a cut residual model had the bits of plain PyTorch, with a `float32` and with a `sparse` cut. The running statistics of the bottom's BatchNorm differed by up to 1.5e-7. |
| V5 | `predict` on 45 PNG, JPEG and DICOM files was within 4e-7 of the whole model on our own decoding. Volumes, masks and tables of labels were not checked. |
| B7 | A proxy read the labels from the gradients. With ε = 1, 27.7% and 25.8% of two findings' 2,400 labels were flipped, and 6.8% of studies had both flipped, against 26.9% and 7.2% expected. Three epochs had the same counts, and 1,111 recomputed steps showed no new pattern of labels. Only `Findings` was checked. |
| B9 | Pieces of 25 or so batches' activations from that proxy were on no server's or member's disk at the end. |
| B8 | After an approval we planted bytecode, two linked packages, an edit and a helper in a job's folder. None ran. The policy was not attacked. |
| X4 | In two runs, a proxy with a hospital's keys sent over 540 NaN, huge or false messages, and 626 invented requests, while servers were killed. No server crashed, the honest hospitals reached an AUROC of over 0.97, and `verify` and `replay` passed. Shares of memory were not measured. |
| X5 | A proxy with the servers' keys told 67 lies. The hospital printed no traceback, sent no other kind of message, and believed only steps that it had signed. Six times it then saved nothing for 20 s, and was rebuilt. In an earlier run, a false answer was saved, and the hospital could not rebuild that step. The docs say so of a stolen server key. |
| X6 | 51 forged or repeated entries in a hospital's name were written to the ledger with a server's key, and none counted. `approve` with the hospital's key and another secret was refused by the command itself. No approval was forged below the command. |

Some further runs do not count, because our own scripts had mistakes or we ended them early. The frozen checker ran once for each seed.

## c7244f7f, seeds 1001 and 1002

With seed 1001, someone who wrote none of the code ran all 23 scenarios but `partitions`, with 24,857 saved steps and 135
faults. It took 20 minutes on 14 cores of a busy machine. Of 78 rows, 76 held, and **R3 and P10 were broken** in `prune`, as
before: `replay` [could not check the pruned steps](bugs/pruned-steps-cannot-be-replayed.md), and exited with 3. Q8, which
66e7510c broke, held. All 24 kinds of forged record were caught. With seed 1002, nothing was broken in `partitions`, in 40 rows,
1,205 saved steps and 13 faults. It took 624 s, beside the other run. No saved step was lost, and no weight was wrong. The list
and the checker were the same as on 66e7510c, and each seed ran once.

`stall-one-step` again trained nothing, as its server refuses to start, so L1 was measured only in the other two `stall-`
scenarios. The checker has no scenario for O7 or L8, or for the bugs of L1 and L7 above, and this run did not try them in another way.

## bf309633, seeds 1101 and 1102

With seed 1101, someone who wrote none of the code ran all 23 scenarios but `partitions`, with 25,238 saved steps and 141
faults. It took 18 minutes on 13 cores of a busy machine. Of 78 rows, 76 held, and **R3 and P10 were broken** in `prune`, as
before: `replay` [could not check the pruned steps](bugs/pruned-steps-cannot-be-replayed.md), and exited with 3. All 24 kinds
of forged record were caught. With seed 1102, nothing was broken in `partitions`, in 40 rows, 1,205 saved steps and 13 faults.
It took 508 s, beside the other run. No saved step was lost, and no weight was wrong. The list and the checker were the same
as on c7244f7f, and each seed ran once.

`stall-one-step` again trained nothing. The checker has no scenario for O7 or L8, or for the bugs of L1 and L7 above, and this
run did not try them in another way.

Outside the checker, two scripts that had shown [`evaluate` going by a stale server](bugs/evaluate-went-by-a-server-that-missed-a-retry.md)
now passed. **A third showed it again on this commit,** in two runs of two: if only a server that missed a `retry` answers, and
the file of the hospital's last part is missing, `evaluate` scores the snapshot before, and names that one.

## c740d2a2, seeds 1201 and 1202

With seed 1201, someone who wrote none of the code ran all 23 scenarios but `partitions`, with 24,576 saved steps and 128
faults. It took 17 minutes on 17 cores of a busy machine. Of 78 rows, 76 held, and **R3 and P10 were broken** in `prune`, as
before: `replay` [could not check the pruned steps](bugs/pruned-steps-cannot-be-replayed.md), and exited with 3. All 24 kinds of
forged record were caught. With seed 1202, nothing was broken in `partitions`, in 40 rows, 1,205 saved steps and 13 faults.
It took 454 s, beside the other run. No saved step was lost, and no weight was wrong. The list and the checker were the same
as on c7244f7f, and each seed ran once. `stall-one-step` again trained nothing, and the checker has no scenario for O7 or L8.

Outside the checker, a hospital that reached only [a server that had missed a `retry`](bugs/evaluate-went-by-a-server-that-missed-a-retry.md)
scored no snapshot while it had either its checkpoint or its last part's file. With both gone or unreadable, `evaluate` scored
the older snapshot, under that snapshot's number, and exited with 0.

## Release 0.3: 23 new rows, seven new scenarios, and seeds 1301, 1302 and 1311

Someone who wrote none of the code added the rows for zones, slow nodes, settling, consent, the standby and upgrades, which
makes 117. No earlier row or limit changed. **L9 is broken:** [one trunk server on a thin link makes every hospital
wait](bugs/a-server-on-a-thin-link-delays-every-hospital.md) for more than 5 s. No other row was broken by the system. No saved
step, snapshot or settlement was lost, and no weight was wrong.

The machine was an AMD EPYC with 32 cores, of which the checker had 8 to 12. The source changed between the runs, so **no one
commit has had all scenarios.** From e8c595b6 to 6a4864dd, src/ changed only in the offsets and in `status --json`.

| Seed | Commit | Load | Scenarios | Broken |
|---|---|---|---|---|
| 1301 | 45496999 | 32 to 128 | `lost-zone`, `two-members`, `late-zones`, `upgrade`, `slow-nodes` | L9 |
| 1301 | 5bb7de56 | 25 to 45 | `no-consent`, `standby` | none |
| 1311 | 5bb7de56 | 55 to 63 | only thin links at servers, three times for 24 s, to reproduce L9 | L9 |
| 1302 | e8c595b6 | 16 to 85 | `faults`, `shared`, `prune`, `prune-by-hand`, `lost-part`, `scores`, `launcher`, `queue`, `new-servers`, `flipped-bit`, `full-disks`, `recover`, `no-consent`, `two-members`, `late-zones`, `standby`, `slow-nodes` | L9 |
| 1302 | 8a520e16 | 14 to 31 | `upgrade`, `lost-zone`, `stall-one-step` | none |
| 1302 | 6a4864dd | 13 to 20 | `slow-nodes`, `stall-two-steps`, `stall-several` | L9 |
| 1302 | 6a4864dd | 14 to 35 | `replaced-member`, `stale-job`, `old-consent`, `old-queue`, `old-queues`, `absences`, `newcomers` | none |

`partitions` was not played, and `revoked-keys` was ended unfinished for lack of time. With seed 1301, only the new scenarios were played.

A gap that was timed at a load above 32 counts as not measured. The table has the longest gap at a healthy hospital.

| Fault | Limit | At a load below 32 | On the overloaded machine |
|---|---|---|---|
| A zone is destroyed | 10 s | 2.7 s | 2.7 s |
| A server runs for 50 ms in every 500 ms | 5 s | 2.0 s | 2.5 s |
| A member does | 5 s | 0.7 s | 0.9 s |
| A server has a link of 1 Mbit/s | 5 s | **6.5 s** | 10.9 s |
| The coordinator of a trunk of 9 MiB is killed or destroyed | 10 s | 3.2 s | 4.8 s |
| That coordinator is paused | 10 s | not measured | 6.2 s |
| A hospital is paused or slow | 5 s | 1.6 s | 0.8 s |

`standby` has not been played without a standby, so it does not show what the standby gains. A trunk of 9 MiB may be too small
for that. The zones' scenarios have not been played on a source that ignores zones. Only forged records show that they can fail.

### What was wrong with the checker

- **Settling outlasts the 4 s for which `snapshot` waited,** as it takes about 10 s on a busy link of 2 Mbit/s. The first
  `no-consent` therefore asked for snapshots for ever, and we ended it. `prune-by-hand` could have ended without pruning, and
  said that nothing was broken. Those two, `lost-part`, `upgrade` and the zones' set-up now wait for a complete snapshot. The storms
  still wait 4 s, so they check N3 less often than they did.
- **`lost-zone` broke V1 with seed 1302 on e8c595b6, by the checker's mistake.** It compared the export with `trunk-0`, which
  had been drained before the last snapshot. The kept export had the bits of all three remaining servers. The checker and its
  forgeries now take a server that is still in the run, and the scenario was played again.
- **`upgrade` broke U1 and U3 in that run, by our own mistake.** `PYTHONPATH` made the command of 0.2.0 load the new source, so
  there was no old job. That at least shows that both rows can fail. The run in the table had the real 0.2.0.
- The judge first counted an autopsy of a whole job for Z4 alone, and so missed a forgery of S1. It now counts for both. The
  kept records of `lost-zone` were judged again, and every forgery was caught.

A scenario that measures nothing does fail. In a copy of the checker, one `stall-` scenario was made to train nothing, and
another to train but time no gap. Both said `MEASURED NOTHING`, and exited with 2.

## Stripes, teams and sealed models: 15 new rows, three new scenarios, and seeds 1401 to 1406

Someone who wrote none of that code added the rows, which makes 132, and the scenarios `long-link`, `giving-way` and `prune-to-fit`.
With seed 1405, all 34 scenarios were played on one source. **`drain` breaks P2 and P10, and L9 is still broken.** No
saved step, snapshot or settlement was lost, and no weight was wrong. The 33 scenarios beside `shared` checked 96 rows, with 42,433
saved steps and 234 faults. The machine had 32 cores, of which the checker shared 10 to 20 with other work.

| Seed | Source | Load | Scenarios | Broken |
|---|---|---|---|---|
| 1401 | 8d4f37cb | 70 to 260 | `faults`, `revoked-keys`, `prune-by-hand`. `partitions` ran out of its 800 s. | L4 in `prune-by-hand` |
| 1402 | 46dd6a5d | 55 to 260 | `prune`, `shared`, `absences`. `long-link` and `giving-way` ran out of their 800 s. | **L7** |
| 1403 | e115e2df | 55 to 160 | `partitions`, `long-link`, `prune-to-fit` | none |
| 1404 | 49721a9c | 40 to 160 | `queue`, `lost-part`, `prune-by-hand`, `recover`, `two-members`, `launcher`, `no-consent`, `stale-job`, `replaced-member`. `full-disks` did not start. | L4 in `lost-part` |
| 1402 | 3ab8a56b with the fix for L7 | 40 to 90 | `absences` | none |
| 1405 | 484fb4d6, but for one line of `trunk/forks.py` | 45 to 110 | all | **L9, P2 and P10** |
| 1406 | e18e8a49 | not noted | `faults`, `scores`, `launcher` | none |

- **P2 and P10, in `shared`. Both bugs have been [fixed since](bugs/an-interrupted-drain-could-not-be-repeated.md).** `drain` crashed with `Lock ... is bound to a different event loop`, probably because
  `cli/change.py` uses one copy of the queue in two calls of `asyncio.run`. The server drained and exited all the same, as it ran `start`.
  Each repeat of the command then said that the server does not answer, and the `drain` of a second server had not returned after 200 s.
  `drain` has gone through the queue under `start` since 80f07fb1.
- **L7.** [An absent hospital was never retired](bugs/absent-hospital-never-retired.md), as each election began the count again.
  b4dff1e0 fixes that. It was written by the one who ran the checker.
- **L9.** A server on a thin link made two hospitals wait for 5.6 s and 5.9 s, at a load of 59. That is
  [the known bug](bugs/a-server-on-a-thin-link-delays-every-hospital.md).
- **L4.** Twice a snapshot was not complete within 120 s. In `prune-by-hand`, at a load of 230 to 260 and before any fault, no member
  could reach even its own address. In `lost-part`, at up to 160, settling advanced throughout, and was just ending. We take the load for
  the cause, but have not shown that. Neither seed was played again.

Every gap was timed at a load above 32, so none counts as measured on a quiet machine. The longest others were 2.0 s for a lost zone,
8.5 s for a lost coordinator, and 1.3 s beside a stalled hospital. In `long-link`, the kernel's counters showed lanes in both directions
at all ten looks, with both seeds that ended.

### What was wrong with the checker

- `absences` and `upgrade` could no longer catch a wrong retirement, as absence now counts only once a hospital has finished. Each has
  gained a small hospital.
- `replaced-member` held back only the member's parent, once `start` had a child process. So its run with seed 1404 proves little.
- The job of `full-disks` was refused, because it cannot fit 400 MiB. The server's disk now has 1,200 MiB, and is filled as before.
- `giving-way` at first looked for a mirror's sealed model under the wrong name.

### Fault tests that have changed since a4b4f3f3

We read the changes, except those of pruning to fit and of the first three commits, which others checked. These were less strict.

| Test | What had happened | Now |
|---|---|---|
| `test_the_count_of_an_absence_goes_on_after_an_interruption[election]` | It waited 35 s longer, which hid the bug of L7. | Its limit is back. |
| The tests that a pause, another wire or a full egress disk retires nobody | No hospital had finished, so they could not fail. | Mended. With `retire_after_s`, a full egress disk does count as absence. |
| Four tests of `test_machines_counted.py` | They were deleted, although their code stayed. | Restored. |
| `tests/faults/test_shortages.py`, and one test each of `test_starting.py` and `test_identity.py` | They start a job's process directly. | Mended. They run under `start` again, and the shortages strike its process too. |
| `test_nobody_is_retired_on_the_word_of_a_hospital_beside_the_servers[True]` | It runs only under the rules of 0.2.0. | A new job with `retire_after_s` does retire those hospitals, as the runbook says. |

## One ledger, slow nodes and one model: 19 new rows, six new scenarios, and seeds 1501 to 1506

Someone who wrote none of that code added the rows, which makes 151, and played 25 of the 40 scenarios. **C6 was broken once, and is
not fixed.** B3, Q8 and L9 were broken, and held with the same seeds after fixes. No saved step was lost, and no weight was wrong.
The checker had 7 of 32 cores, and played up to seven scenarios at once, so much of the load was its own.

| Seed | Source | Load | Scenarios | Broken |
|---|---|---|---|---|
| 1501 | efe432c3 | 95 to 200 | `queue`, `giving-way`, `old-consent`, `upgrade`, `revoked-keys`, `shared` | none |
| 1502 | efe432c3 | 115 to 175 | `side-by-side`, `recover-jobs`, `one-model`, `slow-nodes` | **L9** |
| 1502 | 39e67492 | 125 to 175 | `slow-nodes`, `no-ledger`, `upgrade-queue` | **B3** |
| 1503 | 39e67492 | 125 to 180 | `old-queue`, `old-queues`, `new-servers` | **Q8**, and so P4 |
| 1502 | 183b1520 with the fix for B3 | 80 to 180 | `no-ledger`, `upgrade-queue` | none |
| 1504 | the same | 75 to 180 | `recover`, `lost-zone`, `stall-several`, `standby` | none |
| 1503 | 6983afa4 with that fix | 100 to 180 | `partial-cuts` | none |
| 1504 | the same | 17 to 160 | `partitions`, `full-disks`, `one-model`, `replaced-member` | **C6** |
| 1505 | 0c9c443c with that fix | 50 to 160 | `faults`, `two-members` | none |
| 1503 | 026babd3 with the fix for Q8 | 75 to 160 | `new-servers` | none |

These were not played: `newcomers`, `long-link`, `prune`, `prune-to-fit`, `prune-by-hand`, `lost-part`, `late-zones`, `absences`, `flipped-bit`,
`scores`, `launcher`, `stale-job`, `no-consent`, `stall-one-step` and `stall-two-steps`. To free the cores, we ended some runs before they had a verdict:
`slow-nodes` with seed 1501, the first starts of five new scenarios and of `partitions`, `faults` with seed 1504, and all with seed 1506.

- **C6, in `replaced-member`. Open.** The new machine had no vote after 150 s, of which it ran freely for 120 s. It said that its address did not lead
  to it, and joined at the next bootstrap. A member has a fixed second for that call to itself, which a starved process may always miss. We have not
  shown that this is the cause, and did not play the seed again. The first check of C11 in that run proves little.
- **B3.** [A revoked hospital flooded the servers](bugs/a-revoked-hospital-flooded-the-servers.md). The one who ran the checker wrote this fix and the next.
- **Q8.** [A repair lost its turn near its end](bugs/a-repair-lost-its-turn-near-its-end.md). The run after the fix had less load and a higher priority,
  so only the regression test shows what the fix does.
- **L9.** A coordinator on a thin link cost 6.2 s, and a slow one just over 5.0 s, at a load of 170. The next source had 00df597a and 9318026f, which take
  steps from such servers, and the gaps were 2.5 s and 1.0 s at a load of 130. That run also had three cores to itself, so it does not separate the two causes.

| Fault | Limit | Worst | Load |
|---|---|---|---|
| A partial cut, or a slow server, in `partial-cuts` | 5 s, and 80% of the speed | 2.6 s, and 95% | 100 to 180 |
| Another job stalls, hangs, crashes, ends or begins | 2 s more | 0.9 s more | 115 to 165 |
| Three hospitals of four turn slow | 2 s more | no more | 108 |
| A zone is destroyed | 10 s | 2.7 s | 151 |
| The coordinator is lost | 10 s | 3.0 s | 121 |

The hospitals' links limit the speed in `partial-cuts`, so that figure says nothing of busy servers.

### What was wrong with the checker

- **`partitions` relied on a queue that changed without the ledger.** Its three commands on the side without the ledger must now fail. It has gained a
  split in which the operator's side has the ledger and cancels a waiting job. It no longer retries a job that was cancelled while it trained.
  Nobody else has checked that replacement yet.
- The first `one-model` broke V1 and B14 by our mistakes. The one model is exported with its look-ahead added, and the kept export had exactly those bits.
  The job's variables were misspelt.
- The first `upgrade-queue` broke P2, and so L4 and P4, because it left out the changelog's step on `allow_unprotected_labels`.
- The first `no-ledger` broke Q5, because the judge did not know `leave-out`.
- The wait for repairs mistook a job that lacks an answer for a repair, and the judge crashed on `status` as text. Three runs were lost to those, and begun again.

### Fault tests that have changed since 34a1f385

Only the wording of Q1 had changed in this folder, as jobs may now run side by side. The judge now spares two later jobs with no hospital in common,
which no old scenario has. The changes in tests/independent follow the new formats, and ease no limit. We read those, and did not run them.

## The check of release 0.3.0: nine new rows, one new scenario, and seeds 1601 to 1604

Someone who wrote none of that code, but for one fix below, played **all 41 scenarios on 827c5ced with seed 1604. No row was broken.** The tree of
`src/` is 5f7b2a775455588fefb613bd331139c491b1ef05. The scenarios checked 120 of the 160 rows, with 51,895 saved steps, 746 refused steps and 1,362 commands.
There were 250 faults, not counting the copying of disks or the stalls of `stall-*`. Every forgery was caught. The list marks the other 40 rows as not checked.

`replaced-member` also held on that commit with seed 1504, which had broken C6. Sixteen scenarios ran at once on 32 cores, at loads of 18 to 130, and took
12 minutes. So no gap was timed on a quiet machine. We played no drill of tests/independent.

| Fault | Limit | Worst on 827c5ced | Load | Worst on 84af23a2 |
|---|---|---|---|---|
| A hospital is paused or slow (L1) | 5 s | 1.4 s | 86 | 1.6 s |
| Three hospitals of four turn slow (L20) | 2 s more | 0.1 s more | 74 | no more |
| A slow server or member, or a thin link (L9) | 5 s | 2.6 s | 92 | 2.8 s |
| A partial cut (L17) | 5 s | 3.3 s | 123 | 3.5 s |
| The speed during a partial cut or beside a slow server (L18) | 80% | 89% | 123 | 81% |
| Another job stalls, crashes, ends or begins (Q16) | 2 s more | 0.8 s more | 95 | 0.6 s more |
| The coordinator is lost (L10) | 10 s | 4.1 s | 122 | 3.4 s |
| A zone is destroyed (Z3) | 10 s | 3.0 s | 122 | 2.6 s |

84af23a2 lacks only the last fixes of the ledger. With seed 1603, 40 scenarios held on it, at loads of 43 to 144. `partitions` ran out of its 800 s there,
and so has no verdict. Its six jobs had finished, and the checker was making its last checks.

### Before the last fixes

All 40 scenarios were played on 73a5a1a3 with seed 1601, four at once on 10 cores, at loads of 10 to 114. Two rows were broken.

- **L9, in `slow-nodes`.** [An ask waited at a slow server](bugs/an-ask-waited-at-a-slow-server.md), for gaps of 6.5 s and 6.4 s at a load of 47.
  The one who ran the checker wrote the fix, 8ff3799d. The same seed then held, but at a load of 10, so only the regression test shows what the fix does.
- **V8, in `one-model`, by the checker's mistake.** The smallest hospital received 2.2 MB, and the limit is half of the 3.3 MB that its gradients would
  have. The hospitals with twice its steps received only 1.8 and 1.9 MB, so those bytes were no gradients. The count included every TLS handshake. It now leaves out
  2,500 bytes for each connection, and keeps its limit. With OpenSSL 3.6, a server's part of a handshake has 2,433 bytes before any packet's header,
  so gradients of half the size would still break the row. The same seed then held, and that hospital made 504 connections. With an OpenSSL before 3.5, a handshake is smaller than that allowance.
The one who ran the checker made this change, d5852ade. A second reader accepted it, although it allows 2,500 more bytes for each connection.

`cancels`, `shared` and `upgrade` held the new rows with seed 1602. The first `cancels` crashed before it had a verdict, as the checker could not copy a disk again.
Q10 is now checked too. Q25, L23 and V9 are new rows that no scenario checks.

### The previous checker's own changes

| Change | Verdict |
|---|---|
| A revoked node pauses before it dials again | Sound. Without the fix, its test counts 127 calls in a second instead of 2. Any server's answer ends the pause. |
| A repair keeps its turn | Sound, and its test fails without the fix. A turn grows only while the count of files rises, so none is endless. A replica that is mended in place earns no time. |
| The judge | As strict. Q1 and Q2 spare only the jobs that Q15 lets run together. V1 no longer passes if the snapshot is unreadable. L20 had no forgery, and now has one. |
| `partitions` | **Less strict.** No offer succeeded during a split any more, and no scenario cancelled and retried a job that trained. `cancels` now does both. |

### Fault tests that have changed since 73a5a1a3

We read all changes up to 827c5ced, and a later one to `test_recover.py`, but did not run those tests. None eases a limit. Two strict xfails have become passing tests, each beside a new
xfail for a narrower case. `test_shortages.py`, `test_starting.py` and `test_identity.py` cover the process of `start` again. Four changes alter a check or a model:

- `_durable_s` in tests/independent goes by a blob's first whole draft. That is right, as only a whole and synced draft counts, and the folder's sync must still begin after its rename.
- The simulated coordinator no longer counts a log that has entries which `recover` left out. A real server refuses such a log as damaged, so the model was wrong.
- A simulated member's `_ask` takes the wait that the product chooses, where it had a copy of the old formula. Questions and answers are lost as before.
- `test_no_recovery_hides_that_every_disk_has_been_lost` reads the count of no saved steps from every server's `status`, as `recover` no longer prints it. The refusal before it is unchanged.

## The release, with seed 1605

On 553e8cae, 37 of the 41 scenarios held, and these failed: lost-zone partial-cuts partitions side-by-side. Any others were stopped without a verdict.
**L4 and Z2 broke in `lost-zone`, L9, L17 and L18 in `partial-cuts`, and C1 and Q16 in `side-by-side`.** We played 18 at once beside the test suite, at
loads of up to 380 on 32 cores. We have not shown that the load is the cause, and have not played the seed again.

## Making the check able to find what it missed

The check passed on code with over a hundred bugs. All its alliances were trials, so no policy ever had to refuse anything. No scenario set
`label_epsilon` or restored a backup. The round above also showed two faults of the checker: it had kept no evidence, and its `Z2` could
mean either a lost step or a job that had not ended in time. A model that wrote none of the product made these changes:

- `restore`, `refusals` and `mistakes` enrol hospitals as the guides say. A hospital gives its commands on its own machine, so its link counts them.
- `make promises` plays all 46 scenarios, and builds 0.2.0 and 0.3.0 itself. It keeps the evidence, and says how each row broke.
- The list has 294 rows. Of the 134 new ones, 132 are promises of the requirements and of 0.3.0's guides. **Most of those have no scenario yet.**
- In `cancels`, the server that misses a removal has an old disk again. The checker had crashed because two sets of copies had the same name.
- In a storm, `snapshot` waits until the snapshot is complete, while the operator goes on after 4 s. So N3 is judged on those snapshots again.
- The checker gives a scenario up after 1,800 s instead of 800 s. That limit judges no row. The limits of the rows are unchanged.

### Seed 1605 again, on eaf26aa5

The computer had 32 cores and loads of up to 290. The code is later than the release, and a seed does not fix the timing. So this does not
show what happened on 553e8cae, of which no record is left.

| Scenario | On 553e8cae | On eaf26aa5 |
|---|---|---|
| `lost-zone` | L4 and Z2 broke. | Nothing broke. |
| `side-by-side` | C1 and Q16 broke. | C1 held. Q16 broke by time: a gap of 4.2 s against 1.7 s, at a load of 275. |
| `partial-cuts` | L9, L17 and L18 broke. | L17 held. Beside a slow server, at a load of 163, L9 broke with 7.2 s, and L18 with 43% of the speed. |
| `partitions` | It failed for no recorded reason. | No verdict. All six jobs had finished after 1,020 s, with no error or traceback in a node's log. We ended it during its last checks. |

The old judge broke Z2 whenever a job had not finished, and a lost step breaks S3 too. S3 was not reported on 553e8cae, so that Z2 most
likely was L4's wait, and no loss. Why that job stood still, and what broke C1, are still unknown. The limits of time need a quiet machine.

### Seed 1701

| Commit | Nothing broke | Broken |
|---|---|---|
| eaf26aa5 | `no-consent`, `recover`, `prune-by-hand` | |
| e75a6a60 | `restore`, `mistakes`, `cancels`, `faults`, `upgrade-queue-0.3.0` | P10 in `refusals`. U8 in `upgrade-0.3.0`, by the checker's mistake. |

**P10:** in a declined job, `predict` printed a traceback from its pool of decoders after the right refusal. Nothing left either hospital in
`refusals`: a link carried at most 124 kB under a refused command, and a batch has 2 MiB. Over the whole scenario, each link carried 4% more
than its records have. The storm of `faults` happened to order no snapshot. The other scenarios were not played with this seed.

The first plays of the new scenarios failed by these mistakes of ours:

- `restore` revoked an operator who had no certificate. It also checked a gathered folder that named no scans and had only the new histories.
- `refusals` ran `predict` before its snapshot was complete, and read only the node's own egress record.
- `mistakes` demanded that a server set aside the files of another server of its run, as A72 says. By design, the server uses those files.
- `upgrade-0.3.0` looked for `0.3.0` in `status`. That release tells a server on another wire only its wire, so the check now demands `wire 15`. We have not played it again.

### Promises that are weaker than in 0.3.0

| Row or page | What has changed |
|---|---|
| C13, C14 | The servers prune a new job by themselves only with `history_mib`. Pruning unasked had broken BR13. |
| Q14 | A server under `start` also trains a later job that a server under `serve` has begun. |
| L7 | A majority that vanishes without closing its connections [is not retired](bugs/a-silent-majority-was-not-retired.md). |
| L1, L18 | With `keep_best`, hospitals may slow down for one that has not started, in the job's first 10 s. |
| R3 | A hospital cannot `replay` a job that it has declined, as that would send its activations. |
| A16 | Shared memory between weights, random numbers in a backward pass, a traced `register_hook` and Batch Renormalisation in the trunk are refused. |
| A28 | A job with only some of the findings of NIH's table needs `other_findings`. |
| BR10, BR12 | The guides now say that a server can compute the head's weights, and that a `Seal` may follow the lease. The code is unchanged. |
| README, networks | Training continues through a crash only with three trunk machines. Only most models need no change. |
| privacy, jobs, runbook, glossary | A job does not end without a hospital that has merely stopped. `retry` cannot continue a cancelled job with a final snapshot. `admit` is for the first job only. After pruning, a rebuild needs the mirror. |

In the last three rows, two pages contradicted each other, and the weaker sentence was the true one.

We looked again at three sentences of the last row, and left the code as it is:

- To end a job without a hospital that has stopped is to retire that hospital for good, and a hospital may stop to reboot. The others do train
  on, and the job gives up its turn. `decline` and `retire_after_s` end it.
- A final snapshot is what hospitals seal and later jobs start from. To train on after it would need a log with several ends, which is a new
  feature. `cancel --help` says that it is final, and `[start]` continues from the weights.
- A later job's hospitals are part of the plan that each site has approved. To admit another would change that plan.

## The promises of the guides, with seed 1801

A model that wrote none of the product played these scenarios, four to seven at once on six or seven cores of a busy computer.
Most took 300 to 900 s of processor time, and `partitions` took 1,540 s. We have not timed `make promises` as a whole.

| Commit | Verdict | Scenarios |
|---|---|---|
| 4b1d7e02 | Nothing broke. | `upgrade-0.2.0`, `upgrade-0.3.0`, `upgrade-queue-0.2.0`, `refusals`, `partitions`, `revoked-keys`, `queue`, `new-servers`, `newcomers`, `giving-way`, `prune-to-fit`, `shared`, `two-members`, `late-zones`, `no-ledger`, `recover-jobs`, `one-model`, `absences`, `flipped-bit`, `full-disks`, `replaced-member`, `old-consent`, `old-queue`, `old-queues`, `launcher`, `stale-job`, `lost-part`, `long-link` |
| 4b1d7e02 | **L4 broke.** | `prune` |
| 8d6b21b9, with the checker of b5b3eb93 | Nothing broke. | `guides` |
| 74c25902 | Nothing broke. | `restore`, `scores`, `recover`, `newcomers`, `launcher`, `mistakes`, `cancels`, `upgrade-queue-0.3.0` |
| 74c25902 | **L4 broke, by time.** | `prune-by-hand` |
| 74c25902 | **L4 and P5 broke, by time.** | `faults` |
| 88ce838f | Nothing broke. | `prune`, after its fix |
| | No verdict | `no-consent` and `standby`, which we ended for want of time, and the other seven timed scenarios |

**L4 in `prune` is a bug of the product.** One flipped bit in the index of a hospital's `records.sqlite` made the hospital restart
1,885 times, until the checker gave up. A lookup of snapshot 3 found another row, so the hospital took the record from its mirror, and
started again. With many snapshots, the check of that file is put off, and every restart put it off again.
[The fix](bugs/a-damaged-index-restarted-a-hospital-for-ever.md) is 93edb9b5. The seed does not fix which bytes are damaged, so the later `prune` does not prove that fix.

**L4 in `prune-by-hand` is not explained.** Its fifth snapshot was not complete after 120 s, and the first four had taken 26 to 80 s. The last hospital
was still sending its passes. Seven scenarios shared seven cores, and the load was about 180. We have not shown that the load is the cause.
**`faults` ran out of time at the same load.** When the checker's 360 s ended, the job had saved 1,525 of the 1,653 steps of its remaining hospitals,
and was still saving about five a second.

### What is new

`guides` is a new scenario, and `scores` goes on to use its model. With small checks elsewhere, 46 of the 86 rows A now have a check, most of them
for a part of the row, which the list names. Each other row A names its test. The rows BR rest on the rows that they name, apart from BR4, which
has a check, and eleven on speed and procedure, which no test holds.

### What was wrong with the checker

- The forgery `a_job_is_pruned_unasked` was no forgery in `prune-to-fit`, whose job asks for pruning. It now also removes that request.
- The first `scores` looked for the format's number in a right refusal (A5). It now looks for `a later release`.
- The first `guides` demanded that a shared 0.5275 be rounded down (A48). It now demands three digits, and an error of at most 0.0005.
- That play also gave `retry` while the job was still running, which does nothing, and the job then failed (L4, P4, Q5). It now waits for the failure.

The table of weaker promises above lacks L20, whose exception has grown from memory for one step to memory for one or two.

## The check of release 0.4.0, with seed 2039

A model that wrote none of the code played **all 47 scenarios on c7274107, each once. C1 broke in `refusals`, by an error, and nothing else broke.**
The tree of `src/` is e6e4543152fe291adbaab893d9a886abee867f76. The scenarios checked 173 of the 294 rows, with 56,993 saved steps, 844 refused steps and 1,626 commands.
There were 321 faults, not counting the copying of disks or the stalls of `stall-*`. Every forgery was caught, and every scenario has a verdict.

The check took 24 minutes on 32 cores of a virtual Zen 5, from a checkout that nobody changed. To save time, we did not play it in the order of `make promises`:

- The eight timed scenarios came first, four at a time, each on eight cores of its own. They took 7.5 minutes, at loads of 10 to 33.
  For the first 4.5 minutes, the last tests of the test suite still ran beside them. So the computer was not overloaded, but it was not idle either.
- The other 39 followed, sixteen at a time. They took 16.5 minutes, at loads of up to 278. The longest was `partitions`, with 904 s.

| Verdict | Scenarios |
|---|---|
| **C1 broke, by an error.** | `refusals` |
| Nothing broke, with the gaps timed. | `lost-zone`, `side-by-side`, `slow-nodes`, `partial-cuts`, `standby`, `stall-one-step`, `stall-two-steps`, `stall-several` |
| Nothing broke. | `partitions`, `restore`, `guides`, `cancels`, `revoked-keys`, `queue`, `new-servers`, `newcomers`, `giving-way`, `long-link`, `faults`, `prune`, `prune-to-fit`, `shared`, `two-members`, `late-zones`, `no-ledger`, `recover-jobs`, `one-model`, `absences`, `flipped-bit`, `recover`, `full-disks`, `replaced-member`, `scores`, `mistakes`, `old-consent`, `old-queue`, `old-queues`, `launcher`, `stale-job`, `prune-by-hand`, `lost-part`, `no-consent`, `upgrade-0.2.0`, `upgrade-0.3.0`, `upgrade-queue-0.2.0`, `upgrade-queue-0.3.0` |

**C1 in `refusals` is a bug of the product.** A hospital tightened its policy while it trained with stripes. It stopped with the right message, and
[then logged four tracebacks](bugs/a-stricter-policy-left-tracebacks.md), because nothing reads the error of a lane's listener. The rows on what leaves a hospital held, and both jobs
finished. The bug is open, and we did not play the scenario again.

| Fault | Limit | Worst | Load |
|---|---|---|---|
| A hospital is paused or slow (L1) | 5 s | 1.2 s | 18 |
| Three hospitals of four turn slow (L20) | 2 s more | no more | 22 |
| A slow server or member, or a thin link (L9) | 5 s | 3.6 s, with a thin link at a server | 28 |
| A partial cut (L17) | 5 s | 4.6 s, with a cut between two members | 19 |
| The speed during a partial cut or beside a slow server (L18) | 80% | 95% | 28 |
| Another job stalls, crashes, ends or begins (Q16) | 2 s more | 0.8 s more | 22 |
| The coordinator is lost (L10) | 10 s | 4.2 s | 20 |
| A zone is destroyed (Z3) | 10 s | 2.6 s | 23 |

L17 held by only 0.4 s, and its worst gap was 3.3 s on 827c5ced. We have not found out why it was longer. The seven rows that broke on 553e8cae all held in
the scenarios that had broken them, and so did L4 and P5 in `faults` and `prune-by-hand`. The code and the seed are different, so that does not explain the earlier failures.

### Tests that have changed since 9a5a2c41

We read the changes to existing tests, and did not run those tests. None eases a limit, a seed or a fault. These demand less than before:

| Test or row | What has changed | Verdict |
|---|---|---|
| L7, and `test_retiring.py` | A silent majority is no longer retired where zones are named. | Sound, as zones may share a gateway and retiring is final. It is a known issue. |
| Q14 | A later job may begin once one trunk server runs `serve`. | The row now says what the guide and the code do. |
| `test_doubtful_tables.py` | A cell with `not read` and one of the job's findings now lacks the other findings, where they were unknown. | **Less strict.** The product takes that remark for a second reader's. The guide did not say so, and now does. |
| tests/stored, in a change after c7274107 | A job with `[start]` is compared by its head's bias without the offsets, and no longer by the exported bias. | Sound, as each job fits its own offsets. Those tests no longer check the new job's exported bias. |

Each known issue has a test that is expected to fail, or is marked with †. Two of them name a second case for which we found no such test: a memory budget under 128 MiB,
and a stopped majority after the coordinator's machine has failed.

## Pieces, groups and checked rounds, with seeds 5101 to 5109

A model that wrote none of that code read it, and played the scenarios below on eight shared cores of an AMD EPYC (Zen 5, AVX-512), at loads of
40 to 110. **No saved step was lost, and no weight was wrong. L12 broke twice, for two reasons, and both are fixed.** The other scenarios were not played.

| Source | Seed | Scenario | Saved steps | Verdict |
|---|---|---|---|---|
| a642c487 | 5101 | `faults` | 1,807 | Nothing broke. |
| a642c487 | 5101 | `long-link` | 6,318 | **L12 broke. L4 broke by time,** as the waits for lanes had left so many steps to rebuild. |
| a642c487 | 5102 | `torn` | 2,591 | **L12 broke.** |
| a642c487 | 5102 | `groups` | 1,905 | Nothing broke. 979 steps were saved in 378 groups, and one group was void. |
| shortly before 29995eb4, with the fix c1aa609d | 5102, 5103, 5104 | `torn`, `refusals`, `torn-tiles` | 526, 842, 480 | Nothing broke. |
| 5861262c | 5101, 5107, 5108 | `long-link`, `groups`, `shared` | 662, 2,548, 1,796 | Nothing broke. 1,780 steps were saved in 615 groups. |
| 5861262c | 5105 | `standby`, `stall-two-steps`, `stall-one-step` | 300, 1,842, 448 | Nothing broke, with the gaps timed. |
| 5861262c | 5106 | `torn-tiles`, changed to a sparse cut | 324 | R1 held. B1 and A52 flagged the sizes, as the judge expects a dense cut. The excess was just the bitmaps. |
| 5edd1c5c | 5109 | `long-link`, `torn` | 1,318, 791 | Nothing broke. |
| 5edd1c5c | 5102 | `torn`, with the studies of its first play | 1,532 | Nothing broke. |

`torn`, `torn-tiles` and `groups` are new. The first `groups` asked for too much disk and did not start, so it and `torn` got fewer studies. The last row repeats
the play that had failed with its own studies. One `long-link` was ended without a verdict, once its kernel's counters had shown the cause below.

### What was wrong

| Fault | How we knew | Fix |
|---|---|---|
| A dial that failed beside open lanes was taken for a proxy's limit. So a server's crash or pause halved its lanes for ten minutes, and a few left none. | In `torn`, every hospital said that it opens fewer connections. | c1aa609d |
| A hospital sends nothing on the lanes that it listens to, so that pool outlived a server's loss of power. Each later step there was refused, which kept the pool in use. | By reading, and then in the simulator. No real run showed it, as the first fault also replaced the pools. | c1aa609d |
| A pool kept to one lane for as long as that had room. One lane carried 1 GB, and three others 6 MB together. | `long-link` | 29995eb4 |
| The tap of tests/independent overrode methods that 24994a1d had removed, and saw no large payload. Its command also failed on an import. | By reading, and by running it. | ae9e90f0 |

A rebooted server may still refuse the steps that first name an idle pool of its earlier life. A server keeps up to four dead pools of a hospital that has lost power.

tests/independent now reads groups by spec/entries.md, and adds up their sums itself. Its schedule `groups` was clean twice, with 32 and 53 of 144 steps in groups.
It runs on loopback, so its taps never see a pool. Neither checker met more than one void group, which leaves those to the simulator.

`tests.fuzzing.pieces` ran 5,600 cases under AddressSanitizer and UBSan with the seeds 11 to 13, and found nothing. 600 of them were on the lanes that take turns.
It caught four faults that we planted in `pieces.h`. It missed one of those, a piece that lands in a later payload, until it gave payloads up in mid-piece more often.

### The tests that were replaced

| Test or row | Verdict |
|---|---|
| `test_pieces.py`, for `test_stripes.py` | It has the same faults, as often. It checks what is cleared to leave, where the old test checked what left, and `test_pools.py` and the fuzzer close that gap. It now also demands that parts were sent. |
| The oracle's check of an upload | **It was less strict,** as it looked only at a tag and for one marker. It checks all bytes again. |
| A stripe that is lost without a word | **It was less strict:** no piece was lost, and the limit had grown by a second. One test now cuts a lane in mid-payload, and another holds the limit. A torn lane may cost all of its hospital's steps in flight, where a stripe cost one. |
| L12 and B12 | As strict. B12 allows several lines, and still lets no byte leave before its own. |
| Two tests of `hospital/link.py` | Their subjects are gone: no payload has a probe of its own, and no hospital reports a cycle. |
| `test_equivalence`, with float64 | The bound is the same 1%, and none of our kernels touches that reference. With Adam we are 0.27% from it, and oneDNN 1.04%. The comparison of bits now has our norms on both sides, so this test holds those only to the 1%. |

## Four scenarios again, on 77319adf

These ran after the heartbeats' echoes, the change to pruning and a round's second try, side by side on 8 cores each. They were started by an author of the pools, who changed no scenario and no judge for them.
Nothing was broken. The other scenarios have not run on this commit.

| Scenario | Seed | Steps saved | Faults | Promises checked |
|---|---|---|---|---|
| `faults` | 5201 | 1,833 | 23 | 49 |
| `torn` | 5202 | 1,043 | 61 | 44 |
| `groups` | 5203 | 3,425 | 25 | 45 |
| `prune-by-hand` | 5204 | 5,382 | 1 | 45 |

## The drill of a long job

The scenario `months` takes one enrolled alliance through all that 0.5 adds for long jobs. It has four hospitals on 1 Mbit/s, three servers and a small network, so it saves only about six steps a second.
Its author wrote none of those features. It ran on 3 cores of an AMD EPYC (Zen 5, AVX-512), while other work kept the machine at a load of 45 to 100.

The network notes each picture that a bottom computes on, so a drop is checked by what was read, and not by what the hospital says. The checker signs the first certificates again, so that they really end
after eight minutes. The next release is a copy with the next wire, and with segments of 64 KiB.

| Source | Seed | Seconds | Steps saved | Faults | Verdict, of 87 rows |
|---|---|---|---|---|---|
| The features before they were merged, with the mend of 9755983d | 7001 | 1,379 | 4,137 | 69 | **M12 broke,** by open files. Eight more rows broke by the checker's own mistakes. |
| Shortly before 7c52e6f4 | 7002 | | | | It did not start within 180 s, as two tests shared its cores. A second try was ended once its probe had shown the leak below. |
| Shortly before 951ba934 | 7002 | 1,295 | 4,335 | 73 | **M12 broke, by a server's memory. H1 broke, as the hospital stayed too far below its limit to show anything.** |

No play lost a saved step, used a dropped patient in a new step, or saved a wrong step in the job that checks every pass. In the last, the job that checks a sample saved 47 to 51 wrong steps before their server was outvoted.
The switch cost the hospitals that were ready 18 to 22 s. All 30 kinds of forged record that apply were caught. `groups` and `mistakes` broke nothing with the seed 7003, on 951ba934 and 7c52e6f4.
An earlier `groups` did not start beside other tests.

### What was wrong

| Fault | How we knew | Fix |
|---|---|---|
| [A kit from before a drop](dropping-patients.md#a-kit-from-before-the-drop) undid it, or could never rebuild. | It was a known limit. | 9755983d |
| A check and its poll referred to each other. So a room and a version of the trunk outlived each checked pass, outside the budget, until a full garbage collection. | M12. A probe then showed 13 of 19 rooms in use during a pause, and 63 rooms in the end. With the fix, none is in use in a pause, and there are 21. | 396482bb |
| An invited newcomer to the first job kept failing, and was told to check its credentials. | Its log | e22b09a8 |

**We first took the growing count of files for a pool that had met a busier moment.** We replaced the rule by one with a fixed bound, which this leak would have passed. Only the probe showed that the first rule had been right.
That rule compared the last third of a process's life with the first, and so also blamed a hospital that had begun its life at rest. M12 now compares two pauses, and lets a pool double. In the first play, workers went from 42 to 96 files.

The checker's own mistakes were four. It took `approve --newcomer` for the approval of a job, and sought the word "outvoted" in the line of a server that did not answer. It counted scores and a server's note of its log
as changes by bad input, and expected other words in two refusals, of which one was indeed unclear.

### What is left

- **A server's main process went from 68 to 89 MiB** between the pauses, over 2,538 steps and 41 faults. M12 allows 83, and stays broken. [A search](#where-a-servers-memory-goes) found no leak. Its open files were level, and so were all other processes.
  The two other servers had reached 80 and 82 MiB in the few minutes since their restarts. In the first play, memory rose in steps and was flat between them.
- H1 needs the hospital to reach half of its limit, and it reached 0.75 of 1.5 Mbit/s in the few steps after its restart. The drill now meters two epochs, with the same bounds. It has not been played since.
- No scenario has run since 748f018c, 9f413eca and 201b6731, which changed how large files are synced and how long a server that is out of touch keeps its steps.

### Where a server's memory goes

We ran the drill's network on 017bb284 with `splitledger run`, three hospitals, three servers and `check_every_pass`, on 2 cores beside the whole suite. It had 48 kills and pauses, and no paced link.
A thread in the server that was never killed read the counters of tcmalloc, SQLite and Python every 10 s, under load.

| | After 1,300 steps | After 11,200 steps and 48 faults | What bounds it |
|---|---|---|---|
| Anonymous memory, in MiB | 76 | 87 | |
| SQLite | 1.3 | 3.5 | Its default cache of 2 MiB for each of two connections |
| Free in tcmalloc | 10 | 14 | The heap's largest size, and the caches of 22 threads |
| In use in tcmalloc, without SQLite | 23 | 25 | Open connections and steps, by which it swings 1 to 2 MiB. We did not trace this rise. |
| Outside tcmalloc's heap | 42 | 44 | Python's arenas at their largest size, and the recycled buffers of sums (48) and of blobs (32) |
| Objects that Python's collector tracks | 88,100 | 88,500 | |

A full collection at the end freed nothing. The server had already gone from 70 to 76 MiB in its first 600 steps, without a fault. So we take the drill's rise for caches and pools that meet a busier moment:
its pool of rooms and workers also went from 59 to 105 files. **That is not proven, as memory still rose by 3 MiB in the last 5,500 steps.**

A second run had no faults. Between about 2,800 and 6,700 steps, each minute's least use of tcmalloc without SQLite stayed within 0.4 MiB on all three servers, at 22 to 25 MiB. So no step or check leaks there.
Their anonymous memory still rose by 0.4, 1.1 and 4.3 MiB. And 3,000 TLS sessions, of which 2,000 were cut, left less than 1 KiB behind. A leak of up to some 40 KiB for each fault is not ruled out.

In the simulator we sized all that a server refers to, over 3,085 steps and 48 faults. Only the lists of stored rounds kept growing (`Repair`, `Census` and `BlobStore`), by about 0.6 KiB a round.
They shrink when history is pruned, so the disk bounds them. They held 455 rounds in the real run, which explains under 0.3 MiB.

### Tests that others had changed

All of these were read, and none had been eased.

| Tests | Verdict |
|---|---|
| `test_round_trips`, `test_teams`, `test_a_small_site_is_not_passed_over…` | As strict. The last now fails if its scene turns nobody away. |
| `test_wrong_bits`, and the simulator's oracle with faulty servers | Stricter. A wrong step is excused only at a server that a test has made faulty. A vote's digest is compared in 12 bytes where the other 4 stand for its inputs. |
| `test_rights`, `test_late_upgrades`, `test_switching`, `test_renewing`, `test_wrong_numbers` | As strict. A server's own `serve` may now take a snapshot, which it could already write to the ledger. |
| The judge's `AskRenewal` | It had judged nothing, as only `serve` sends that message. B1 now covers the records of `serve` and `approve` too, in enrolled alliances. |
| `test_pools`, `test_independent_audit`, `test_limits_of_a_run`, `test_compare`, the simulator's overflows and members | As strict. `test_joining_late` waits longer for two events, which judges no promise. |

We also read 461a7944, 3b04a90a and the echoes of heartbeats for losses and wrong answers, and found none.

A second reader, who wrote none of them, found 396482bb, e22b09a8, 951ba934, d887135c and the tests of b96a4432, 5e9616a8, 8a628679 and a563209e right, with no promise eased.
Two were not: faa9e658 had dropped the forgery of a `Save` without its vote, which is back, and the patience of 9f413eca also outlasted a doubted log and a ledger that had lost entries, which 201b6731 mends.

## The other scenarios on the source of 0.5, with seed 8101

A model that wrote none of the product played 53 of the 57 scenarios. It left out `faults`, `groups`, `torn` and `mistakes`, which had run lately. **M11, M2, P10, L1, L20 and M12 broke by faults of the product.**
No play lost a saved step or gave a wrong weight. The plays shared 11 cores of an AMD EPYC (Zen 5, AVX-512), seven to ten at a time, and the machine's load was 100 to 290.
The timed ones ran three at a time, on three or four cores each, at loads of 50 to 125. So no gap was timed on a quiet machine.

| Source and seed | Nothing broke. The numbers are seconds. |
|---|---|
| 1f71acb0, 8101 | `partitions` 1,017, `refusals` 897, `prune` 838, `scores` 783, `guides` 711, `upgrade-0.3.0` 668, `upgrade-queue-0.4.0` 622, `old-queues` 619, `old-queue` 615, `stale-job` 611, `absences` 583, `new-servers` 559, `upgrade-0.2.0` 517, `prune-by-hand` 501, `queue` 499, `prune-to-fit` 496, `revoked-keys` 472, `recover` 415, `upgrade-queue-0.3.0` 412, `flipped-bit` 403, `giving-way` 402, `upgrade-queue-0.2.0` 399, `shared` 398, `long-link` 394, `recover-jobs` 388, `cancels` 387, `newcomers` 362, `no-consent` 355, `two-members` 353, `late-zones` 343, `no-ledger` 333, `old-consent` 332, `replaced-member` 295, `one-model` 258, `full-disks` 213, `lost-part` 200, `torn-tiles` 191 |
| 1f71acb0 with the checker's changes, 8102 | `upgrade-0.4.0` 354, `checkpoints` 239, `short-epochs` 131 |
| 225fb258, 8101, timed | `partial-cuts` 368, `lost-zone` 323, `side-by-side` 308, `slow-nodes` 223, `standby` 213, `stall-two-steps` 118, `stall-one-step` 86 |

| Scenario, source and seed | Rows | What happened |
|---|---|---|
| `restored-drop`, 1f71acb0, 8102 | **M11, M2, P10** | A kit from before a drop was told to drop as many other patients. That ended its wait, and spoilt its rebuild even for the right drop. A `drop` that had to be repeated exited 3. After 5e4f0d1f, nothing broke with the seed 8104 on 225fb258, nor with 8105 after 93249aa6. |
| `stall-several`, 225fb258, 8101 | **L1, L20** | The quick hospital waited 10.2, 9.5 and 5.3 s, each time until a slow hospital's lease ended or the links healed. The gaps came every 130 steps. By our reading, a step that is due for a check needs more rooms than one slow pass leaves, so the server grants nothing. |
| `months`, 1f71acb0, 8101 | **M12** | [A server's memory rose](bugs/a-servers-memory-rises-as-it-warms-up.md) from 71 to 97 MiB. The other 86 rows held, with H1, over 4,913 steps and 98 faults in 1,955 s. |
| `restore`, 1f71acb0, 8101 | **L4,** by time | A snapshot took over 120 s at a load of 250, while its hospital kept settling. Nothing broke in a second play with the seed 8103 and two cores. |
| `launcher`, 1f71acb0, 8101 | **S11,** by time | The members kept giving up their etcds, and the run had not ended after 360 s. A second play with the same seed took 112 s, and broke nothing. |
| `own-limits`, 1f71acb0, 8101 | **H2** | The hospital kept its limit, but reached less than half of it. A second play with the same seed broke nothing. |

We take the last three for a lack of processor time, which the second plays support and do not prove. Linux shares the processors between sessions first, and we had started some scenarios in sessions of their own.
So seven others were left with half a core each in the very minutes in which `launcher` and `own-limits` broke. Give each scenario its two cores.

### What has changed in the checker

| Commit | Change |
|---|---|
| 5fd6624d | `upgrade-0.4.0` lacked that release's label, and so could never have ended. We ended its first play for that. |
| 46e64d2a | Three new scenarios, as no old one was sure to meet those changes. The blackouts of `flipped-bit` may come before a member's first checkpoint, an epoch of `scores` has over 20 steps, and `months` repeats exactly the same drop. The rows N9 and G1 to G10 are new. |
| 5d28c7fa | The forgery for M5 changed nothing if hospital-0 had dropped patients, so the play of 8104 reported it as missed. It now hides a line of `replay`, and is caught in both kinds of record. |
| 93249aa6 | A waiting hospital's steps are counted by their time, from its start. |

No scenario reaches a renewal of the ledger's cluster, two lost drops, or a restored kit whose patients' files are deleted. We did not show that `checkpoints` or `short-epochs` fails on a planted bug.

### Promises that are weaker than in 0.4.0

No row was dropped, and no limit was raised. R7 now also needs splitledger's norms for the same bits. A drop narrows BR4, C2 and R1, and a step that was saved wrongly narrows R1 and N2. Both cases are new in 0.5.
B12 and L12 are reworded for pieces, and ask as much as before. The test that 6fbf143a replaced is as strict as before.

## The check of release 0.5.0, with seed 9203

A model that wrote none of the code played all 57 scenarios on the frozen source, e7328ca2. With five second plays, they covered 209 of the list's 346 rows, through 813 faults and 79,580 saved steps.
**No play lost a saved step or gave a wrong weight, apart from the wrong steps that `months` plants and W1 allows. M12 broke by the product, W8 by the checker, and six rows by time.**

The processor was an AMD EPYC with AVX-512. The untimed scenarios had about 1.4 cores each, at loads of 130 to 320. For the first 11 minutes, a run of the test suite took a part of those cores too.
The timed ones had three or four cores of their own, but shared the disk. So no gap was timed on a quiet machine, and no duration here says how fast the product is.

Nothing broke in the first plays of 52 scenarios. The numbers are seconds: `partitions` 1,468, `refusals` 1,379, `guides` 1,145, `groups` 1,041, `upgrade-0.4.0` 1,005, `faults` 984, `restore` 830, `own-limits` 830, `torn` 689, `mistakes` 682, `long-link` 667, `queue` 608, `prune-to-fit` 606, `revoked-keys` 520, `cancels` 518, `no-consent` 498, `upgrade-0.3.0` 476, `newcomers` 475, `late-zones` 467, `upgrade-queue-0.4.0` 461, `new-servers` 429, `recover-jobs` 427, `shared` 426, `giving-way` 423, `old-queues` 421, `two-members` 398, `no-ledger` 396, `stale-job` 378, `short-epochs` 370, `old-consent` 347, `checkpoints` 343, `flipped-bit` 339, `lost-zone` 337, `prune-by-hand` 337, `upgrade-0.2.0` 336, `absences` 332, `launcher` 324, `old-queue` 319, `recover` 308, `side-by-side` 297, `one-model` 280, `upgrade-queue-0.3.0` 274, `torn-tiles` 255, `standby` 232, `slow-nodes` 214, `upgrade-queue-0.2.0` 196, `replaced-member` 163, `full-disks` 154, `lost-part` 142, `stall-two-steps` 118, `stall-several` 110, `stall-one-step` 87.

A second play of a scenario had the same seed. It is a diagnosis, and does not replace the first.

| Scenario | Rows | What happened | Second play |
|---|---|---|---|
| `months` | **M8,** by time | The faults struck three members in turn, and a killed one needed up to 41 s to start. So the ledger hardly committed for five minutes, and the play ended after 213 steps. | It broke the next two rows, and no other, in 1,117 s. |
| `months`, second play | **M12** | Two members' etcds [went from 38 and 39 MiB to 58 and 57](bugs/a-servers-memory-rises-as-it-warms-up.md#a-members-etcd). The one server that was weighed twice went from 69 to 79 MiB, which the row allows. | |
| `months`, second play | **W8,** by the checker | `replay` exited 1, but the record named no step of the faulty server. See below. | |
| `restored-drop` | **P2, P10,** by time | The checker ended a `drop` as hung after 200 s, which it calls an error. `drop` waits up to 600 s for a checkpoint, and prints nothing meanwhile. Two of the three servers were struck eight times in that wait, and needed 10 to 20 s for a start. The repeated command exited 0. | Nothing broke, in 780 s. |
| `scores` | **S11,** by time | `run` had saved 477 of 516 steps, and was still saving 2.5 a second. | Nothing broke, in 720 s. |
| `prune` | **L4,** by time | The job had saved 568 of 1,604 steps, and was still saving about two a second. | Nothing broke, in 607 s. |
| `partial-cuts` | **L18,** by time | A hospital went from 5.6 to 4.3 steps a second beside a slow server, where 4.5 are promised. In those seconds, a third of the machine's time had a process waiting for the disk. | Nothing broke, in 358 s. |

All but the last of the breaks by time came while the suite shared the cores. We put them down to a lack of processor time, and the last to the disk. The second plays support that, and do not prove it.

### What is wrong with the checker

Neither fault is mended, as no time was left to play a changed checker and to have another reader check it.

- **`Rig.call` keeps only the last 1,500 characters of a command's errors.** `replay` had printed 2,823, so the record lost the first lines, which named the wrong steps. We ran `replay` again on the kept disks.
  Its first line names a step of the faulty server, and with that output the judge passes W8. The same cut could hide a traceback's first line from P10, so the record should keep everything.
- **In `guides`, B3 missed the forgery of a link that carries twice as much.** The judge allows 20 kB a second for keepalives. In a play of 1,145 s that is 23 MB, and the hospital had sent 25 MB. So B3 proves little in so slow a play.

Since the last check, 131c9749 has added an exception to the last column of W1: a faulty server may save more than 100 steps where slow hospitals leave it no memory for a check. That narrows the row, and the judge still allows only 100.
