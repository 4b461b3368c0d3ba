# The figures of release 0.5

This file has every run behind [the manual's figures](../docs/reference/measurements.md) for one machine. Each section had a fresh virtual machine with 32 cores and no other work,
on which `make install` had built the code. "Withheld" is the processor time that the machine's host kept for other work, added up over the cores.

## Beside the first working version and other frameworks

We ran commit 1f71acb0 on an AMD EPYC without AVX-512 (Zen 3), with OpenSSL 3.6.5. The job was the main job in small: 40 hospitals, 16 trunk servers and 5,000 steps.
The contestants took three turns in this order: `flare`, `flower:tls`, `flower`, `torch-rpc`, `bare`, `unsplit`, the first working version, `splitledger` and `thin`.
[The benchmarks' guide](../benchmarks/README.md#compare-speeds-on-one-machine) says what each one is.

```sh
python -m benchmarks NAME --steps 5000 --seconds 12 --repeats 1
```

The first working version was a copy of 61d4055, named as `splitledger:FOLDER`. It had the newer commit's Python packages and OpenSSL.
In the first turn, the host withheld 185 s from `flare`, 540 s from `flower:tls` and 20 s from `flower`. It withheld at most 4 s from any other run.

| each turn | steady steps a second | CPU ms a step | splitledger's speed divided by it |
|---|---|---|---|
| **splitledger** | **139.5, 150.2, 149.5** | 201, 189, 191 | |
| the first working version | 100.5, 105.1, 107.4 | 266, 260, 254 | 1.39, 1.43, 1.39 |
| NVIDIA FLARE 2.9, with mutual TLS | 107.2, 118.1, 120.3 | 259, 263, 258 | 1.30, 1.27, 1.24 |
| Flower 1.42, with TLS | 43.0, 50.6, 50.0 | 580, 618, 597 | 3.25, 2.97, 2.99 |
| Flower 1.42, without TLS | 53.4, 53.9, 55.9 | 554, 574, 545 | 2.61, 2.79, 2.67 |
| torch RPC, without TLS | 244.3, 254.5, 249.1 | 123, 120, 122 | 0.57, 0.59, 0.60 |
| `bare`: our sockets and rounds, without transactions | 204.0, 234.6, 219.2 | 144, 132, 138 | 0.68, 0.64, 0.68 |
| `unsplit`: plain PyTorch, which sends nothing | 340.0, 343.9, 342.3 | 93, 91, 93 | 0.41, 0.44, 0.44 |
| `thin`: splitledger with `cut_kib = 32` | 147.5, 149.0, 151.9 | 192, 187, 189 | 0.95, 1.01, 0.98 |

**torch RPC is 1.7 times as quick as splitledger.** It has no TLS. Like FLARE and Flower, it stores nothing and shares no trunk here. The first turn's ratios to FLARE and Flower flatter us, as the host was busy.
Every reference's loss fell, from 0.18 to 0.26 in its first fifth to 0.12 to 0.18 in its last.

The three versions of splitledger each trained a whole epoch. No step was refused, and `verify` passed each time. We did not replay these runs.

| each turn | 61d4055 | 1f71acb0 | 1f71acb0, `thin` |
|---|---|---|---|
| steps a second over the whole job | 96.3, 97.8, 102.5 | 120.5, 129.4, 127.8 | 129.1, 131.6, 133.9 |
| longest gap at a hospital, s | 4.2, 7.4, 3.2 | 2.4, 2.0, 2.3 | 2.0, 1.8, 2.5 |
| median staleness | 100, 95, 100 | 74, 73, 74 | 75, 75, 77 |
| highest staleness | 254, 235, 251 | 140, 134, 140 | 129, 130, 127 |
| a step's median time, s | 1.04, 1.00, 0.97 | 0.81, 0.75, 0.76 | 0.76, 0.75, 0.74 |
| its 99th percentile, s | 4.6, 4.9, 4.1 | 4.5, 4.3, 4.2 | 4.4, 4.3, 4.3 |
| MiB over loopback a step | 35.9 | 35.6 | 5.3 |
| peak memory of a trunk server, MiB | 481, 483, 489 | 700, 699, 860 | 656, 720, 701 |

**Over the whole job, splitledger is 1.25, 1.32 and 1.25 times as quick as the first working version.** A trunk server needs 1.4 to 1.8 times the memory.
On one machine the narrow cut gains almost nothing. It moves a seventh of the bytes, but a step takes as much processor time as before. We did not trace where that time goes.

## The whole thin epoch and the whole fast epoch

We ran commit 6cb258fb on another machine of the same kind. **Each epoch ran once, not three times.** The thin epoch's job file is `examples/alliance.toml` with `cut_kib = 32` under `[network]`.

```sh
splitledger run examples/fast.toml --dir build/fast
splitledger verify build/fast
```

| | the thin epoch | the fast epoch |
|---|---|---|
| steps saved, and refused | 100,000 and 0 | 100,000 and 0 |
| time by the run's report | **11 min 10 s** | **10 min 29 s** |
| time of the whole command | 11 min 51 s | 11 min 11 s |
| steps a second | 149.3 | 158.9 |
| mean AUROC, where pooled training gives 0.906 | **0.904** | **0.905** |
| AUROC at the worst hospital | 0.880 | 0.885 |
| longest gap at a hospital | 5.2 s | 1.9 s |
| staleness: median, 99th percentile, highest | 75, 105, 142 | 79, 113, 190 |
| activations and gradients, in GB | 102 and 102 | 631 and 579 |
| sent by the largest hospital | 5.5 GiB | 34.3 GiB |
| CPU seconds of servers, hospitals and members | 11,589, 6,425, 576 | 11,016, 6,284, 567 |
| peak memory of a trunk server | 784 MiB | 919 MiB |
| withheld by the host | 318 s | 14 s |
| `verify` | passed in 60 s | passed in 55 s |

With whole activations, the epoch sends 1,678 GB each way. Both reports say that the processors limited the job, and were 87% busy. So these times show the cost of computing, and not what a smaller cut gains on a real link.
The thin epoch's eight longest gaps, of 2.3 to 5.2 s, all came before a hospital's first or second saved step. Its longest gap misses the target of 4 s. We did not replay either epoch.

## The largest hospital's thin epoch on a thin link

The same machine and commit then trained one hospital of 180,000 studies against four trunk servers, over real TCP with CUBIC at 100 Mbit/s and 20 ms. The three runs ran **side by side**, each on ten cores and a link of its own.

```sh
python -m benchmarks.links splitledger --mbit-s 100 --round-trip-ms 20 --cut-kib 32 --seconds 600 --repeats 1
```

We set that module's `STUDIES` to 180,000, so that the epoch ended, and took the times from the hospital's trace and log. We did not run `verify`.

| each run | |
|---|---|
| 5,625 steps, from the first submitted to the last applied | **540.7, 540.1, 538.2 s** |
| until the hospital had settled, scored and exited | 550.3, 550.0, 548.5 s |
| a step's median time, and its 99th percentile | 381, 380, 379 ms, and 418, 416, 416 ms |
| longest gap between two steps | 0.7, 1.0, 0.5 s |
| refused steps | none |

**The epoch takes 9 min 10 s with settling and scoring, and meets its target of 10 minutes.** From 12 s of commit c7742ff7, we had [projected](lanes.md#the-thin-epoch) 9.2 to 9.5 minutes for the steps alone.
The hospital had the servers to itself, so its AUROC of 0.875 to 0.876, which we kept from two runs, is that of training alone.

## Compared with 0.4.0

Commit 994f88a5 and release 0.4.0 (beadade7) took three turns on a third machine of the same kind, and 0.4.0 went first. Each had its own installation, with OpenSSL 3.6.5.
The job was a quarter of the main job's steps, with all 40 hospitals and 16 trunk servers. No step was refused, and `verify` passed each time. We did not replay, or compare the AUROC.

```sh
python -m benchmarks splitledger --steps 25000 --repeats 1
```

| each turn | beadade7 | 994f88a5 |
|---|---|---|
| **steps a second over the whole job** | **104.4, 135.1, 132.7** | **139.0, 139.3, 132.7** |
| steady steps a second | 109.0, 140.5, 137.7 | 143.8, 145.0, 139.6 |
| withheld by the host, s | 599, 10, 22 | 11, 22, 56 |
| longest gap at a hospital, s | 4.7, 1.7, 1.6 | 2.0, 2.1, 2.3 |
| median staleness | 68, 66, 67 | 74, 75, 75 |
| its 99th percentile | 98, 95, 96 | 108, 111, 109 |
| highest staleness | 121, 118, 121 | 149, 146, 135 |
| a step's median time, s | 1.03, 0.79, 0.81 | 0.78, 0.79, 0.81 |
| its 99th percentile, s | 5.8, 4.4, 4.5 | 4.5, 4.6, 4.7 |
| peak memory of a trunk server, MiB | 801, 723, 760 | 744, 716, 728 |
| **CPU ms a step** | **233, 200, 202** | **195, 194, 198** |
| moving, in the second turn | 76.9 | 67.9 |
| arithmetic | 64.0 | 60.8 |
| replication | 14.7 | 19.9 |
| ledger | 17.9 | 16.5 |
| rounds | 3.8 | 6.7 |
| other | 22.4 | 22.0 |

The host was busy during the first run of 0.4.0, so that turn's ratio of 1.33 means nothing. **In the other two turns, the job is 1.03 and 1.00 times as quick as with 0.4.0, where the target was 1.5.**
That is within the spread of the runs. A step takes 2% to 3% less processor time. **The staleness and the longest gap are worse than with 0.4.0.** [A full machine](full-machine.md#what-stands-in-the-way) says what stands in the way.

## The figures that these replace in the manual

| question | earlier figure | commit |
|---|---|---|
| the main job on one machine | [116 to 127 steps a second](full-machine.md#compared-with-040), in 8,000 steps | 017bb284 |
| one hospital with `cut_kib = 32`, at 100 Mbit/s and 20 ms | [9.9 to 10.2 steps a second](lanes.md#the-thin-epoch) | c7742ff7 |
| the main job's AUROC with `cut_kib = 32` | 0.905 against 0.906 with the whole cut, in three simulated seeds | 46def73a |
| one hospital at 1 Gbit/s and 80 ms, which we did not repeat | [4.7 to 6.3 steps a second](results-before-0.5.md#the-largest-hospital-on-long-links) | afc88f53 |

We did not repeat [the comparison with other frameworks on a link of 1 Gbit/s](results-before-0.5.md#compared-with-other-frameworks), where they were 4% to 10% quicker. The manual now sums it up in one sentence.
