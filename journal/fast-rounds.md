# Fast rounds

**The problem.** One coordinator made each round, in 2.3 s for ResNet-50 on three servers and in 5.8 s on sixteen. The target is 85 steps a
second on sixteen servers with 10 Gbit/s. A checker in another zone repeated the optimiser's step, but on the coordinator's sum. So one
server that added wrongly still spoilt a version, and only a replay of the whole folder would have found that.

**The decision.** The coordinator and two checkers, in three zones, each add up and apply every round (3edd41cc). A trunk of up to 2 MiB has one
checker. Each of these *appliers* gets its subtotals from adders that no other applier uses. The round is proposed once one checker has the
same digests of the sum, the weights and the state. The design that lost, an owner for each slice, is in `benchmarks/round_designs.py`
(ce0fe415). **Owners are the quicker design.** The section on the choice says why they lost.

All times are from four virtual cores of an AMD EPYC (Zen 5, AVX-512). The other 28 were busy with other work, at a load of 20 to 60.

## The roofline

W is the size of the weights, 94 MB for ResNet-50. A round has at most 47 steps, so at 85 steps a second one must close every 0.55 s. In that
time a link carries 7.35 W each way. The steps themselves take 2.8 W of that at each of sixteen servers: 0.8 W for the cut, and 2.0 W for the
replicas of groups of three.

| For one round of ResNet-50 | The least | Measured |
|---|---|---|
| Muon's products, 172 GFLOP at 173 GFLOP/s | 0.99 s of a core | 1.13 s |
| the whole update on one core, with 13 more passes over W | | 1.42 s |
| its longest matrix, 2,048 × 1,024, which one thread computes | 0.25 s | 0.33 s |
| the version: weights and leads are read, and W is written | 0.01 s | 0.11 s in fresh pages, and now 0.015 s |
| BLAKE3 of the version, and of the state of 3 W | | 0.02 s and 0.05 s |
| one W over a link | 0.075 s | not measured |

So the arithmetic is at 70% of a core's peak, and takes 2.6 cores at each applier at the target. What binds is the longest matrix, because each
round needs the one before, and the busiest link. No design that divides by tensors shortens the first. ViT-B/16 has 1,101 GFLOP and takes 9.0 s
of a core, but its longest matrix takes only 0.26 s.

## The two designs

`python -m benchmarks.round_designs resnet50 --servers 3 --sums 4 --rounds 1`, and with `--servers 16 --sums 15`, on two cores. Each design ran three times in
turn. The servers are processes with plain TCP and real files, and there is no ledger. Both designs ended with the same version at every
server. Owners are checked too: a server in another zone makes each slice again, from subtotals of its own zone.

| For one round | 3 servers: appliers | owners | 16 servers: appliers | owners |
|---|---|---|---|---|
| processor s, busiest server | 1.69, 1.68, 1.68 | 1.22, 1.11, 1.09 | 2.55, 1.78, 1.86 | 1.07, 0.88, 0.85 |
| processor s, all servers | 4.9, 4.9, 4.9 | 3.6, 3.2, 3.0 | 10.4, 7.5, 7.8 | 10.1, 9.7, 8.0 |
| W over the busiest link, one way | 2.0 | 0.84 | 5.0 | 2.0 |
| W between all servers | 2.0 | 2.0 | 29.0 | 23.1 |
| W between zones | 2.0 | 2.0 | 10.0 | 10.6 |
| W written, busiest server and all | 1.0, 3.0 | 1.0, 3.0 | 1.0, 3.0 | 0.35, 3.0 |
| messages | 4 | 9 | 31 | 386 |
| wall s on the two cores | 2.6, 2.7, 2.5 | 1.9, 1.7, 1.6 | 5.4, 4.0, 4.0 | 5.2, 4.9, 4.1 |

**These rates are projected,** for sixteen servers with 10 Gbit/s, ten free cores at each applier, and rounds of 47 steps. None was measured.

| Steps a second of ResNet-50 | before | appliers | owners |
|---|---|---|---|
| W over the busiest link, with the steps' own and a share of the checkpoints | 11.1 | 8.1 | 4.9 |
| the rate that this link allows | 56 | 77 | 127 |
| seconds from one round to the next, with a share of the checkpoints | 0.66 | 0.56 | about 0.4 |
| the rate that this chain allows | 71 | 84 | about 115 |

