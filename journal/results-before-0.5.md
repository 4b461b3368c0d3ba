# Results before release 0.5

These were the manual's measurements until commit beadade7, with every single run. Each section names the commit that it measured.
[The manual](../docs/reference/measurements.md) now gives only the latest figure for each question, and [another page](results-before-0.2.md) has older figures.

The **main job** is [`examples/alliance.toml`](../examples/alliance.toml). In that job, 40 hospitals and 16 trunk servers train the built-in
network for one epoch of 3.2 million synthetic studies, which is 100,000 steps. Every step sends 16 MiB of activations, and receives 16 MiB of
gradients. All speeds include mutual TLS and every write to disk.

## The main job on separate machines

We ran commit 7db34240 on 60 virtual machines with AMD Zen 4 processors: 16 trunk servers with 6 cores, 4 ledger members with 2 cores, and 40 hospitals with 2 or 4 cores.
The hospitals had a round trip of 20 ms, CUBIC, and no limit on their links. The traffic went through tunnels that used the machines' own cores.

**The machines' hosts had other work, and withheld up to 60% of a machine's processor time for minutes.** When that held up a large hospital, we moved the hospital to another
machine: once in the first run, and three times in the second. We estimate that each run would otherwise have taken about 25 minutes.

<!-- not run: it needs the machines, and the files that they leave -->
```sh
python -m benchmarks.separate kits examples/alliance.toml calm --servers HOSTS --members HOSTS
python -m benchmarks.separate run KIT --records DIR         # on each machine
splitledger verify KIT                                      # by the operator, and at each hospital
splitledger log calm --json > calm/log.jsonl
python -m benchmarks.machines calm                          # once the hospitals' kits are copied back
python benchmarks/moving.py HOST HOST HOST HOST             # only the bytes, with the same at each server
```

Each epoch ran once, saved all 100,000 steps, and passed `verify` for the operator and at every hospital. In the second epoch, one machine lost power, was paused or was cut off
about every 30 s, for 10 s each time.

| | Without faults | With 36 faults | Target |
|---|---|---|---|
| Time from the first step to the last | **16 min 46 s** | **18 min 8 s** | 5 min, and 10% more with faults |
| Time until every hospital has settled and scored its model | 17 min 33 s | 19 min 24 s | |
| Saved steps a second, in the steady part | 114 | 105 | 333 |
| Refused steps | 17 | 226 | |
| Longest gap between two saved steps at a healthy hospital | 5.5 s | 5.4 s | 4 s |
| Median staleness | 87 steps | 90 steps | |
| Mean AUROC (training on the pooled studies gives 0.906) | 0.907 | 0.905 | Within 0.005 of pooled training |
| AUROC at the worst hospital | 0.885 | 0.885 | |

Sending the same bytes without training would take these machines nearly 6 minutes. [The journal](whole-job-apart.md) says where the rest of the time goes.

**On links of 1 Gbit/s** and quieter machines, the older commit 839894f took 14 min 34 s, where sending only the bytes took between 13 min 41 s and 14 min 6 s. That commit needed 6 min 33 s
for the **fast epoch**, and reached an AUROC of 0.904. The fast epoch is [`examples/fast.toml`](../examples/fast.toml): the main job with [a sparse cut](../docs/how-to/networks.md) and 8 steps in flight.

## A quarter of the main job, compared with release 0.2

Ten hospitals, with sizes spread evenly over those of the main job, trained with 4 trunk servers and 4 ledger members. Each node had a virtual machine with an AMD Zen 5 processor. The servers and the four
largest hospitals had 4 cores, and the other nodes had 2. The hospitals had a round trip of 20 ms and CUBIC, and the traffic went through tunnels as above.

Release 0.2 and commit 026babd3 took turns on the same machines, each with the OpenSSL that its installation gives it. Each kind of link had its own set of machines. We used `benchmarks.separate` as above, and counted the steps
in the hospitals' traces for 50 to 58 s, after about 20 s of warming up. No step was refused in that time. The runs were then stopped, and we did not run `verify` on them.

