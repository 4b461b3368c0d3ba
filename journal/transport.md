# Moving 16 MiB through TLS

This is release 0.1's way. Its calls into private names have since [been replaced](public-tls.md).

**The problem.** At 15af7e8 a step cost 273 ms of processor time, of which 88 were arithmetic. About half
was the nodes' event loops, moving the step's 16 MiB through TLS. And as all of that was on one thread, no
server could use more than two or three cores.

**The decision.** We call OpenSSL on our own buffers (1d382b4), and large payloads are moved by two small
loops in C, the *pumps*, on threads of their own (047617a). Options without a commit were trials that were
not kept.

The machine behind these figures is a virtual one with 32 AMD threads, usually shared with other work,
so the same code varies by a fifth between runs. Where it says *side by side*, both versions ran at
the same moment on six cores each: `python -m benchmarks splitledger --hospitals 7 --servers 3`.

## The library

Two processes, 16 MiB each way, CPU ms for both ends together. One run of 40 each.

| | user | system |
|---|---|---|
| plain TCP | 0 | 14 to 16 |
| `ssl` sockets, as at 15af7e8 | 25 | 23 |
| `ssl` on memory, 256 KiB to a system call | 30 | 12 |
| pyOpenSSL on memory, by its public calls | 25 | 17 |
| **the same, calling OpenSSL on our own buffers** | 16 to 19 | 10 to 20 |

`ssl` makes one system call to send a record and two to receive it, and uses the system's OpenSSL,
which here encrypts 2.6 GB/s against 6 for the one inside `cryptography`. We took the last row
(1d382b4). It costs a dependence on `cryptography`'s C bindings and on one private name of pyOpenSSL.
All such calls are in `transport/openssl.py`, which checks that they exist when a node starts.

Not built: the kernel's TLS, which this kernel lacks; gRPC and Arrow Flight, which earlier trials had
put at 97 ms and more against 76 for plain `ssl` sockets; and large records of our own under keys from
the handshake, which would no longer be TLS.

## What the cluster said

The gain did not show at first, because [page faults](memory.md) cost more than all of TLS. With those
gone, the loops still took 90 ms a step. Three guesses were wrong:

| guess | result, side by side |
|---|---|
| chunks of 128 KiB, 512 KiB or 1 MiB in place of 256 | no gain |
| waking only when 1 MiB has come (`SO_RCVLOWAT`) | no gain |
| Reno in place of BBR on loopback (two processes only) | no gain with TLS |

`perf` then showed AES at 7% of a loop's time and the interpreter at 38%: some 7,000 Python calls for
each step at each end, run from caches that the payload had just emptied.

## Two loops in C

| side by side, CPU ms a step | hospital's loop | server's loop | pumps | all | steps/s |
|---|---|---|---|---|---|
| all in Python (4681865) | 39.6 | 51.6 | | 207 | 25.5 |
| **with `pump.c`** (047617a) | 11.6 | 25.4 | 41.4 | 188 | 28.9 |

The pumps run without the interpreter's lock, a thread for each payload, so a server's loop now
bounds it at about twice as many steps. The C code links to nothing: it is handed the functions of the
OpenSSL that is loaded already. Linking to the system's would have cost more in AES than the loops
save. Without a compiler the Python loops do the work, which they do for small payloads in any case.

Pumping the trunk's gradients too (1.15 MB) gained nothing: waking the thread costs what it saves.

## What is left

Moving a step still costs about 41 ms, half of it in the kernel. The arithmetic of the two large
layers is limited by memory, and we tried running the bottom two studies at a time so that it stays in
the cache: forward and backward took 21 ms against 26, but it changes the order of a sum, and so
would no longer equal plain PyTorch. Keeping the trunk's weights channels-last gained nothing that we
could measure.
