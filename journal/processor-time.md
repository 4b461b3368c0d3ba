# What a step costs after the work on processor time

**The problem.** On one machine, a step of the main job cost about seven times the hardware's floor. We wanted twice the speed of 90df1a5 with
AVX-512, and 1.5 times without.

**We reached 1.41 times with AVX-512, and 1.30 to 1.39 times without, so both targets are missed.** The changes are
[the chains](chains.md), [a newer OpenSSL](openssl.md), [the control plane](control-plane.md), [hand-overs](hand-overs.md) and [gradients](gradients.md).

We ran `python -m benchmarks splitledger --steps 8000` on 90df1a5 and caf6e7a in turn, three times each, on 32 cores of a virtual Zen 3.
The host was busy during the first pair. No step was refused, `verify` passed each time, and the first run of caf6e7a replayed identically.

| | 90df1a5 | caf6e7a |
|---|---|---|
| steady steps a second | 97, 103, 107 | 129, 144, 145 |
| steps a second over the whole job | 91, 102, 105 | 115, 130, 130 |
| longest gap at a hospital, s | 8.5, 2.7, 2.7 | 2.2, 1.9, 2.0 |
| median staleness | 58, 56, 56 | 65, 64, 65 |
| **CPU ms a step** | **285, 272, 264** | **210, 196, 194** |
| the hospital's passes | 51, 48, 47 | 29, 27, 27 |
| the trunk's passes | 61, 59, 57 | 37, 34, 34 |
| TLS and TCP at the hospital | 35, 34, 34 | 33, 32, 31 |
| TLS and TCP at the servers | 35, 34, 34 | 42, 40, 39 |
| the hospitals' event loops | 17, 16, 16 | 14, 12, 12 |
| the servers' event loops | 47, 45, 43 | 31, 28, 28 |
| etcd | 10, 9, 9 | 5, 4, 4 |
| replicas' threads | 12, 11, 10 | 9, 9, 8 |

TLS and TCP are now the largest part, at 71 ms, as the newer OpenSSL gains little on this processor. They became 5 ms dearer at the servers,
and we do not know why. Staleness rose too, but the model learns no worse. A tenth of the main job with four faults reached an AUROC of 0.849,
0.844 and 0.841 on 530c979, and passed `verify` and `replay` each time. Earlier runs of 90df1a5 reached 0.836 to 0.837.

On 32 quiet cores of a Zen 5, which has AVX-512, we ran 5,000 steps in the same way. `verify` passed each time, and we did not replay.

| | 90df1a5 | 7946d4f |
|---|---|---|
| steady steps a second | 147, 138, 126 | 202, 189, 195 |
| steps a second over the whole job | 134, 126, 116 | 164, 158, 157 |
| longest gap at a hospital, s | 4.5, 2.2, 3.0 | 1.4, 1.2, 1.4 |
| CPU ms a step | 190, 198, 208 | 128, 134, 133 |

In the second run, the passes took 38 ms, TLS and TCP 36, the event loops 38, and replicas 8. The same passes take 20 ms in a process that runs alone.

On the Zen 3, `python -m benchmarks.control --rate 2000` made 592, 602 and 646 steps a second, against 518, 566 and 588 on a4b4f3f. That gain is within
the noise, and the target is 1,500. With 400 hospitals and 64 servers at 300 steps a second, the busiest process took 0.48, 0.50 and 0.51 cores.

## What binds

A later comparison of 5,000 steps on the Zen 3 gave only 1.30 times. The new code was as fast as before,
although it had gained rooms, stragglers and the one ledger. But 90df1a5 made 112 steps a second, and not 103. We did not replay those runs.

| | 90df1a5 | cfde921f |
|---|---|---|
| steady steps a second | 109, 112, 112 | 145, 146, 133 |
| steps a second over the whole job | 102, 106, 107 | 121, 125, 114 |
| longest gap at a hospital, s | 6.5, 3.0, 2.4 | 1.5, 1.4, 1.7 |
| CPU ms a step | 255, 251, 251 | 193, 192, 203 |