| Links | Code | Saved steps a second, in all | At the largest hospital, which sets the epoch's length |
|---|---|---|---|
| 1 Gbit/s | Release 0.2 | 27.2, 28.1, 27.4, 27.5, 29.4, 28.8 | 5.26, 5.78, 5.19, 5.10, 5.88, 5.80 |
| | Release 0.3 | 32.9, 30.2, 30.7, 32.9, 32.4, 31.9 | 6.22, 5.55, 5.07, 6.72, 6.42, 5.84 |
| | Release 0.3, with 2 servers, in turn with the first three runs | 26.8, 21.3, 28.3 | 5.34, 3.84, 5.38 |
| No limit | Release 0.2 | 29.6, 33.7, 34.9 | 5.71, 6.91, 6.60 |
| | Release 0.3 | 39.5, 43.2, 38.2 | 6.98, 8.60, 8.10 |

The hosts usually withheld less than 20% of a machine's processor time during a run, and once 41%.

## The largest hospital on long links

The main job's largest hospital trained alone against four trunk servers, each with a ledger member. Release 0.2 and commit afc88f53 took turns on five virtual machines like those above,
with 8 cores at the hospital and 4 or 8 at each server. The packets had 60 kB, and Linux had its default buffers. Each run was timed for 12 to 16 s, after 12 s of warming up. No step was refused.

<!-- not run: it needs the machines -->
```sh
python -m benchmarks.separate run KIT --records DIR --seconds 30
python benchmarks/waits.py DIR/hospital-0.steps.jsonl
```

The table gives saved steps a second, with 4 steps in flight unless it says otherwise. Plain TCP only moved the bytes, on 16 connections to the four servers.

| Path | TCP | Plain TCP | Release 0.2 | Release 0.3 | Target |
|---|---|---|---|---|---|
| 1 Gbit/s, 20 ms | CUBIC | 7.3 | 5.75, 4.72, 5.72 | 7.08, 6.74, 6.93 | 6.8 |
| | BBR | 7.5 | 3.87, 6.40, 4.94 | 7.03, 4.44, 7.22 | 6.8 |
| The same, on a host that withheld 16% to 48% of the hospital's processor time | CUBIC | 6.2 | 4.65, 3.17, 3.13 | 5.28, 2.36, 4.27 | 6.8 |
| | BBR | 7.1 | 3.48, 3.12, 4.05 | 5.63, 5.05, 4.17 | 6.8 |
| 1 Gbit/s, 20 ms, 0.1% loss | CUBIC | 7.3 | 4.50, 4.57, 4.33 | 6.75, 7.22, 6.42 | |
| | BBR | 7.4 | 5.88, 5.36, 4.46 | 6.14, 7.25, 6.06 | |
| 1 Gbit/s, 80 ms | CUBIC | 7.3 | 2.20, 2.25, 2.09 | 6.11, 5.15, 6.32 | 6.0 |
| | BBR | 7.5 | 3.88, 3.63, 4.01 | 6.02, 5.32, 5.71 | 6.0 |
| The same, on other machines | CUBIC | 7.2 | 2.01, 2.21, 3.31 | 4.69, 5.87, 5.44 | 6.0 |
| | BBR | 7.5 | 4.09, 3.92, one not recorded | 5.32, 4.61, 6.07 | 6.0 |
| No limit, 20 ms | CUBIC | 16.8 | 7.0, 7.2, 4.6 | 9.8, 10.5, 7.6 | |
| | BBR | 16.3 | 7.2, 6.6, 4.8 | 9.0, 5.7, 9.2 | |
| No limit, 20 ms, 8 in flight | CUBIC | 26.1 | 8.3, 7.2, 8.1 | 10.6, 10.6, 10.7 | |
| | BBR | 21.1 | 10.0, 10.4, 2.1 | 12.3, 13.0, 5.1 | |

