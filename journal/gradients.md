# A gradient's way from its fork to the round's sum

**The problem.** With ResNet-50, a step cost the servers about 10 ms of processor time for each MB of weights, without its
pass. A gradient was copied out of its fork through a socket, and every server that took it in did so whole, in fresh
memory. So a server's memory grew with the passes at other servers. A few summers wrote twice as much as the mean, and one
frame limited a checkpoint to 2 GiB.

**The decision.** Each piece is in one path, for small and large trunks alike.

| piece | where | what it does |
|---|---|---|
| awaited forks | `trunk/calls.py` | The event loop waits for a fork's socket, and reads `/proc` only for a fork whose answer is late. |
| a shared gradient | `trunk/fork_server.py` | The fork packs and hashes the gradient in pages that stay mapped. |
| chunks | `protocol/chunks.py`, `storage/blobs.py` | Blobs go as frames of 4 MiB, which take turns for memory. |
| direct writes | `storage/blobs.py` | Only the summer's copy goes through the page cache. |
| teams | `trunk/replicas/teams.py` | Three servers keep each other's gradients, and take turns at summing. |
| three buffers | `trunk/aggregation/sums.py` | Sums use the same memory again, and overflow to the disk. |
| 16 bits | `learning/adding.py` | Under bfloat16, a tensor whose lower 16 bits are all zero goes without them. |

**The memory now has a bound, but both targets on processor time were missed by far.**

## The floor

These are CPU ms for each MB, in a loop on a virtual Zen 5 with ext4 (medians of 100 and of 5).

| | 1.15 MB | 100 MB |
|---|---|---|
| BLAKE3 | 0.13 | 0.18 |
| a copy, or an addition | 0.02 | 0.09 |
| a new file through the page cache: written, synced, renamed and deleted | 0.93 | 0.46 |
| the same with `O_DIRECT` | 0.28 | 0.10 |
| an old file that is written over | 0.34 | 0.18 |
| filling fresh memory: private, with huge pages, shared | 0.59, 0.47, 0.83 | 0.85, 0.16, 1.27 |

TLS and TCP cost about 0.9 for both ends. So two transfers, five hashes, three writes, two copies and the sum have a floor
of about 3.6 ms for each MB of a large trunk. That leaves almost nothing of the target of 4 for Python.

## Measurements

We ran d514dbb and 36b60bd in turn on 32 cores of a virtual Zen 3, without AVX-512, with OpenSSL 3.6. The later commit is
6f3e391 before it was rebased. The stand-in's job was `python -m benchmarks splitledger --hospitals 10 --servers 8 --steps 1600`.
The large trunk had 22 linear layers (92 MB), batches of 2, SGD, rounds of 32 steps and seven servers on one disk. About 64
of its steps were timed, and it was not replayed. Neither ResNet-50 nor ViT-B/16 itself was measured.

| | before | after | target |
|---|---|---|---|
| stand-in: the threads that write blobs, CPU ms a step | 12.6, 12.3, 11.3 | 8.8, 11.7, 9.2 | 4 |
| stand-in: the passes, with their threads or their hash | 39.3, 35.8, 37.8 | 33.6, 34.8, 35.8 | |
| stand-in: steps a second | 80.5, 90.3, 83.2 | 95.5, 91.6, 89.0 | |
| 92 MB: the servers' own processes, CPU ms for each MB | 13.5, 9.4, 8.8 | 8.9, 8.4, 8.4 | 4 |
| 92 MB: of that, the event loops | 1.2, 0.8, 0.7 | 1.5, 1.5, 1.3 | |
| 92 MB: the passes, which now have the first hash | 2.3, 1.6, 1.5 | 1.7, 1.8, 1.5 | |
| 92 MB: the most that a server wrote, over the mean | 1.60, 1.62, 1.56 | 1.71, 1.23, 1.34 | 1.4 |
| 92 MB: the servers' peak RSS in MiB, smallest and largest | 713, 1,501 | 363, 1,612 | |

RSS includes states, versions and mapped files, so it does not show the bound. On four shared cores of a Zen 5, one run each,
the stand-in's blob threads fell from 8.8 to 4.6 ms. The pieces were not timed one by one, and 16 bits were not timed at all.

## What we got wrong

- **Chunks doubled the event loops' share.** Each chunk is handed to a thread seven times on its way to three disks. The loop
  also copied the server's own replica. That copy has since moved to the disk's thread, but the machine was too busy to
  show the gain. The next thing to try is one thread that receives, hashes and writes a whole blob.
- **Teams write evenly only if they compute evenly.** We did not trace the run with 1.71. With eight steps in flight on seven
  servers, one team probably had most of the passes. With even passes, a test holds the ratio to 1.3 for 3 to 16 servers.
- **The page cache is fresh memory too.** Zeroing pages, nearly all for the summer's one cached copy, took 18% of the servers'
  time in a profile with a trunk of 25 MB.

## A running subtotal

A profile of three servers with ResNet-50 showed 19% of their time in zeroing the summer's page cache. So a summer now adds each large gradient once its step is
saved, and then drops it from the cache (`trunk/aggregation/running.py`). These are single runs at 32 pixels on three shared cores of a Zen 5. The later one
also has more owners, which three cores cannot use. It passed `verify` and `replay`.

| | before | after |
|---|---|---|
| the servers' own processes, CPU ms for each MB of a step | 7.5 | 5.2 |
| the same with the rounds' forks | 9.0 | 6.7 |
| a round of 24 steps, from its last step to its entry | 3.7 s | 1.8 s |

**The target of 4 ms is still missed.** No hot spot is left: Python and NumPy take 27%, files 24%, TCP 15%, hashes 14%, copies 7% and AES 6%.
On a full Zen 3, at 224 pixels and 1.5 steps a second, the servers' own processes took 14 ms for each MB, before and after. That includes the
activations and all that an idle server does, and we did not find out why it showed no gain.

A summer could keep a gradient in memory until it is saved. By the profile that would spare a fifth, with one hash. It needs two more copies of the weights, and was not built.

## Options

| | for | against | |
|---|---|---|---|
| the summer's copy direct too (ee71c86) | The threads took 3.4 ms for each MB, against 4.7 and 3.9, in single runs on a crowded Zen 5. | A summer's disk reads all that it writes, and disks bind a large trunk before processors do. This machine cannot show that cost. | lost |
| writing over old files | It would keep the cache without fresh pages. | Spare files need a bound and an end, and a hard link in a backup would be spoilt. | not built |
| two copies of a gradient | It would save half of the transfers and a third of the writes, and the fault model allows it. | Two servers that are down at once would stop all rounds. | not built |
| fewer than five hashes | Each costs 0.18 ms for each MB. | The first digest comes from a process that runs users' code, and each other guards a copy that is about to count. | not built |
| every server sums its own steps | The summing would be even at every moment. | The coordinator would take in three times as many subtotals. | not built |
| one common pool of chunks | The bound would not grow with the servers. | A zone that is cut off in mid-chunk could hold the whole pool for 30 s. | not built |

With 64 servers, a round now has 22 subtotals where it had 8. That was not measured.