[The last comparison](results-before-0.5.md#compared-with-release-02-on-one-machine), of 84af23a2, gave 1.35 times by the medians, and 1.31 in the quietest pair.
In its first pair the virtual cores waited 119 and 133 s in all for the host, in the second 15 and 1 s, and in the third 2 and 1 s.
Four fixes to the ledger's members and client came after that commit, and we did not repeat the comparison with them. With those fixes, 827c5ced made
114, 139 and 141 steps a second on another machine of that kind, where 84af23a2 had made 115, 138 and 142.

The network of other shapes, `benchmarks/shapes/other.py`, made 149, 139 and 151 steps a second on 62ff93f3. In turn with it, 90df1a5 made 99, 101 and 117.
That is 1.48 times by the medians, but the host was busy during the first two old runs. The quiet pair gives 1.29 times, as for the stand-in. All six runs
passed `verify`, and we replayed the last. The script is in 03955317. [On separate machines](whole-job-apart.md), half as many servers cost 19% of the speed, where we wanted 5%.

**Our floor was wrong by half.** We had measured it on a few cores of an idle machine. With all 32 virtual cores busy, the same arithmetic takes 1.6 times as
long, probably because they are 16 cores with two threads each. TCP takes 3.5 times as long. These are CPU ms a step on the Zen 3, as medians of three.
The floors are from `python -m benchmarks.floors`.

| | floor, one core busy | floor, 32 busy | cfde921f | 90df1a5 |
|---|---|---|---|---|
| passes, and the activations' digest | 24 | 37 | 61 | 98 |
| encryption and TCP | 29 | 64 | 70 | 67 |
| event loops | | | 39 | 55 |
| replicas' threads | | | 9 | 11 |
| etcd | | | 4 | 8 |
| the rest | | | 10 | 12 |
| **all** | **53** | **100** | **193** | **251** |

So TLS and TCP are within a tenth of their floor, and the passes are at 1.65 times theirs. The target of 1.5 times needs 167 ms, so the 93 ms above the
floor would have to lose 26. Nothing in them is large. In the passes, 56% is the convolutions' kernel, and the next largest item has 7%. In a server's
event loop, 16% reads the log, 10% wakes threads, and 6% shakes hands.

## What gained nothing

Settings took turns every few seconds within one running job, so that the machine's noise fell on all alike. The script is `benchmarks/trials.py` in acb2ac33.
The first table is the main job on the Zen 3, in two runs. A third timed out on a busy host.

| setting | steps a second | CPU ms a step |
|---|---|---|
| as it is | 138, 144 | 196, 194 |
| three credits a server, and not two | 141, 144 | 197, 201 |
| four credits | 147, 141 | 192, 205 |
| a reader wakes only for 512 KiB | 138, 144 | 198, 196 |
| windows of 512 KiB, to stay in the cache | 134, 141 | 201, 200 |
| a backlog of 4 MiB, and a reader that wakes for 1 MiB | 134, 139 | 201, 199 |
| `SCHED_BATCH` for the pumps | 138, 144 | 194, 193 |
| `SCHED_BATCH` for all threads | 136, 146 | 195, 190 |
| `SCHED_IDLE` for passes | 131, 140 | 204, 199 |
| huge pages for the shared activations | 140, 139 | 194, 199 |
| and for every heap | 142, 144 | 193, 194 |

The second is seven hospitals and three servers on five cores of a busy Zen 5, in twelve turns.

| setting | CPU ms a step | of which the event loops |
|---|---|---|
| as it is | 146 | 40.5 |
| threads return through an eventfd, and not `call_soon_threadsafe` | 147 | 40.5 |
| half as many keepalives | 147 | 40.8 |
| `SCHED_BATCH` for all threads | 144 | 40.0 |
| loops doze for up to 3 ms to gather events, with one more credit | 137 | 37.4 |

We kept none. Dozing gained most, but only 3 of its 9 ms were in the loops, and it would lengthen each of a step's thirty hand-overs on a fast link.

- Debian's Python, which is built with profiling, took 100, 106 and 108 ms a step in a small job. A plain build beside it took 103, 112 and 110.
- OpenSSL 4.1 has no quicker AES for processors that have VAES but lack AVX-512. With AVX-512 masked it made 3.3 GB/s, and AES-128 made 3.6.
- Two replicas in place of three might save 8 ms. We did not try that, as it gives up the slack that a second failure needs.

What is left is to write a step's conversations without an event loop, or in another language. That could save at most 39 ms.