Those machines had no steady path of 4.6 Gbit/s, so we emulated that path [on one machine](../benchmarks/README.md#measure-a-long-link-on-one-machine), with commit 915a65d3. All nodes shared 8 cores of an
AMD Zen 3 or Zen 4, which were too few for 8 steps in flight. The thin links had packets of 1,500 bytes, commit 7c85fd27 and 3 cores of a Zen 5. Release 0.2 ran
earlier on those links, while other work shared the cores. In turn with it, the new code then made 0.33, 1.15 and 0.99 steps a second at 200 Mbit/s, and 0.30, 0.52 and 0.48 with loss.

| Emulated path, 20 ms | TCP | Plain TCP | Release 0.2 | Release 0.3 | Target |
|---|---|---|---|---|---|
| 4.6 Gbit/s | CUBIC | 33.7 | 10.5, 10.4, 9.9 | 13.9, 14.8, 14.6 | 19 |
| | BBR | | 9.9, 9.9, 9.2 | 13.6, 14.2, 12.3 | 19 |
| 4.6 Gbit/s, 8 in flight | CUBIC | 33.7 | 13.4, 13.7, 13.1 | 13.5, 15.8, 15.4 | 28 |
| | BBR | | | 15.3, 14.1, 13.6 | 28 |
| 200 Mbit/s | CUBIC | | 0.92, 0.94, 0.89 | 1.22, 1.23, 1.23 | |
| 200 Mbit/s, 0.1% loss | CUBIC | 1.03, on 8 connections | 0.12, 0.14, 0.10 | 0.75, 0.78, 0.73 | |
| 30 Mbit/s | CUBIC | | 0.19 | 0.19 | |

## 400 hospitals

[`examples/growth/400-on-64.toml`](../examples/growth) spreads the main job's studies over 400 hospitals, with 64 trunk servers. We ran commit
96c5a8e once, with the commands above. Each server had a machine with 4 cores, and the hospitals shared 160 cores. The links had no limit.

| | Result | Target |
|---|---|---|
| Saved steps a second, in the steady part of the epoch | 486 | At least 400 |
| Median staleness | 293 steps | At most 300 |
| Mean AUROC | 0.887 | At least 0.88 |

That commit precedes release 0.3. With that release's rules and defaults (commit 73a5a1a3), one simulation of the job scored a mean AUROC of 0.888,
and 0.825 at the worst hospital. Its median staleness was 291 steps.

<!-- not run: it takes an hour of processor time -->
```sh
python -m benchmarks.staleness examples/growth/400-on-64.toml --pass-ticks 200 --round-ticks 58
```

## Compared with release 0.2 on one machine

No alliance runs on one machine, but this test shows how much processor time a step needs. Release 0.2 and commit 84af23a2 took turns on a virtual AMD EPYC (Zen 3) with
32 cores, which lacks AVX-512. Each was installed with its own `make install`, and trained with 40 hospitals and 16 trunk servers. No step was refused, and every run
passed `verify` and `replay`. The machine's host was busy during the first pair of runs.

<!-- not run: tests/test_benchmarks.py runs a small one -->
```sh
python -m benchmarks splitledger --steps 5000 --repeats 1 --replay
```

| | Release 0.2 | Release 0.3 |
|---|---|---|
| Saved steps a second, in the steady part | 93, 102, 108 | 115, 138, 142 |
| Saved steps a second, over the whole of this short job | 86.5, 95.5, 103.1 | 98.3, 118.1, 120.9 |
| Longest gap at a hospital | 6.9, 5.7, 3.4 s | 2.1, 1.6, 1.5 s |
| Processor time for a step | 279, 267, 261 ms | 219, 205, 199 ms |
| Median staleness | 56, 57, 55 steps | 65, 66, 66 steps |
| Peak memory of a trunk server, from the run's report | 951, 836, 907 MiB | 741, 765, 701 MiB |
| Replayed steps a second | 205, 209, 213 | 227, 253, 254 |

**The steady speed is 1.24, 1.35 and 1.31 times that of release 0.2 in the three pairs, where our target was 1.5.**
[The journal](processor-time.md) says where the time goes, and has an earlier commit's figures with AVX-512.

The first working version, 61d4055, took turns with commit 827c5ced on another machine of the same kind. It ran the same job with the newer commit's Python packages and OpenSSL.
To run it, name `splitledger:first-working` in the command. No step was refused, and every run passed `verify`. We replayed only the newer commit's runs, and all three passed.
Here too, the host was busy during the first pair.

| | First working version | Release 0.3 |
|---|---|---|
| Saved steps a second, in the steady part | 90, 96, 100 | 114, 139, 141 |
| Saved steps a second, over the whole of this short job | 83.5, 91.3, 94.1 | 98.1, 119.7, 121.0 |
| Longest gap at a hospital | 3.9, 5.7, 6.0 s | 1.9, 1.6, 1.6 s |
| Processor time for a step | 279, 272, 267 ms | 212, 197, 196 ms |
| Median staleness | 101, 105, 97 steps | 65, 64, 64 steps |
| Peak memory of a trunk server, from the run's report | 507, 473, 514 MiB | 754, 730, 728 MiB |

The steady speed is 1.27, 1.46 and 1.41 times that of the first working version.

## Compared with other frameworks

One hospital with 180,000 studies trained against one server machine, over a link with 20 ms added to the round trip. Both machines had 4 cores. The other
frameworks sent the whole activations and stored nothing, and we [tuned each of them](benchmarks.md#on-a-long-link).
[The benchmarks' guide](../benchmarks/README.md#compare-frameworks-on-separate-machines) has the commands. Our figures are of commits 52ac581 to 0cee0fe.

| Steps a second | At 1 Gbit/s | At 100 Mbit/s |
|---|---|---|
| NVIDIA FLARE's transport | 6.9 to 7.2 | 0.57 to 0.72 |
| Flower, without TLS | 6.8 to 7.2 | 0.65 to 0.72 |
| torch RPC, without TLS | 6.4 to 7.1 | 0.58 to 0.72 |
| splitledger, with the main job's settings and four servers | 6.5 to 6.9 | 0.66 |
| **splitledger, with the fast epoch's settings** | **20.5 to 22.1** | **1.53 to 1.65** |

With the fast settings, splitledger is 2 to 3 times as fast as the best of the other frameworks. **All of that gain comes from leaving out the activations that are
zero,** which you could also program on the other frameworks. When splitledger sends the whole activations, the other frameworks are 4% to 10% faster.

## Real networks

**Speed.** Eight hospitals trained on one machine with 32 cores of an AMD Zen 3, and one trunk server with native kernels. We compared that with PyTorch's
DistributedDataParallel (DDP) on the same cores, three times each. The DenseNet-121 figures are of commit 0dd6810, and the ViT's were recorded in
commit 6fae808.

| Studies a second | splitledger | DDP |
|---|---|---|
| DenseNet-121 | 127, 145, 173 | 138, 140, 152 |
| A small vision transformer (ViT) | 150, 266, 240 | 168, 247, 242 |

**Accuracy.** We divided PneumoniaMNIST's 4,708 training X-rays among 8 hospitals, and trained for 10 epochs with the default settings. We compared that with the same
network, trained on all the X-rays in plain PyTorch with AdamW. The table gives the mean AUROC on the 624 test X-rays, for each seed. The ViT's figures are of commit
18045a5, and ResNet-18's are of 97f665d. Later fixes changed the learning rates and
[the resizing of these X-rays](bugs/npz-prepared-otherwise-than-files.md), and we have not repeated the measurement.

| Test AUROC | splitledger | Pooled training |
|---|---|---|
| ResNet-18 | 0.926, 0.911, 0.941 | 0.939, 0.940, 0.945 |
| ViT | 0.933, 0.934 | 0.946, 0.960 |

[The benchmarks' guide](../benchmarks/README.md#measure-real-networks) has the commands for both tables.

## Hospitals that turn slow together

In the simulator, all hospitals but one start to need 8 s for one stage of each step, or are paused. `added_gap_s` in
`tests/simulation/test_slow_sites.py` returns how much that adds to the quick hospital's longest gap between saved steps.
The table has the worst seed's seconds. A room is a third of a step's memory, as in the main job, whose servers hold 9 steps.

| Slow hospitals | Servers | Steps that a server holds | Seeds | Upload | Head | Download | Bottom's backward pass | Paused |
|---|---|---|---|---|---|---|---|---|
| 100 | 1 | 9 | 8 for downloads, otherwise 1 | 0.6 | 0.3 | 1.2 | 0.3 | 0.3 |
| 12 | 1 | 2 | 20 | 1.0 | 1.2 | 1.5 | 1.0 | 1.2 |
| 40 | 1 | 2 | 20 | 0.9 | 1.3 | 2.5 | 1.7 | 1.1 |
| 12 | 3 | 1 | 9 | 2.0 | 1.7 | 1.8 | 1.0 | 1.4 |

The target is 2 s for any number of hospitals. One cell misses it, and so do
[more hospitals on servers that hold one or two steps](../docs/reference/known-issues.md#known-issues).

## One model at an unseen site

We dealt PneumoniaMNIST's 4,708 training X-rays to eight sites, with simulated scanners and prevalences from 30% to 95%, and trained a small convolutional
network for 10 epochs. A ninth site took no part. Its scanner lies outside the range of the others', and it has the 624 test X-rays at a prevalence of 29%.
The command is `python -m benchmarks.unseen pneumoniamnist.npz METHOD --norm group --seeds 1 2 3 4 5`, or with `--norm batch`.

splitledger ran on real processes with its default settings, at commit 7c24feb6 on an AMD EPYC with AVX-512. FedAvg and pooled training ran in plain PyTorch. We chose their
optimiser, learning rate, rounds and server momentum on the validation split, from 36 and 9 recipes. The tables give means over five seeds, on the test split.
The *calibration error* is the mean difference between predicted and observed rates, in ten bins. Every method was [calibrated](../docs/how-to/one-model.md#calibrate-it-at-a-new-site)
in the same way.

| At the unseen site | AUROC (lowest to highest seed) | Calibration error, as exported | Calibration error, once calibrated |
|---|---|---|---|
| GroupNorm: `one-model` | 0.951 (0.947 to 0.956) | 0.228 | 0.045 (0.042 to 0.053) |
| GroupNorm: `fedavg` | 0.940 (0.932 to 0.945) | 0.275 | 0.063 |
| GroupNorm: `pooled` | 0.949 (0.944 to 0.953) | 0.225 | 0.068 |
| BatchNorm: `one-model` | 0.939 (0.934 to 0.941) | 0.167 | 0.063 (0.058 to 0.066) |
| BatchNorm: `fedavg` | 0.931 (0.927 to 0.934) | 0.253 | 0.081 |
| BatchNorm: `pooled` | 0.932 (0.924 to 0.939) | 0.247 | 0.096 |

Our target for the calibration error was 0.05. **The one model misses that target with BatchNorm, and every method misses it until it is calibrated.**
[The journal](one-model.md#calibrating-at-a-new-site) says why.

| At the eight training sites, with GroupNorm | AUROC | Weights, or activations and their gradients, in both directions |
|---|---|---|
| `own-models`, which is splitledger's default | 0.939 | 596 MB |
| `one-model` | 0.952, from the method `simulated` | 315 MB |
| `fedavg`, with 50 rounds | 0.935 | 151 MB |
| `pooled` | 0.947 | none |

## Pretrained networks

Four hospitals fine-tuned on 1,280 X-rays for 4 epochs, with the default settings of commit 2bb9b9b9. They trained in one process, with the staleness of a small cluster.
Pooled training used AdamW in plain PyTorch, at a usual learning rate that we did not tune. The command is
`python -m benchmarks.finetuning pneumoniamnist.npz KIND --seeds 1 2 3 4 5`, with `--pooled RATE` for pooled training.

| Mean test AUROC (lowest to highest seed) | splitledger | Pooled training | Its rate |
|---|---|---|---|
| `resnet`: ResNet-18 without its last stage | 0.962 (0.958 to 0.965) | 0.968 (0.961 to 0.972) | 0.001 |
| `dino`: four blocks of DINOv2-small | 0.933 (0.927 to 0.937) | 0.947 (0.946 to 0.948) | 0.00005 |
| `dino-lora`: the same with LoRA | 0.936 (0.925 to 0.944) | 0.946 (0.929 to 0.962) | 0.001 |

## What a fault costs

We ran these commands three times on commit 827c5ced, on a virtual AMD EPYC (Zen 3) with 32 cores and no other work. The first command shares the faults among six alliances.
Each alliance has six trunk servers in three zones, four members and four hospitals. It trains a tiny network over links of 2.2 Mbit/s, so the links limit its speed,
and the servers do not. Every alliance passed `verify` at the end.

<!-- not run: it takes five minutes on 32 cores -->
```sh
python -m benchmarks.strikes --repeats 1 --seconds 10
python -m benchmarks.strikes 'no fault' --repeats 1 --seconds 20 --alliances 1 --zones-ms 20   # side by side with 0 and 2
```

Each cell has the longest gap between two saved steps of any hospital, and the speed from the fault's fifth second as a share of the speed just before.
Each figure is the worst of three strikes. The last row shows how much of that can be noise.

| Fault | Server | Coordinator | Follower | Leader | Zone |
|---|---|---|---|---|---|
| Crash | 0.6 s, 99% | 0.7 s, 98% | 0.6 s, 98% | 1.4 s, 99% | 0.7 s, 97% |
| Pause | 2.7 s, 94% | 2.9 s, 100% | 1.9 s, 100% | 1.8 s, 100% | 3.0 s, 97% |
| Silent cut | 3.2 s, 94% | 2.7 s, 97% | 3.1 s, 97% | 2.1 s, 98% | 3.1 s, 92% |
| One-way cut | 4.1 s, 91% | 3.4 s, 91% | 2.6 s, 97% | 2.2 s, 94% | 4.3 s, 86% |
| Partial cut | 3.1 s, 96% | 3.0 s, 97% | 2.1 s, 100% | 1.0 s, 98% | 3.6 s, 94% |
| Slow processor | 1.5 s, 98% | 1.0 s, 102% | 0.7 s, 100% | 1.0 s, 100% | 1.0 s, 98% |
| Slow disk | 1.0 s, 99% | 0.9 s, 98% | 0.7 s, 98% | 2.4 s, 89% | 3.8 s, 93% |
| Stalled disk | 1.1 s, 99% | 2.2 s, 97% | 1.0 s, 97% | 2.3 s, 99% | 2.6 s, 98% |
| Thin link | **4.5 s, 63%** | 4.3 s, 90% | 0.7 s, 101% | 2.3 s, 83% | **7.6 s, 33%** |
| Destroyed |  |  |  |  | 2.8 s, 97% |
| No fault |  |  |  |  | 0.6 s, 99% |

- The zone is the coordinator's. A destroyed zone returns with empty disks.
- A slow processor runs for 50 ms in every 500 ms. A slow disk takes 400 ms to sync. A thin link carries 1 Mbit/s.
- A partial cut parts a server or the coordinator from two servers, a follower from all servers, the leader from one follower, or a zone's
  servers from the other servers.

The targets are 5 s and 80% for a slow node or a partial cut, and 10 s and 60% for a lost zone. **A thin link at a server missed the target for speed in one strike of three.
Thin links in a whole zone missed the targets for a slow node twice, and once even the speed for a lost zone.** [The journal](slow-nodes.md#strikes-on-a-quiet-machine) has those strikes.

A round trip of up to 20 ms between the zones did not slow this job.

| Round trip between zones | Steps a second | Median time of a step |
|---|---|---|
| None | 27.4, 27.6, 27.6 | 0.57, 0.57, 0.58 s |
| 2 ms | 28.6, 28.2, 28.6 | 0.56, 0.57, 0.56 s |
| 20 ms | 28.6, 28.4, 28.6 | 0.55, 0.55, 0.55 s |

These figures are from the first 5 s that the command times. Over the last 16 s of its strike without a fault, the speed was within 2% of them.

## Large networks

We trained ResNet-50 at 224 pixels, with batches of 32 and the default settings, once in each layout. A study counts once its step is in a round.
*The passes alone* are the trunk's forward and backward passes on the same cores, with the same kernels and no other work.

| | One virtual AMD Zen 3 with 32 cores: 3 trunk servers and 8 hospitals | 16 virtual AMD Zen 5 servers with 8 cores each, and 40 hospitals on other machines |
|---|---|---|
| Time measured | 606 s | 295 s |
| Studies a second | 48.8 | 399 |
| Studies a second of the passes alone | 51.6 before the run, and 57.4 after it | 584 |
| Share of the passes alone | 95% or 85% | 68% |
| Studies a second of DDP, with native kernels | 44.4 | Not measured |
| Staleness in steps: median, most | 42, 59 | 279, 443 |
| Memory | 110 GiB in all | 27 GiB on each server |
| Disk | 16 GiB in all, at the end | At most 3 GiB on each server, after five minutes |

We then destroyed the coordinator's machine among the 16. There was one election, 10 steps were refused, and the longest gap between saved steps was 2.1 s.
The other 15 servers trained 355 studies a second. These machines' network took some of their processor time, which a real network card would not.
[The benchmarks' guide](../benchmarks/README.md#measure-real-networks) has the commands.

ViT-B/16 reached [a smaller share](busy-cores.md#vit-b16) of its passes alone, in a shorter job.

## How long commands take

We timed commit 7d2aa41c with a small hospital of 230 scans, a large one of 18,000 scans, and one of 50 scans that had 100 snapshots. The scans were DICOM, PNG and
JPEG files of 37×31 pixels and the network was light, so full-size scans and real networks take longer. Each command had one core of a busy virtual AMD Zen 5.

<!-- not run: it takes half an hour -->
```sh
python -m benchmarks.commands build/commands small large snapshots archive
```

The table gives seconds of processor time, with release 0.2's in brackets. These are single runs, and the releases did not take turns, so a difference of a fifth may be noise.

| | 230 scans | 18,000 scans | 100 snapshots |
|---|---|---|---|
| First reading of the scans | 4.4 (3.5, 3.4) | 23.3 (31.6, 35.5) | 3.8 (2.9, 3.7) |
| Reading them from the cache | 3.9 (3.4, 2.9) | 4.2 (4.8, 6.9) | 3.1 (3.0, 2.5) |
| A hospital's restart | 3.2 (3.6, 2.5) | 5.0 (5.2, 6.6) | 4.6 (4.4, 6.1) |
| A trunk server's start | 2.9 | 3.3 (2.7) | 2.9 (2.7, 3.3) |
| `verify` | 3.5 (3.7, 2.7) | 3.0 (2.9, 3.2) | 4.4 (4.5, 5.0) |
| `replay` | 5.2 (4.5) | 14.2 (15.1) | 7.4 (6.1, 6.8) |
| `evaluate` | 10.9 (12.3) | 21.8 (23.0) | 11.5 (8.9, 10.7) |
| `predict` | 3.9 (3.2) | 23.5 (22.1) | 2.9 (2.8, 3.9) |
| `export` | 5.6 | 5.8 (5.2) | 4.2 (5.7, 6.0) |
| `status` | 0.9 | 0.8 (0.8) | 0.8 (0.8, 1.0) |

The first reading of 180,000 such scans took 243 s of processor time, and 143 s on two cores.
