# Where one machine lost a fifth of its speed

**The problem.** On one machine the main job made 0.79 of the steps a second of 0090297, and the target was 0.9. We had blamed the three
deleted native modules, the process for each pass and the ledger's fourth member, but had not told them apart.

**The decision** (8b45c98). A large payload's first KiB is sent with its message, so that the other TLS records start in the middle of a page.
That mends the one cause that was an accident. The other causes are the price of choices that we keep.
[The results](results-before-0.2.md#against-0090297) have the speed that follows.

## The causes

We took the modules out of 0090297 one at a time, by deleting their compiled files. Each version ran
`python -m benchmarks splitledger:FOLDER --steps 3000` three times in turn, on 32 cores of an AMD Zen 3 with OpenSSL 3.0. The host took processor time away
during the first two turns, so the threads' figures are those of the third.

| CPU ms a step | 0090297 | without `aes.c` | without `filters.c` too | 52ac581 |
|---|---|---|---|---|
| a hospital's passes | 28 | 27 | **43** | 42 |
| the trunk's passes | 41 | 40 | **49** | **53** |
| the pumps at both ends | 60 | 58 | 63 | **79** |
| the event loops | 40 | 38 | 44 | 49 |
| etcd | 4 | 3 | 4 | **8** |
| all threads | 188 | 180 | 221 | 247 |
| all threads, in the first two turns | 220, 202 | 210, 216 | 242, 241 | 282, 282 |

| cause | CPU ms a step | what we did |
|---|---|---|
| `filters.c` is gone | 25 or more | Nothing. The loop [slowed real networks](arithmetic.md#the-loop-in-c-is-removed). |
| TLS records were copied between badly aligned places | about 13 | Mended, as below. |
| The ledger has a fourth member, and group commits collect for 16 ms and not 32 | about 8 | Nothing. The first [makes entries final](finality.md). The second [helps on real links](flow-control.md), and the median staleness is now 53 and not 69. |
| Each pass has a process, which copies the gradient into its slot | about 4 | Nothing. A crash costs one step. |
| AES-256 has replaced AES-128 | about 3 | Nothing. The host chooses the cipher. |
| `aes.c` is gone | none on Zen 3, which has no AVX-512 | Nothing. On a Zen 5 with OpenSSL 3.0 this is the largest cause, at about 19 ms of a difference of 43. |

## The copy that Zen 3 makes slowly

Our first guess had been that `aes.c` explained the pumps, but `aes.c` declines to run on this processor. We then suspected the cipher, and
the wider window of a new connection. Five clusters ran at the same moment, three times. The table has the medians of a hospital's pumps.

| | 0090297 without both modules | 52ac581 | without the wider window | with AES-128 |
|---|---|---|---|---|
| CPU ms a step in user mode | 21.9 | 31.1 | 30.4 | 29.0 |

The cause was tcmalloc. A tensor begins at the start of a page, and under tcmalloc so does OpenSSL's buffer, in which a record's content
begins a few bytes further on. glibc 2.36 copies a record with the instruction `rep movsb`, which on Zen 3 is very slow when the target lies just
after the source within a page. Records are 16 KiB long, so every record of a payload met that case. We timed `session.c` alone, between two processes:

| CPU ms to send 16 MiB, medians of six | Zen 3 |
|---|---|
| with glibc's allocator | 10.1 |
| with tcmalloc | 17.2 |
| with tcmalloc, and `GLIBC_TUNABLES` set so that `rep movsb` is not used | 10.6 |
| **with tcmalloc, and the payload beginning 1 KiB into a page** | 11.2 |

We chose the shift, because it works however a node is started, and the setting would have been needed in `run`, the systemd unit and the container.
A Zen 5 showed no such effect.

## What else was tried

None of these was kept, and none has a commit.

| option | result |
|---|---|
| The threads that wait for a pass run at the usual niceness. | 87, 106 and 106 steps a second, against 83, 85 and 108. The host's load explains the second pair. |
| The same, with three credits for each server and not two. | 77, 112 and 108 steps a second, and a median staleness of 73 and not 53. |
| Huge pages for a pass. The forks have none, as Linux splits a huge page that a fork writes to. | One step in one process took 49 and 51 ms with huge pages, and 49 and 46 without. |
| NumPy adds up the gradient of a convolution's biases, which oneDNN does slowly. | It saved 2.4 ms on Zen 5, with the same bits for the stand-in's bottom. But the order of oneDNN's sum depends on the kernel that it chooses, so other networks' bits could change. |
| A ReLU's gradient is computed in place. | It saved 0.8 ms. |

## A server's memory

The worst server's RSS is about 840 MiB, where 0090297 took 585, and we found nothing cheap to give back. The nursery holds 304 MiB, nearly all of which is PyTorch.
Each fork has 36 MiB of its own. The server's own process peaks at about 300 MiB, which includes a slot of 16 MiB for each fork.
Threads shared the memory that they had freed, and processes cannot.