**So the product was projected at 77 steps a second, where the target is 85.** [A simulation of the real code](#the-real-code-on-sixteen-simulated-servers) has since replaced that figure. The busiest link is the coordinator's, on the way out: 2.8 W for the sum's
replicas, 2 W for the version and 0.5 W for checkpoints. The figure assumes that the coordinator runs a full share of the steps. With
`training.round_steps = 32`, both bounds would pass 85. We have not measured what such rounds cost in accuracy.

## The choice

Owners would make the target, and appliers come to nine tenths of it. We kept appliers all the same.

- With owners, every round waits for all sixteen servers. Any loss moves two slices to servers that must compute up to 15 rounds again. With appliers, a round
  needs the coordinator and one of two checkers, and whoever takes over has the state.
- A user's optimiser may look across tensors, and cannot be sliced. The stand-in would pay for 386 messages several times a second. Both would need the
  appliers' path too, so owners would be a second mechanism and not a replacement.
- The log names the digests of a whole sum and a whole checkpoint. Slices would need new entries, and a second reader for `verify`, `replay` and repair.
- Three servers with a GPU each are three appliers, with no subtotal or version to send.
- On processors, 85 steps a second need some 340 cores for passes, so few fleets will meet this bound first.

## What the product gains and pays

The commit before (ca2e12bf, which has the first check) and the new code ran in turn, three times each. The nodes of a run shared the four cores, and filled them.

`python -m benchmarks.networks resnet50 --side 32 --batch 4 --hospitals 4 --measure cluster --seconds 15 --set disks.history_mib=5390 --set training.round_steps=12`
timed only three to five rounds a run, so the figures are rough. All three servers apply every round in both commits.

| ResNet-50 on three servers | before | after |
|---|---|---|
| steps a second | 2.7, 3.2, 4.0 | 4.2, 4.3, 3.7 |
| servers' processor s beside a pass | 0.97, 0.84, 0.67 | 0.62, 0.62, 0.69 |
| steps in a round | 13, 14, 14 | 23, 18, 21 |
| median s for a round | 4.8, 4.3, 3.5 | 5.8, 3.8, 5.0 |
| median staleness | 32, 34, 31 | 43, 37, 41 |
| elections without a fault, which we did not trace | 1, 1, 1 | 1, 0, 0 |

A round is no quicker there, as three servers now add up every gradient on the same four cores. Part of the gain in steps comes from the larger rounds, which cost staleness.

`python -m benchmarks.rounds --servers 16 --hospitals 8 --blocks 3 --steps 2400` has a trunk of the stand-in's size, and almost no passes.

| A trunk of 1.3 MB on 16 servers | before | after |
|---|---|---|
| steps a second | 38.1, 34.5, 34.6 | 33.2, 34.1, 34.8 |
| processor ms a step: replicas and rounds | 17.1, 19.4, 18.6 | 21.2, 20.4, 21.5 |
| processor ms a step: all the rest | 86.4, 95.2, 94.2 | 97.3, 93.9, 91.1 |
| median staleness | 45, 47, 46 | 46, 46, 45 |

**So a small trunk pays about 2 to 3 ms of processor time a step,** for reading and adding each gradient twice, and for caching all its replicas. That is 2% of this job. The median
speed fell by 1.4%, which is less than the runs differ.

Failures cost the same time as before in the simulator, with six servers in three zones and a small trunk. These are the ranges of the longest gap, over four seeds:

| Gap in s | before | after |
|---|---|---|
| the coordinator is killed | 0.5 to 0.7 | 0.5 to 0.6 |
| the coordinator is cut off | 1.5 to 2.1 | 1.5 to 2.1 |
| trunk-1, now the checker, is killed | 0.5 to 0.6 | 0.5 to 0.6 |
| trunk-1 is cut off | 2.3 to 2.7 | 2.1 to 2.5 |

| Change | What it gains by itself |
|---|---|
| Checkers make their own sums | The sums are checked. With three servers a round sends 2 W, where it sent 6 W. This is counted, not timed. |
| A large version spreads to two children, not four | The coordinator sends 2 W less, and the last of 13 servers has the version after 6 W of a link's time, not 7 W. Also counted. |
| The version's pages are had while the fork computes (25a177a4) | Making the version takes 0.013 to 0.017 s, against 0.108 to 0.122 s, in three rounds each. |
| A successor proposes the round that it has checked | No applier computes a round twice when the coordinator dies in mid-round. A simulated test counts that. |

## What was deleted, and what stays

The summers' turns, the running subtotals and the flag that cached only the summer's replica are gone. Without running subtotals, lone large steps are
added up only once their round is due, which we estimate at 0.05 s for each of ResNet-50. Teams stay, as they give each side a holder of every gradient. The order of the
additions stays too, so the log and stored jobs are as they were. The owners' threads stay, because 1.4 s on one core would allow 33 steps a second.

## What we got wrong

- **"Each applier asks another member of the team."** A server can be first in one shard and second in another. A stuck bit could then spoil both sums alike. So one
  server chooses all the sides of a round, and a server that has added up for the coordinator cannot be its checker.
- **A spare checker first took any adder that the coordinator did not have.** It shared a faulty one with the first checker, and the two outvoted a sound coordinator for good.
- **A coordinator that always added wrongly was never replaced.** It began again from the checkpoint after each difference, and that counted as progress.
- **A doubted checker never got to check its adders,** as the other checker closed the round first and the gradients were freed. The coordinator now waits for it once.
- **We took the largest matrices for the slowest.** The three of 512 × 4,608 take 0.11 s each. The cost grows with the cube of the shorter side.
- **Thin links.** With other messages in a round, two simulated scenes of thin links had gaps of 6.5 s and 5.3 s, where 5 s are allowed. No round was in either gap, and
  the commit before failed the first scene with five seeds of ten. Both scenes pass with two mends (e7760593). Other seeds still failed:
  see [the bug](bugs/servers-on-thin-links-came-and-went.md).

## The real code on sixteen simulated servers

`python -m tests.simulation.large_rounds` runs the servers' own code, with groups, checks and checkpoints, at ResNet-50's sizes. Links carry 10 Gbit/s, and disks 2 GB/s. Transfers
share them equally. Each figure covers 16 rounds, and so one checkpoint. **It is a projection:** no packet is lost, and rounds never wait for a core. Its times were
measured on the shared Zen 5, for one W: 0.017 s to hash, 0.008 s to add, 0.1 s for fresh pages, and 0.38 s for the longest matrix. The 0.04 s to read one is a guess.

**The table above was wrong in two ways.**

- It left out the sum. That takes longer than the optimiser's step, and longest at the *checkers*, whose links also take in their teams' replicas. With rounds of at most 47 steps
  the old code makes **41 steps a second, and not 77.**
- No job that could reach 85 has such rounds. For 16 servers of 64 cores, `operations/sizing.py` chooses rounds of 64 to 127 steps.

We made two changes (6405b6af). With seven or more servers, an applier takes in up to six subtotals together, and not two, which costs up to 4 W more of the memory budget. And it
gets the sum's pages while the adders work. These runs have passes of 0.65 s and `--in-flight 30`, so that neither passes nor hospitals bind. Where there are three figures, they are three seeds.

| rounds of 64 to 127 steps | steps a second | s for a sum | s from there to the log | median staleness |
|---|---|---|---|---|
| before | 93.7, 90.5, 92.6 | 0.97, 1.04, 0.96 | 0.62, 0.67, 0.63 | 422, 417, 417 |
| pages early | 92.8 | 0.90 | 0.64 | 416 |
| subtotals together | 94.2 | 0.74 | 0.59 | 412 |
| **both** | **95.3, 96.9, 93.1** | 0.65, 0.66, 0.65 | 0.60, 0.61, 0.57 | 403, 409, 401 |
| both, with the 15 in flight that are chosen | 86.4 | 0.61 | 0.58 | 369 |

**So storage and rounds are projected to carry 95 steps a second, and the old code already passed 85.** The changes take a third off the sum, but add only 3% to the steps. With
`--round-steps 24 --pass-s 0.3` they add a fifth, from 41 to 49.

**What binds is the bound on staleness,** which is 384 steps. On average 170 saved steps waited for a round, 125 voted ones for their groups, and 91 were running. The busiest link, into a
checker, was 72% full.

With passes of 1.3 s, which is what 8 threads give, the passes allow 98 steps a second, and the run made 73. But it covers only the job's first 2%, in which the small hospitals were twice as far as the
large ones and were being held back. So it does not say what a whole epoch makes.

| Tried, and not kept | Result |
|---|---|
| A sum begins as soon as it has the fewest steps, also while the round before is applied | 87 steps a second against 94. Smaller rounds filled the checkers' links to 83%. |
| Threads for Muon's products with a side of 1,024 or more | The same bits, but the longest matrix took 0.8 to 1.1 s with three threads, against 0.38 s with one. The host was withholding these cores, and each product's threads wait for each other. Quiet cores were not tried. |

Our first runs had stalls of 6 s, which we took for checkpoints. The simulator's trunk spoils one state in thirty on purpose. A checkpoint adds about 1 s.

## Real networks at 224 pixels, on three cores

`python -m benchmarks.networks` ran once for each network, with three servers and batches of 32, on three cores of the shared Zen 5. It timed only two rounds, which we had made small.
The passes alone were timed minutes later, when the host was slower, which flatters the shares. Every step went alone, as steps were seconds apart.

| | ResNet-50, `round_steps = 12` | ViT-B/16, `round_steps = 3` |
|---|---|---|
| studies a second: in rounds, and the passes alone | 10.7, 15.0 | 1.81, 3.32 |
| **share** | **71%** | **55%** |
| cores: passes, rounds, servers' other work | 1.90, 0.11, 0.43 | 1.44, 0.58, 0.43 |
| cores: hospitals, ledger, launcher | 0.14, 0.28, 0.10 | 0.05, 0.31, 0.10 |
| CPU s a pass: in the job, and alone | 5.7, 6.4 | 25.4, 28.9 |
| share projected for 32 cores and rounds of 24 steps | 78% | 76% |

About half a core is upkeep that does not grow with the steps. The projection takes that as fixed, spreads the rounds' work over 24 steps, and assumes no idle core. **So the 85% is
not shown.** The largest loss is the servers' other work, at about 0.9 s a step for ResNet-50 and 5.5 s for the ViT. That is mostly the three copies of a lone gradient, which
[groups](shared-sums.md) share once steps are frequent. The projection has no groups, and only a run on 32 cores can say what they gain.

## On 32 cores, the default jobs did not fit the disk

We tried to measure the share on 32 cores of a virtual Zen 3 with 128 GiB of memory and 77.6 GiB of free disk, with f50fe706. **No job started in this first attempt.**
`python -m benchmarks.networks NETWORK --measure cluster` makes a job of 4,800 steps, with 8 hospitals, 3 servers and mirrors. `run` refused both networks' jobs, as all three servers keep their history on that one disk.

| by the message of `run` | ResNet-50 | ViT-B/16 |
|---|---|---|
| disk that the default job may need | 79.7 GiB | 266.3 GiB |
| the `disks.history_mib` that it suggests | 5390 | 13327 |
| disk needed with that setting | 29.7 GiB | 67.2 GiB |

**So the ViT's default job does not run on a disk of 70 GiB, which was a target.** By that estimate it fits once the history is pruned. We tried it again with the 13306 of [earlier runs](slow-disks.md), which is now refused as too low.
The [second attempt](#on-32-cores-with-the-history-pruned) used the values above.

Only the passes alone were timed, with `--measure passes`. The host was busy during most of these runs.

| the passes alone | studies a second | CPU s a pass |
|---|---|---|
| ResNet-50, with one thread a pass | 54.8, 41.3, 59.1 | 18.6, 22.0, 17.4 |
| ViT-B/16, with two | 9.3, 8.5 | 94, 103 |

Only ResNet-50's last run had a quiet host. On a quiet one, the job would therefore need about 50 studies a second for 85%.

## On 32 cores, with the history pruned

Each of these commands ran once, with 7ffa9032, on 32 cores of a virtual Zen 3 with 128 GiB of memory and 78 GiB of free disk. The host was quiet. Neither job was verified or replayed.

```sh
python -m benchmarks.networks resnet50 --set disks.history_mib=5390 --seconds 180 --measure cluster passes
python -m benchmarks.networks vit-b16 --set disks.history_mib=13327 --warm-rounds 1 --seconds 180 --measure cluster
python -m benchmarks.networks vit-b16 --set disks.history_mib=13327 --seconds 50 --measure passes
```

**Both jobs ran, but we have no share for either, as our own time limits ended both runs of the passes alone.** We had allowed 540 s for the first command, and 107 s were left for the third.
ResNet-50's job had been timed by then. But we kept only the end of each output, and the interrupt's traceback filled it, so **ResNet-50's figures are lost**.
Another attempt should keep the whole output, time the passes with a command of their own, and allow about half an hour.

The ViT's job had 8 hospitals and 3 servers. It got 4 threads a pass, 11 in flight and rounds of 24 steps. We timed only two rounds, which took 201 s and followed one round of warming up.

| ViT-B/16 | |
|---|---|
| studies a second, in rounds | 7.59 |
| cores: passes, rounds, servers' other work | 24.99, 0.93, 1.87 |
| cores: hospitals, ledger, launcher, idle | 0.51, 0.86, 0.21, 2.48 |
| CPU s a pass | 105 |
| steps a stored sum | 1.0 |
| memory of all processes, and disk used at the end | 83.8 GiB, 15.2 GiB |

**The 85% is not shown.** The passes had 78% of the cores, so the job could reach 85% only if a pass cost less in it than alone. Every step still went alone, so groups gained nothing.
The rate is that of [the earlier job with two servers](busy-cores.md#vit-b16), which made 7.61. It is 64% of the 11.81 that the passes alone made then, with older code and in another virtual machine.
It would be 82% and 89% of the 9.3 and 8.5 above, but a busy host had slowed those runs.

## What is left

- Subtotals could flow through the adders in a chain, chunk by chunk. An applier would then take in 1 W and not 6, with the same bits. Rounds of 47 steps cannot reach 85 a second without it.
- Each applier could store its own sum and checkpoint, which would take 3.3 W off the coordinator's link. The history would then lie on three disks of sixteen, and
  repair would have to know that.
- Nothing has run on separate machines or limited links, the stand-in has not been timed on 32 cores, and a failover has been timed only in the simulator.
