# Keeping RSS within the budget

**The problem.** A server's memory budget counts what its passes hold, but a machine runs out of what the
*process* holds, its RSS. The drill with 40 hospitals, 16 servers and a budget of 128 MiB failed: held
bytes peaked at 126 MiB, and RSS rose 167 to 279 MiB above idle, where 160 is allowed.

**The decision.** A node [uses tcmalloc](#tcmalloc-in-place-of-our-heap) where that is installed, and otherwise hands
its large blocks back. Until 0090297 they had [a heap of their own](#a-heap-for-large-blocks), in C. We first handed back every large buffer at once, which kept the bound and proved to be the largest
cost of a step. Then we kept them within an allowance (b4d0357), which cost 200 MiB and could hide a leak.

## The cause

To spare page faults we had told glibc to keep 16 MiB blocks on its heap. Blocks of a megabyte or so
(gradients, weights) then settle in the holes that the large ones leave, the next large one no longer
fits, and the heap grows. We had assumed that with one arena the heap could be no larger than what was
once in use at the same time.

## Options

Filling a 16 MiB buffer took 0.35 ms when it was reused, 16 ms when freshly mapped in small pages,
and 1.9 ms in huge pages.

| on 20 hospitals and 6 servers, 128 MiB each | above idle, trunk | peak RSS, hospital | hospital CPU |
|---|---|---|---|
| all on the heap (0618a72, the failed drill) | up to 279 MiB | 759 MiB | |
| trunk servers map large blocks afresh, in huge pages (040790a) | 101 to 108; the closer 144 | 889 MiB | 165 ms a step |
| hospitals too (ebc3c10) | 104 to 118; the closer 148 | 453 MiB | 182 ms a step |

A pool of our own would cover receive buffers but not the tensors that PyTorch allocates, and was not
built.

## Chosen at first

Both kinds of node map blocks of 4 MiB and more afresh. It costs a hospital a tenth more CPU (single
runs on a busy machine), and lets forty of them fit in half the memory. Where huge pages are switched
off altogether it costs about 14 ms a buffer. Replay and the baselines have no budget and keep the
heap.

## The drill failed again

At full size the *closer*, the server that [closes the rounds](rounds.md), still rose 189 MiB above idle
on a budget of 128: the smaller trial had hidden what summing for 16 servers takes. A quarter of a large
budget covers that, but not of a small one. So a budget below 256 MiB now gives up the difference (128
leaves 96 for passes), and the closer fetches fewer gradients at once (a95aa7c). A budget of about one
step cannot keep within its quarter.

## Mapping afresh was the largest cost of all

"A tenth more CPU" was measured on a machine with memory to spare. A virtual machine hands free pages
back to its host, and then a fresh 16 MiB costs up to hundreds of milliseconds. With 15 hospitals and 6
servers (`python -m benchmarks splitledger`), single runs, of which 307 and 228 were still on `ssl`:

| | CPU ms a step | of which in the kernel | hospital RSS |
|---|---|---|---|
| mapped afresh (ebc3c10's way) | 216, 307, 362 | 66, 147, 213 | about 400 MiB |
| all on the heap, without a limit | 228 | 73 | 510 to 770 |
| **on the heap, trimmed beyond an allowance** (b4d0357) | 198, 205 | 52, 54 | 535 to 680 |

So nodes keep freed memory again, and each pass first hands it back if the process has outgrown its
allowance: three quarters of the budget at a server, six tensors for each step in flight at a hospital.
A small budget is thus trimmed all the time, as before, and a large one seldom. An allocator with size
classes, such as jemalloc, would need less for the same effect, but has to be loaded before Python.

## A heap for large blocks

Credits bound the passes that a node runs, yet each still grew until it met its allowance. So the extra was
holes, and not passes. `heap.c` is preloaded, and takes every block of 4 MiB and more, PyTorch's too, from one
range of huge pages in which nothing small lies. Nothing is trimmed any more, so a leak would show.
PyTorch's own hook for an allocator is C++, and would need PyTorch at build time.

Single runs of `python -m benchmarks`, at load averages of 30 to 75, which leave the speeds meaningless:

| hospitals, servers | | peak RSS in MiB: the worst server | the worst hospital | CPU ms a step |
|---|---|---|---|---|
| 10, 4 | `first-working` | 509 | 493 | 219 |
| | the allowance | 742 | 712 | 169 |
| | **a heap for large blocks** | 672 | 465 | 174 |
| 40, 16 | `first-working` | 482 | 468 | 264 |
| | **a heap for large blocks** | 604, 555 | 469, 462 | 175, 165 |

A hospital is now level with `first-working`. So is the median server, at 490 MiB, but **the worst is not**. A
server holds about 360 MiB beside its large blocks. Those are 82 to 114 MiB at most servers, and about 200 at one
or two. They reach that in the job's first seconds and then stay flat, so a dozen blocks were really in use at
once, as the budget allows. Three changes were tried against that, and left out:

| | the worst server |
|---|---|
| a hospital goes where it is redirected, even before the news has that server ready | 562, 525 |
| no server is given more than its credits for being quick | 558, 605 |
| no [step is overdue](scheduler.md), and so without a credit, before 10 s | 518, 543 |

None shows the cause. A smaller `trunk_memory_mib` bounds the peak, whatever that is.

## tcmalloc in place of our heap

Only the loader can replace `malloc`, so a node executed its own command again with `heap.c` preloaded. An independent
review found that this never ends under a setgid Python, whose loader ignores the request. We deleted both, and
compared what needs no C of ours.

The job was `python -m benchmarks splitledger:VERSION --hospitals 8 --servers 3 --steps 800`, on 8 cores of an AMD EPYC
with glibc 2.36 and OpenSSL 3.0. The four versions ran in turn, three times. Other work kept the load average near 35,
so steps a second mean little, and we compare processor time. The table has medians, and ranges in brackets.

| | CPU ms a step | of which arithmetic | of which moving | peak RSS in MiB: server | hospital |
|---|---|---|---|---|---|
| 0090297, with `heap.c`, `aes.c` and `filters.c` | 119 (115 to 120) | 48 | 26 | 528 | 465 |
| **tcmalloc, with PyTorch's huge pages** | 139 (137 to 153) | 57 | 39 | 518 | 495 |
| glibc keeps every block, by `mallopt` (b5546ca) | 148 (148 to 149) | 62 | 42 | 541 | 617 |
| **without tcmalloc: glibc hands large blocks back** | 163 (148 to 166) | 67 | 47 | 496 | 490 |

Two ways of giving glibc's heap huge pages were tried in fewer runs. With PyTorch's `THP_MEM_ALLOC_ENABLE`, a step took 141
and 143 ms, but a hospital grew to over 800 MiB. Advising huge pages for the whole heap gained 1 ms of 221 in one crowded run.

So whatever starts a node preloads tcmalloc: `run`, the systemd unit and the container. A node that has no tcmalloc
hands its large blocks back, although keeping them would be quicker. Keeping them is what failed the drill at the top
of this page, and the budget must hold on every machine. With paused hospitals and a budget of 128 MiB, a server's RSS
may rise 160 MiB above idle. In single runs it rose by:

| hospitals, servers | tcmalloc | handing back |
|---|---|---|
| 10, 4 | 131 MiB | 109 MiB |
| 40, 16, as in the drill | 98 MiB | not run |

**One machine has lost more than we wanted.** The aim was 0.9 of the speed of 0090297, and 119 ÷ 139 is 0.86. We had
expected the allocator to decide that. But the 13 ms more for moving match the loss of `aes.c` on OpenSSL 3.0, and
most of the 9 ms more for arithmetic match the loss of `filters.c`. [OpenSSL 3.5](public-tls.md) should return the first
of these, which would give 0.94. We have not measured that. On a processor without AVX-512,
[tcmalloc itself slowed the moving](lost-speed.md#the-copy-that-zen-3-makes-slowly), which is now mended.
