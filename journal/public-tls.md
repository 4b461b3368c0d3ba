# TLS on public interfaces

**The problem.** [Release 0.1](transport.md) called OpenSSL through private names of pyOpenSSL and
`cryptography`, and so had to bound the version of a security library. Moving a step was still over a quarter
of its cost. Python's own `ssl` was to be taken if it came within 5% on the main job.

**The decision** (86a6baf). One module in C, `session.c`, on the public interface of the system's OpenSSL.
Python's `ssl` stands in where there is no compiler. At first a second module, `aes.c`, lent Intel's AES to
OpenSSL 3.0. That module [has since been deleted](#aesc-is-deleted).

## The libraries

Two processes on four cores, 16 MiB each way over loopback, CPU ms for both ends together. Two to five runs
of 60, on a shared AMD machine with AVX-512. The script was not kept.

| | user | system | all |
|---|---|---|---|
| plain TCP | 0 | 17 to 19 | 17 to 20 |
| release 0.1 | 16 to 20 | 14 to 20 | 30 to 40 |
| `ssl`, blocking, with or without `TCP_CORK` | 44 to 46 | 26 to 32 | 70 to 78 |
| pyOpenSSL's public calls on the socket, corked | 21 to 24 | 27 to 28 | 48 to 52 |
| `rtls` (rustls); `utls` (BoringSSL) | over 340 | 32 to 50 | over 390 |
| C on OpenSSL 3.0, with its own read-ahead of 256 KiB | 38 to 40 | 10 to 17 | 51 to 55 |
| `session.c` | 38 to 41 | 14 to 19 | 52 to 60 |
| **`session.c` with `aes.c`** | 15 to 17 | 17 to 21 | 31 to 37 |

The difference is AES. Here Debian 12's OpenSSL 3.0 encrypted 2.3 to 3.8 GB/s, and the one inside
`cryptography` 9.2. pyOpenSSL reaches the quick one, but receives a record a call, so a thousand times a
payload it takes the interpreter's lock, which is [what a large server lacks](workers.md).

Not built: the kernel's TLS, which this kernel lacks; a prebuilt BoringSSL from an unknown packager; and
records of our own over `cryptography`'s AES, which would be a TLS of our own.

**What `aes.c` is.** OpenSSL takes ciphers from *providers*. This one passes each call to Intel's IPsec
library, which Debian packages. The handshake, keys, nonces and records stay OpenSSL's. Ours are the order of
the calls and the comparison of the tag, so the tests run it against `ssl` both ways, and flip a bit on the
way. It declines on any other OpenSSL, in FIPS mode, and without VAES and AVX-512.

## `aes.c` is deleted

The file was last in 0090297. An independent audit measured the CPU time for 16 MiB each way, at both ends
together, on an Intel processor with AVX-512:

| | CPU ms |
|---|---|
| OpenSSL 3.0 with `aes.c` | 20.7 |
| OpenSSL 3.0 alone | 29.0 |
| OpenSSL 3.5 alone | 21.6 |

So a newer OpenSSL gives the same gain, and no hospital has to review cryptographic code of ours. Over real links
the largest site's link sets the epoch, and 8 ms of processor time a step do not show.

## The main job

`python -m benchmarks splitledger --steps 3000`, in turn, on 32 AMD threads *without* AVX-512, where `aes.c`
declines. For the first row, delete the compiled files.

| | steady steps/s | CPU ms a step | pumps | event loops | a server's peak RSS, MiB |
|---|---|---|---|---|---|
| `ssl`, on memory and on the pumps' threads; one run | 62.2 | 393 | 149 | 85 | 632 |
| before (ad50e30) | 81.7 (77.5–84.8) | 327 (325–333) | 90 | 78 | 598 (590–605) |
| **`session.c`** | 85.5 (81.5–87.6) | 313 (306–318) | 82 | 67 | 611 (594–615) |

So `ssl` is a quarter slower, and the new way gained 3 to 5% within each pair. The loops' share came from
small frames. A socket now stays watched, and is read in the callback. A keepalive wakes no task, and none is
sent where a frame has just gone. Timers run out instead of being cancelled.

## What else was tried

Clusters of 4 hospitals and 3 servers, all at the same moment on the same 8 cores, CPU ms a step. Each was a
change of a few lines, and has no commit.

| | pumps | with Reno as well |
|---|---|---|
| as above | 28.5, 29.0 | **26.1, 25.8** |
| waking only when 2 MiB have come (`SO_RCVLOWAT`) | 28.3 | 25.3 |
| pumps under `SCHED_BATCH` | 30.5 | |
| socket buffers of 400 KiB, to stay in the cache | | 29.0 |
| chunks of 1 MiB | | 26.3 |

BBR paces with a timer, which is dear in a virtual machine. So a connection over loopback now uses Reno
(b4339b7). That helps only on one machine, and the other frameworks in the benchmark do not have it.

uvloop took the loops from 48 ms to 44, part of which is the benchmark's probe, as that does not run under it.
That did not seem worth another event loop under the leases, whose clock it would be.

In a profile the pumps' time is copies and AES, and the hospital's digest of its activations is 2% of a step.
The egress record needs that before a byte leaves, so it stays.
