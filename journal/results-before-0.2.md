# Results on the way to 0.2

This was the page of results while release 0.2 was being built. [The measurements](../docs/reference/measurements.md) have the present figures.

Every figure here is of 6454b8b, which has the code of release 0.1, unless it names another commit. Every speed is
with mutual TLS, every fsync, the full 16 MiB each way, and the stand-in network unless it says otherwise.
[The targets that were missed](#missed-targets) are at the end. [Sizing](../docs/how-to/machines.md#size-the-machines) turns the figures into advice,
and [the journal](earlier-results.md) has those of earlier commits.

## The main job on separate machines

Each run had 60 virtual machines, [set up with kits](../docs/how-to/machines.md): 16 trunk servers with 4 cores, 4 ledger members with 2, and 40 hospitals
with 2 cores, or 4 for the largest. Each hospital had a link of 1 Gbit/s each way, with 20 ms added to its round trip. The traffic went through tunnels that
used the machines' own cores, in packets of 60 kB. The hosts took up to a quarter of some machines' processor time for other work, so speeds drift by 5%
within minutes. We used two sets of machines, A and B, and gave the largest hospital the machine with the quickest link in each.

<!-- not run: it needs the machines, and the files that they leave -->
```sh
splitledger provision alliance.toml --dir calm --trial      # its job is one of the examples below
splitledger start KIT                                       # on each machine, with tcmalloc preloaded
splitledger verify KIT                                      # by the operator, and at each hospital
splitledger log calm --json > calm/log.jsonl
python -m benchmarks.machines calm                          # once the hospitals' kits are copied back
python benchmarks/moving.py HOST HOST HOST HOST             # only the bytes, with the same at each server
```

**Whole epochs.** Each ran once and saved all 100,000 steps, and `verify` was clean for the operator and for all 40 hospitals.
[`five-large.toml`](../examples/five-large.toml) is the main job with five dominant sites. [The fast epoch](../examples/fast.toml) is not the main job: it has
[a sparse cut](../docs/how-to/networks.md#send-less-data) and 8 steps in flight. Pooled training scores an AUROC of 0.906.

| | [`alliance.toml`](../examples/alliance.toml) | the same on 8 servers | `five-large.toml` | the same with 30 faults | the fast epoch |
|---|---|---|---|---|---|
| code, machines | 839894f, B | 839894f, B | 52ac581, A | 52ac581 and a draft of bf5ecc4, A | 839894f, B |
| from the first submission to the final snapshot | **14 min 34 s** | **18 min 48 s** | **15 min 2 s** | **15 min 44 s** | **6 min 33 s** |
| compared with | only moving the bytes: 13 min 41 s and 14 min 6 s | 16 servers | only moving the bytes: 13 min 47 s and 13 min 41 s | no faults | |
| longer by | 6.5%, 3.4% | 29% | 9.1%, 9.9% | 4.6% | |
| target | 10% | 5%: **missed** | 10% | 5% | 9 min |
| steps a second at the largest hospital | 6.44 | 4.99 | 6.24 | 5.97 | 14.4 |
| refused steps | 0 | 0 | 0 | 247 | 0 |
| the longest gap at a healthy hospital | 2.2 s | 2.7 s | 1.7 s | 3.2 s (target 4 s) | 2.3 s |
| staleness: median, most | 59, 182 | 64, 152 | 62, 184 | 61, 254 | 112, 419 |
| AUROC: mean, worst site | 0.906, 0.886 | 0.906, 0.882 | 0.906, 0.883 | 0.906, 0.881 | 0.904, 0.881 |

The time for only moving the bytes is the largest hospital's 5,625 steps, at the rate that `benchmarks/moving.py` made on its link for 20 s, before the run and after it.

**The faults** came about every 30 s and lasted 10 s each. In each, a machine lost power, was paused or was cut off. They struck 14 servers, 10 ledger
members and 6 hospitals. One was a power loss at the largest hospital itself, which cost 14 of the 42 s that the run lost.

**Short runs** of 839894f, without their first 15 s. The largest hospital's rate sets the epoch.

| job | servers | machines | seconds | steps a second at the largest hospital |
|---|---|---|---|---|
| `alliance.toml` | 16 | B | 51, 51 | 6.19, 6.41 |
| `five-large.toml` | 16 | A, B | 139, 69 | 5.94, 6.11 |
| `alliance.toml`, with a node struck every 30 s | 16 | B | 147, 145 | 5.91, 6.06 |
| the fast epoch | 16 | B | 51, 52 | 12.6, 12.1 |
| `alliance.toml` | 12 | B | 129, 68 | 5.93, 5.37 |
| `alliance.toml` | 10 | B | 69 | 5.22 |
| `alliance.toml` (52ac581) | 8 | B | 68 | 4.83 |
| `five-large.toml` | 12 | A | 56, 35 | 5.44, 5.56 |
| `five-large.toml` | 10 | A | 283 | 4.94 |
| `five-large.toml` (52ac581) | 8 | A | 44 | 5.54 |

- The targets hold narrowly, and not in every run. At its rate on A, the short `five-large.toml` would take 15% longer than only moving the bytes did 35 minutes earlier.
  A's runs on 10 and 12 servers were slow too. Its hosts had probably become busier, as one server then lost a quarter of its processor time.
- The short runs with faults were 6% and 4% slower than the mean of the two calm ones. The first began with a paused coordinator, and in the second two nodes started 25 s late. Their longest gaps at a healthy hospital were 3.2 s and 3.3 s.
- The fast epoch is slowest at its start, when the fewest activations are zero.
- Neither 8, 10 nor 12 servers came within 5% of 16. Eight were 50 to 70% busy on A, and every stage of a step took longer there. [Four remedies](flow-control.md#fewer-servers) did not help.

**Smaller links at the smaller sites.** With 600 Mbit/s at 34 sites of `five-large.toml`, the largest hospital made 5.84 steps a second for 44 s.
[Before 839894f](flow-control.md#the-largest-site-has-the-best-link) it made 4.65.

## Thin links and slow paths

One hospital trained with one trunk server, with default settings, over a link with 20 ms added. Each run took 25 minutes,
with 839894f and the change of 0cee0fe. The link's share in use counts the activations alone.

| link | `float32`: steps a second | link in use | refused | `sparse`: steps a second in the first 5 minutes, and in all 25 | link in use | refused |
|---|---|---|---|---|---|---|
| 100 Mbit/s | 0.66 | 89% | 0 of 1,023 | 1.45, 3.00 | 91% | 0 of 4,648 |
| 30 Mbit/s | 0.207, 0.207, 0.206 | 92 to 93% | 0 of 962 | 0.42, 0.54 | 92% | 0 of 837 |
| 6 Mbit/s | 0.042 in four runs | 93 to 94% | 0 of 260 | 0.084, 0.090 | 94% | 0 of 139 |

So `sparse` is at least twice as fast (target 1.8). It gains more on the faster links because they got further, and the stand-in's activations grow sparser as it learns.
The same eleven runs were made twice with [drafts of that code](flow-control.md#downloads-take-turns). Those refused 3 of 2,258 whole payloads, and in one `sparse` was 1.83 times as fast.

**A slow path.** One hospital made 6.5 to 6.9 steps a second with four servers, over 1 Gbit/s, on the same code. Seven times, a server that it was using was limited to 500 Mbit/s.
The hospital left that server after 1.9 to 6.6 s. From the 10th to the 15th second it made 96 to 103% of its earlier rate (target 90%), and from the 5th to the 10th 61 to 103%.

## Compared with other frameworks

One hospital with 180,000 studies trained on a machine with 4 cores, against one server machine with 4 cores, over a link with 20 ms added.
[The frameworks](../benchmarks/README.md#compare-frameworks-on-separate-machines) carried whole payloads and stored nothing. We tried [many settings](benchmarks.md#on-a-long-link) for them.
The table gives each one's three best runs at 1 Gbit/s, of 18 s each, and all three of its runs at 100 Mbit/s, of 133 s each.

| steps a second | 1 Gbit/s | 100 Mbit/s |
|---|---|---|
| the link's limit for whole payloads | 7.45 | 0.745 |
| NVIDIA FLARE's cell network | 7.16, 7.05, 6.89 | 0.72, 0.59, 0.57 |
| Flower, without TLS | 7.16, 7.05, 6.77 | 0.72, 0.71, 0.65 |
| torch RPC, without TLS | 7.05, 6.89, 6.39 | 0.72, 0.71, 0.58 |
| splitledger, with whole payloads and 4 in flight, from the section above | 6.5 to 6.9 | 0.66 |
| **splitledger, with a sparse cut and 8 in flight** | **22.1, 20.5, 21.1** | **1.65, 1.53, 1.56** |
| … divided by the best framework (target 1.8) | 2.9 to 3.1 | 2.1 to 2.3 |

Our sparse runs at 1 Gbit/s are the site's whole epoch (52ac581 with bf5ecc4). In their first 30 s they made 13.0 to 16.4 steps a second, or 1.8 to 2.3 times the best framework.
At 100 Mbit/s they are the first three minutes. **All of the gain comes from leaving out the zeros,** which a user could also program on any of the three.
With whole payloads the tuned frameworks are 4 to 10% faster than we are. At 1 Gbit/s they needed two to four processes and 12 to 24 steps in flight for that. With one process
and 4 steps in flight, FLARE made 5.7 steps a second, torch RPC 4.8 and Flower 4.2.

**Not measured on separate machines:** 9, 11 or 13 to 15 servers; a replay of these runs; packets of 1,500 bytes; CUBIC, which most Linux systems use in place of BBR;
links that lose packets at random, carry other traffic or are slower in one direction.

## Many jobs on one enrolment

Commit 7960272 ran [four jobs](../docs/how-to/jobs.md) on 8 virtual machines, once. Four machines with 4 cores each had a trunk server and a ledger member. Three
hospitals had 2 cores each, and links of 1 Gbit/s with 20 ms added. The last machine was the operator's. Every node ran `splitledger serve`.

| job | network | sites | what happened | saved steps | seconds from the last approval to the first saved step (target 15) |
|---|---|---|---|---|---|
| `first` | the stand-in | 3 | Every machine lost power after this job had finished. | 1,350 | |
| `second` | [`small.py`](../examples/networks/small.py) | 2, as one declined | Every machine lost power after about 300 steps. | 4,200 | **about 24** |
| `third` | the stand-in | 3 | It started from the best epoch of `first`, which was its last. | 450 | 5.7 |
| `fourth` | `small.py` | 3 | | 450 | 8.5 |

After the last job, `verify` and `replay` passed for the first three, at the operator and at every site that took part. `fourth` was only timed.

The slow start of `second` came from how we had set the machines up: they had no compiled bytecode for PyTorch, so importing it took 15 s.
We compiled that before `third`, as `pip install` normally does. A server imports PyTorch anew for each job, so a larger network starts later than these.

## The main job on one machine

```sh
splitledger run examples/alliance.toml --dir runs/alliance
splitledger verify runs/alliance
splitledger replay runs/alliance
```

At 2d613a6 the whole epoch ran once on 32 cores that had other work, so its 12 min 48 s is no measure of speed. It saved
100,000 steps and refused none, with a median staleness of 68, and `verify` was clean. The AUROC was 0.905, and 0.883 at the
worst site. From the first minute to the last, the servers' mean RSS went from 481 to 526 MiB and the hospitals' from 432 to
450. The worst reached 611 and 485 in the sixth minute, and stayed there. The servers' disks took 16.5 GiB.

**The other figures here are release 0.1's.** All 59 nodes ran on 30 cores
of one virtual machine (AMD EPYC, 128 GiB), over loopback. This is one run, on another machine than the next section's,
so its speed cannot be set against those.

| | |
|---|---|
| saved, refused | 100,000, 4 |
| bytes each way, counted at the sockets | 1,677,721,600,000, or 16 MiB a step |
| from the first submission to the final snapshot | **11 min 53 s**, or 140 steps a second |
| from submission to outcome: median, 99th percentile | 0.7 s, 5.2 s |
| the longest gap at a healthy hospital | **12.3 s** at the start; under 4 s after the first 45 |
| staleness: median, most | 93, 256 |
| AUROC: mean, worst site, smallest site | **0.903**, 0.882, 0.916 |
| `verify` | clean |
| `replay` | identical at all 56 parties, in 4 min 12 s |
| held by the worst server, of 512 MiB | 294 MiB |
| peak RSS: a server, a hospital | 673, 727 MiB |
| disk: all servers, all members, all hospitals | 12.7 GiB, 371 MiB, 33 MiB |

![Loss and AUROC of the main job](images/curves.png)

**The start is slow on this machine.** The four refusals and the long gap fell in the first 15 s, while the nodes'
heaps grew. Its host takes idle memory back, and is [slow to give it again](earlier-results.md). On the
machine of the next section, which keeps its memory, no step was refused.

## Against 0090297

Since 0090297 three native modules have gone, the ledger has a fourth member, and each pass has a process of its own. On one machine those
changes cost a fifth of the speed. The two commits ran in turn, three times each, with 40 hospitals and 16 servers on 32 quiet cores (AMD EPYC, OpenSSL 3.0).

<!-- not run: tests/test_benchmarks.py runs a small one -->
```sh
python -m benchmarks splitledger --steps 3000 --repeats 1   # in a checkout of each commit
```

| | 0090297 | e7895df | ratio of the medians |
|---|---|---|---|
| saved steps a second over the whole job | 103, 133, 130 | 93, 103, 104 | 0.79 |
| CPU ms a step | 219, 196, 200 | 271, 262, 256 | 1.31 |
| of which arithmetic, moving the bytes and the ledger (medians) | 78, 68, 16 | 103, 88, 24 | |
| the worst server's peak RSS in MiB, with its processes for passes | 590, 549, 585 | 801, 840, 846 | 1.44 |

[The journal](lost-speed.md) separates the causes. One was a slow copy on AMD's Zen 3, which 8b45c98 mends. We then ran both in turn again, on a Zen 3
whose host kept taking processor time away.

| | 0090297 | with the change of 8b45c98 |
|---|---|---|
| saved steps a second over the whole job | 75, 43, 87 | 69, 81, 72 |
| CPU ms a step | 283, 328, 226 | 357, 266, 277 |
| of which the threads that move payloads | 79, 90, 68 | 85, 71, 74 |

The ratio of the medians is 0.95, but the host's load decided that, above all in the second pair. The other two pairs gave 0.92 and 0.82, with about 1.25 times
the processor time. **We put the speed at 0.80 to 0.85 of 0090297's, so the target of 0.9 is still missed.**

## One machine, side by side

```sh
make bench BENCH="splitledger:0.1 splitledger bare unsplit torch-rpc flare --steps 7000 --seconds 12 --plot references.png"
```

These figures are of aed3ac0, with release 0.1 (d777db3) run from a checkout of its own. There were 40 uneven hospitals
and 16 servers, on a virtual machine with 32 cores (AMD EPYC) that ran nothing else. The contestants ran in turn,
three times over. Each ratio is taken within a turn, and given as a median and a range.
[The method](../benchmarks/README.md) says what each contestant is.

- A "whole job" here is 7,000 steps in the main job's proportions, and not its 100,000.
- `unsplit` is plain PyTorch, without [our quicker filter gradients and matrix products](arithmetic.md).
  `bare` and the frameworks have both. So the ratio to `unsplit` flatters us.
- The machine's host has other tenants. The speed of 0.1 moved by 19% between turns, and ours by 3%.

![The steady speed of each contestant](images/references.png)

| | steady steps/s, each turn | CPU ms a step | ours ÷ it, steady | ours ÷ it, whole job | target |
|---|---|---|---|---|---|
| **splitledger** | **142, 143, 140** | 198 | | | |
| release 0.1 | 116, 119, 131 | 244 | 1.20 (1.06–1.23) | **1.16** (1.06–1.23) | 1.4: **missed** |
| `bare`: no transactions | 195, 195, 188 | 156 | 0.73 (0.73–0.74) | 0.69 (0.69–0.73) | 0.85: **missed** |
| `unsplit` | 319, 349, 353 | 93 | 0.41 (0.40–0.44) | 0.39 (0.39–0.42) | 0.50: **missed** |
| `torch-rpc` | 215, 249, 240 | 128 | 0.58 (0.57–0.66) | 0.57 (0.54–0.62) | 0.9: **missed** |
| `flare` | 114, 124, 117 | 264 | 1.19 (1.16–1.25) | 1.18 (1.09–1.18) | 1.4: **missed** |

| CPU ms a step, medians | arithmetic | moving | replication | rounds | ledger | other |
|---|---|---|---|---|---|---|
| **splitledger** | 77 | 67 | 16 | 4 | 16 | 18 |
| release 0.1 | 100 | 84 | 23 | 5 | 16 | 16 |
| `bare` | 73 | 72 | | 2 | | 9 |

**Every target for speed is missed,** because a step still costs too much processor time.

- **Release 0.1:** 1.4 times its speed needs a step of about 170 ms. Arithmetic, moving and replication became cheaper.
  The ledger and the rest of the event loops did not: every server still reads every step of the log.
- **`bare`:** transactions add 42 ms to its 156, and we keep 28 cores busy where it keeps 30.
- **`unsplit`:** half its speed needs a step of about 160 ms, and arithmetic and moving alone take 144.
- **torch RPC** encrypts nothing, stores nothing and shares no trunk. Nine tenths of its speed is more than `bare` makes.
- **FLARE** stores nothing either, and it has our quicker arithmetic, so that gained us nothing on it.

Flower and FLARE with a job's wrapping were not measured again. Release 0.1 made 2.22 (2.12–2.25) times the steady speed
of `flower`, and 2.81 (2.81–2.91) times that of `flare:shareable`.

### Against release 0.1

From the same three turns. No step was refused, and `verify` was clean.

| | aed3ac0 | 0.1 | target |
|---|---|---|---|
| steps a second over the whole job | 134, 135, 138 | 109, 116, 130 | |
| staleness: median | 70, 70, 68 | 88, 89, 90 | 64: **missed** |
| staleness: most | 116, 122, 118 | 204, 205, 192 | |
| from submission to outcome, 99th percentile | 4.4, 4.4, 4.4 s | 7.2, 6.0, 5.5 s | |
| the longest gap at a hospital | 1.7, 1.9, 1.5 s | 4.3, 3.5, 4.3 s | |
| the worst hospital's peak RSS | 475, 467, 459 MiB | 716, 716, 714 MiB | `first-working`'s 468: level |
| the worst server's peak RSS | 574, 586, 523 MiB | 614, 665, 614 MiB | `first-working`'s 482 to 511: **missed** |

A step is made stale by those that [run beside it](scheduler.md), about one for each core, and by those that
are saved while it waits for the ledger and for its round. One or two servers take 100 MiB more than the others in a job's
first seconds, and [we have not found why](memory.md#a-heap-for-large-blocks). The figures of `first-working`
are from earlier runs.

## Growth

[`examples/growth/400-on-64.toml`](../examples/growth) has 400 hospitals and 64 servers. It was started and measured as
[above](#the-main-job-on-separate-machines), once, with no limit on the hospitals' links. Each server had a machine
of 4 cores, and the hospitals shared 80 machines with 160 cores. In the run of 0.1, two servers shared such a machine.

| | 0.1 | 96c5a8e | target |
|---|---|---|---|
| steady steps a second | 433 | **486** | 400 |
| the whole job, for each server | 5.6 | 7.2 | |
| staleness: median | 722 | **293** | 300 |
| staleness: most | 2,227 | 879 | |
| the bound, beyond which a step counts for less | 768 | 384 | |
| mean AUROC | 0.822 | **0.887** | 0.88 |

The job took 3 min 36 s, no step was refused, and the operator's `verify` was clean. The worst site scored 0.816. While
credits are this scarce, the smallest sites go up to 5 s between saved steps.

**The speed and the staleness are met together only with a machine for each server.** With two to a machine, shorter runs
of slightly earlier commits made 379 steps a second at a staleness of 276, or 396 at 317.
[The journal](coordinator.md#from-the-forward-pass-to-the-version) says where the time goes.

With 0.1, three runs of `100-on-16.toml` made 106 to 114 steps a second, at a staleness of 119 to 140 and an AUROC of
0.821 to 0.829. They were not repeated.

## A trunk of 28 MB

`examples/growth/densenet-on-16.toml` on 16 servers, two to a machine of 4 cores, with `threads = 2`, one run each. The second column is the
same trunk on pictures of 32 pixels, which makes its weights dearer beside its arithmetic. Processor time is
from `/proc`, by thread, and leaves out the event loop.

| | DenseNet-121 | with `side = 32` |
|---|---|---|
| steady steps a second | 6.6 | 23.6 |
| the servers' processors were busy | 93% | 85% |
| processor ms a step: passes | 3,340 | 450 |
| … moving and storing | 170 | 165 |
| … rounds | 38 | 26 |
| the busiest server's processor time against the median's | 1.12 | 1.14 |
| steps a round, of at least 32 | 32 | 52 |
| median staleness | 59 | 175 |

Moving, storing and rounds are 6% of DenseNet's step, and all servers are about equally busy: the passes are the
limit. With cheap passes the rounds begin to grow, so about 25 steps a second is as far as one
aggregator takes a trunk of this size on such machines.

## Real networks against PyTorch's DDP

[`benchmarks.networks`](../benchmarks/README.md#measure-real-networks) ran on one virtual machine with 32 cores of an AMD Zen 3, with 8 hospitals and all other nodes on those cores.
That processor has no AVX-512, so its native kernels are the same width as the portable ones. DDP had 32 ranks with PyTorch's own kernels. The cluster was timed over 128 steps.
The table gives studies a second in each of three turns. The machine's host took processor time away in all of them. In the first turn, the three runs of
DenseNet-121 on the cluster did not finish within the 170 s that we allowed with their start, so we measured DenseNet-121 again for the second table.

| studies a second on Zen 3 | DenseNet-121 | a small ViT |
|---|---|---|
| plain PyTorch DDP | 105, 150, 135 | 168, 247, 242 |
| one server, native | unfinished, 150, 134 | 150, 266, 240 |
| … as a share of the DDP run before it (the target is 0.75) | 1.00, 0.99 | 0.89, 1.08, 0.99 |
| one server, portable | unfinished, 167, 158 | 121, 209, 200 |
| eight servers with 4 threads each, native | unfinished, 110, 128 | |
| one server as a share of eight (the target is 0.8) | 1.36, 1.05 | |

Two earlier runs, timed over 96 steps, gave 0.87 and 1.19 of DDP for DenseNet-121, and 0.97 and 1.17 for one server against eight. One run with `threads_a_pass = 4`
made 121 studies a second then. Its median staleness was 31 steps, against 56 and 58 with one thread.

**In three more turns, on commit 0dd6810, DenseNet-121 met both targets every time.** They ran on a fresh virtual machine of the same kind, and the cluster was timed over 96 steps (`--waves 4`).
Each turn ran DDP, then one server, then eight. Every run finished, and no step was refused. A run on the cluster took 116 to 155 s with its start.

| DenseNet-121 on Zen 3, with 0dd6810 | turn 1 | turn 2 | turn 3 | median | target |
|---|---|---|---|---|---|
| plain PyTorch DDP, in studies a second | 138 | 140 | 152 | 140 | |
| one server with 32 cores, native, in studies a second | 127 | 145 | 173 | 145 | |
| eight servers with 4 threads each, native, in studies a second | 108 | 137 | 145 | 137 | |
| one server as a share of DDP | 0.92 | 1.04 | 1.14 | **1.04** | 0.75 |
| one server as a share of eight | 1.18 | 1.06 | 1.19 | **1.18** | 0.8 |

The medians of the shares are over the turns. By the medians of the speeds, one server made 1.06 of what eight did. The host took 251 s of processor time away in the first turn, 32 s in the second and 10 s in the third,
and every kind of run grew faster from turn to turn. The ranges overlap, so these runs do not show that one server is faster than DDP, or than eight. The median staleness was 50 to 62 steps with one server, and 53 to 54 with eight.

**Native kernels and bfloat16 gain only on a processor that has the instructions.** The next table is from 8 cores of an AMD Zen 5, which has AVX-512 and bfloat16.
That machine was overloaded with other work, at a load average of 31 to 113 on its 32 cores. Its speeds in studies a second therefore say little, and the processor time
is the figure to compare. Each cell gives every run.

| on Zen 5 | DenseNet-121: CPU ms a study | studies a second | a small ViT: CPU ms a study | studies a second |
|---|---|---|---|---|
| plain PyTorch DDP | 56, 64, 62 | 95, 111, 50 | 55, 55, 58 | 68, 47, 49 |
| one server, portable | 91, 90, 106 | 64, 45, 74 | 75, 71, 80 | 65, 110, 54 |
| one server, native | 72, 78, 70 | 42, 25, 44 | 44, 40, 48 | 154, 152, 42 |
| plain PyTorch DDP in bfloat16 | 33, 32, 35 | 83, 84, 81 | 28, 27, 30 | 187, 169, 94 |
| one server, bfloat16 | 48, 46, 56 | 49, 103, 53 | 32, 32, 39 | 145, 235, 76 |

By the medians of processor time, native kernels reach 0.86 of DDP with DenseNet-121, and 1.25 with the ViT. In bfloat16 they reach 0.69 and 0.88 of DDP in bfloat16.
By studies a second, DenseNet-121 with native kernels reached only 0.44 of DDP on this machine, and one of its runs refused 3 steps. We have not had an idle machine with
AVX-512 to show how much of that was the load. For both networks, the third run with native kernels and the third in bfloat16 were replayed. All four were identical at every party.
On a processor without the instructions, neither network finished 96 steps in bfloat16 within 220 s, so [you are warned](../docs/explanation/learning.md#faster-kernels-for-the-trunk).

Giving each pass a process of its own also changed the stand-in's figures. These are medians and ranges of three alternating runs of
`python -m benchmarks splitledger --hospitals 20 --servers 8 --steps 2000`, on 32 cores:

| | passes in threads | a process for each pass |
|---|---|---|
| steady steps a second | 55.2 (54.9 to 55.2) | 72.9 (70.1 to 76.7) |
| processor ms a step | 324 (322 to 326) | 346 (337 to 352) |
| the worst server's peak RSS in MiB, with all its processes | 584 (574 to 586) | 817 (813 to 974) |

## Lost disks

Start each benchmark with `python -m`. [The journal](disks.md) has the details.

| | every run | target |
|---|---|---|
| `benchmarks.rebuild`: the share of 1 Gbit/s at which a hospital without a mirror rebuilds, on an idle machine | 80%, 88%, 88% | 80% |
| the same at 300 Mbit/s | 93%, 95%, 94% | 80% |
| the same at 100 Mbit/s, on a busy machine | 98%, 100%, 96% | 80% |
| `benchmarks.mirror`: seconds until a hospital with a mirror trains again, after 5,000 steps | 9.0, 5.6, 6.3 | 30 |
| `benchmarks.disks`: the most history at a server, over 2,000 steps of DenseNet-121 with a lost disk of each role | 1,529 MiB in the worst of three runs | 2,048 MiB, as the job set |

A rebuild was timed over 64 steps, through the relay of `[[pace]]` with a round trip of 20 ms, and not over a real link. On a machine with far more
work than cores it reached only 70% of 1 Gbit/s.

## Real networks against pooled training

PneumoniaMNIST's 4,708 training X-rays were dealt to 8 hospitals, with 160 to 1,156 each, and trained for 10 epochs with default settings on a real
cluster of 3 trunk servers. The same network was also trained on all the X-rays in plain PyTorch with AdamW. AdamW's learning rate and our defaults were chosen on
the validation split. The table gives the AUROC on the 624 test X-rays. For the hospitals it is the mean over the sites.

<!-- not run: each takes up to an hour of one core, and needs the data set -->
```sh
python -m benchmarks.accuracy pneumoniamnist.npz resnet --seed 1                   # or vit
python -m benchmarks.accuracy pneumoniamnist.npz resnet --seed 1 --pooled 0.0001   # 0.0003 for vit
```

| test AUROC | seed 1 | seed 2 | seed 3 | median | below pooled (target 0.01) |
|---|---|---|---|---|---|
| ResNet-18, pooled | 0.939 | 0.940 | 0.945 | 0.940 | |
| ResNet-18, at 8 hospitals | 0.926 | 0.911 | 0.941 | **0.926** | 0.014: **missed** |
| … the worst site | 0.889 | 0.889 | 0.895 | | |
| the ViT, pooled | 0.946 | 0.960 | 0.944 | 0.946 | |
| the ViT, at 8 hospitals | 0.913 | 0.900 | 0.924 | **0.913** | 0.033: **missed** |
| … the worst site | 0.837 | 0.824 | 0.890 | | |

**The small sites lose the most.** With the ViT, the two largest sites scored 0.94 in every run, and the two smallest 0.82 to 0.91. We know of two causes.
A site has to train its own bottom from a secret start, on few studies. And when steps are slow, small sites finish long before the others, and the trunk moves on
without them. In one simulated run each, in which the sites finish together, ResNet-18 scored 0.946 and the ViT 0.931. [The journal](real-networks.md) has the two designs that were tried.

The runs were of drafts of 97f665d, with its update rule, on a machine so overloaded that each made only 1 to 3 steps a second. The median staleness was 9 to 10 steps with ResNet-18, and 16 to 19 with the
ViT. The ViT's figure for seed 1 is over seven sites, since [a score was lost](bugs.md#a-full-disk-left-a-hospital-out-of-the-report).

## Missed targets

| target | what we have |
|---|---|
| without three of its native modules, one machine keeps 0.9 of the speed of 0090297 | [0.80 to 0.85](#against-0090297), from noisy runs |
| on one machine, 1.4 times release 0.1 | [1.16 times](#one-machine-side-by-side) |
| 0.85 of the speed without transactions | 0.69 |
| 0.50 of the unsplit network's speed | 0.39 |
| 0.9 of torch RPC | 0.57 |
| 1.4 times FLARE's cell layer | 1.18 times |
| 3 times Flower | 2.2 times, with release 0.1 |
| on one machine, a median staleness of 64 at most | [68 to 70](#against-release-01) |
| a server's peak RSS is no higher than `first-working`'s | The worst server's is 523 to 586 MiB, against 482 to 511. With a process for each pass it is [813 to 974 MiB](#real-networks-against-pytorchs-ddp). |
| ResNet-18 and a ViT at 8 hospitals come within 0.01 AUROC of pooled AdamW | ResNet-18 is [0.014 short, and the ViT 0.033](#real-networks-against-pooled-training). |
| 100,000 new seeds of the simulation pass | [100,077 of 100,080](../docs/explanation/testing.md#simulation). The other three miss a time limit, and lose nothing. |
| `src/` is smaller than at 0090297 | It has about 39,500 lines, against 28,500. The new ledger made it smaller, and the features that came after made it larger. |
| after a blackout, saving resumes within 5 s | With 9 nodes it takes 4.0 to 4.9 s, and up to 8.5 on an overloaded machine. With 59 on one busy machine it takes [7 to 13 s](resuming.md), as all import PyTorch at once. |
| one server with 32 cores serves 80% of what eight with four do | Met with DenseNet-121: [1.18 in the median of three turns](#real-networks-against-pytorchs-ddp) on 0dd6810, and 1.06 in the worst. Four earlier runs gave 0.97 to 1.36, and one more did not finish. With the stand-in it keeps about ten busy, and [waits for its one event loop](workers.md#the-target-is-missed). |
| on 8 servers the main job takes at most 5% longer than on 16 | It took [29% longer](#the-main-job-on-separate-machines). On 12 servers, short runs were 6 to 15% slower. |
| a stalled hospital delays no other by over 2 s | Not at a server with memory for only a pass or two: [up to 3.5 s](audits.md). The cause is mended, and the simulation holds the bound, but it was not measured again on real processes. |
| a server's RSS stays within its idle size, its budget and a quarter | With 128 MiB or more, but not with a budget of about one step. |
| beyond the fault model, a clear error | If every trunk disk is, the run waits and says why. |
| replay on a second make of processor | With release 0.1 and with 0090297, but not with this version. |
| the same bits as plain PyTorch | In a process with our numerics, whose matrix products are oneDNN's. With SGD. With Adam only once PyTorch is given a correctly rounded square root. |
| on PneumoniaMNIST, past the published 0.944 | On no seed of three: [0.941, 0.933 and 0.938](earlier-figures.md#pneumoniamnist). The bar of 0.93 is met. |
| the smallest site gains 0.05 over training alone | Met at equal epochs. Against ten epochs alone it [gains 0.04](earlier-figures.md#the-main-job-simulated) on two seeds of three. |
| at ε = 2 the smallest site beats training alone | On the whole main job and a quarter of it, simulated. [Not on a tenth](../docs/explanation/privacy.md#can-labels-be-inferred), nor on PneumoniaMNIST. |
| at ε = 2 the main job loses 0.012 at most | On two seeds of three, simulated: 0.010, 0.013 and 0.009. |
| a defence for scans | The one that we offer [does not stop their reconstruction](../docs/explanation/privacy.md#can-scans-be-reconstructed). |
| no enormous gradient wrecks the trunk | Its weights are safe. A hostile site that saves the last few dozen steps can still [skew BatchNorm's running statistics](../docs/explanation/privacy.md#a-hostile-hospital). |
| revoking a certificate shuts its holder out | A trunk server can write to the log for [about 20 s more](../docs/how-to/machines.md#revoke-a-certificate), and a hostile ledger member votes until it is replaced. |
| a newcomer's every stumble is fixed | [Four are left](first-use.md#left-as-it-is), and the trial was not repeated on this version. |
| every example runs in `make test` | Those that no page runs are checked and trained in one process. Of `demo.py`, only its job is. |

These were met on thinner evidence than we wanted:

- Each whole epoch, the 400 hospitals and the trunk of 28 MB are one run, not three.
- The main job's epoch is within 10% of only moving the bytes, and a fault every 30 s costs it at most 5%. [One short run missed each](#the-main-job-on-separate-machines).
- A site on a thin link beats training alone by simulation only, with one seed. The frozen trunk and the privacy
  curves are one seed too.
- A tenth of the million fuzzed cases are frames.
- `deploy/` has been run with podman and systemd-nspawn, [but not with Docker's own engine](../deploy/README.md#what-has-been-tried).

## Compared with release 0.1 on one machine

No alliance runs on one machine, but this test shows how much processor time a step needs. Release 0.1 and commit b6d8cec took turns on a virtual machine with
32 cores, with 40 hospitals and 16 trunk servers.

```sh
make bench BENCH="splitledger:0.1 splitledger --steps 5000"
```

| | Turn 1 | Turn 2 | Turn 3 |
|---|---|---|---|
| Release 0.1, saved steps a second | 94 | 93 | 112 |
| Release 0.2, saved steps a second | 81 | 89 | 111 |
| Release 0.1, processor time for a step | 277 ms | 295 ms | 254 ms |
| Release 0.2, processor time for a step | 324 ms | 300 ms | 253 ms |

**On one machine, release 0.2 is 1% to 14% slower than release 0.1.** The machine's host had other work during the first two turns.
