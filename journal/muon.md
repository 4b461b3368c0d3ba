# The time of a round with Muon

**The problem.** A round took 24 s with ResNet-50 and 390 s with ViT-B/16, nearly all of it in Muon. Damping formed the Gram
matrix of a matrix's rows even if it was tall: 3,072 × 3,072 for a layer of the ViT, and 2,304 × 2,304 for 8 columns of LoRA.

**The decision.** New runs compute the same function from the smaller side, and skip the mirrored part of each symmetric
product. Each matrix's step depends on that matrix alone, so the matrices can be divided among processes with the same bits.
Stored runs keep the first arithmetic, in `learning/first_muon.py`.

## The roofline

The work is float32 matrix products, which the portable kernels at first held to AVX2. A core of this AMD EPYC (Zen 5) does 32 such
operations a cycle, and reached 85 to 98 GFLOP/s on one large product. For a matrix with sides n ≤ m, a step takes:

| Products | Tall or square | Wide |
|---|---|---|
| symmetric, n × m × n | 2 | 2 |
| full, of the same size | 1 | 3 |
| symmetric, n × n × n | 20 | 25 |
| full, n × n × n | 5 | 5 |

A symmetric product of 768 rows, in strips of 96, costs 56% of a full one.

## What each change gains

`python -m benchmarks.muon resnet`, or `vit`, prints the processor time of a round's steps on one core. The machine had a load
of about 80 on 32 cores, so the times are noisy and too long. Three figures are from three runs in turn. The first row was
measured earlier, on the same kind of processor, and includes the rest of the round.

| Processor time in seconds, and operations | ResNet-50 | GFLOP | ViT-B/16 | GFLOP |
|---|---|---|---|---|
| The first arithmetic | 19.5 | | 390 | |
| The Gram matrix of the smaller side | 4.9, 3.2, 3.1 | 254 | 27, 26, 34 | 1,837 |
| Also: join both factors before they meet a tall matrix, and multiply by no identity | 3.2 | 239 | 22 | 1,620 |
| **Also: symmetric products in strips** | **2.4, 2.7, 2.5** | **172** | **18, 17, 16** | **1,101** |
| The roofline of the last row, at 90 GFLOP/s | 1.9 | | 12.2 | |
| Its slowest matrix | 0.55 to 0.68 | | 0.49 to 0.56 | |

The steps of ViT-B/16 with LoRA take 0.014 s. Those of the stand-in take 0.012 s, where they took 0.015 s.

The slowest matrix bounds a round that is divided among many cores, at about 0.6 s for either network. That is a projection
from one core, and the copying of the state comes on top.

## Python's lock, and the chains

With 18 owners a ViT's round still took 9 to 13 s, and a third of its processor time was in the kernel. We suspected fresh pages.
But a round in place took 7 to 8 s, and `perf` showed only futexes. PyTorch lets go of Python's lock for every slice and
transposition, about 15 times for each of 9,200 strips. Each hand-over wakes a thread, which is dear on a virtual machine.

So the step is now written in NumPy, which keeps the lock for a slice, and the chains write each strip where it belongs.
They also use AVX-512 with portable bits. These are rounds 2 to 4 in the fork alone, on a Zen 5 at a load of 28:

| ViT-B/16 | wall s | user s | kernel s |
|---|---|---|---|
| PyTorch, into a new state | 8.7 to 10.7 | 25 | 9.6 |
| PyTorch, in place | 7.1 to 8.3 | 24 | 7.3 |
| **NumPy and the chains, in place** | **1.8 to 2.6** | **9.6** | **1.5** |

ResNet-50 takes 0.7 to 0.9 s. On one core, each shape that we tried became about twice as quick, and a bottom's small matrix nearly three times.

## What failed

- **Treating the product of the Newton–Schulz factors as symmetric.** It is symmetric in exact arithmetic, and four more
  products would be halved. But its weak directions are 485 times as large as its strong ones, and mirroring moves the rounding of the
  former into the latter. For a gradient of rank 1, the step was 30% off the exact one, against 0.3% without. Random matrices did
  not show it, so `tests/learning/test_muon.py` tries low ranks.
- **Other strips.** A symmetric product of 768 rows took 5.6, 5.5, 5.6, 5.7 and 6.3 ms in strips of 64, 96, 128, 192 and 256 rows.

We did not try fewer iterations with other coefficients, or damping from a sketch of low rank. They would change what is learned,
and would need the update rule to be tuned again. bfloat16 is not portable.
