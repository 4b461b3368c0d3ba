# What a step costs after the work on processor time

**The problem.** On one machine, a step of the main job cost about seven times the hardware's floor. We wanted twice the speed of 90df1a5 with
AVX-512, and 1.5 times without.

**We reached 1.41 times with AVX-512 and 1.39 times without, so both targets are missed.** The changes are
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

In the second run, the passes took 38 ms, TLS and TCP 36, the event loops 38, and replicas 8. The same passes take 20 ms in a process that runs
alone, so the next thing to measure is how much they wait for memory.

On the Zen 3, `python -m benchmarks.control --rate 2000` made 592, 602 and 646 steps a second, against 518, 566 and 588 on a4b4f3f. That gain is within
the noise, and the target is 1,500. With 400 hospitals and 64 servers at 300 steps a second, the busiest process took 0.48, 0.50 and 0.51 cores.
