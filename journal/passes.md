# Passes: compiled norms, and what a pass adds to its products

**The problem.** In bfloat16, the long sums of [`norms.py`](norms.md) took about a quarter of ResNet-50's pass: a profile showed PyTorch's
`add`, `mul`, `sum` and conversions, each with a sweep of its own over 100 MB. And the stand-in's step took three times its products' floor.

All figures are CPU time on one core of an AMD EPYC (Zen 5, with AVX-512 and its BF16, but **no AMX, which was not measured**). The machine was shared,
at a load of 25 to 50 on 32 cores. The same kernel took 1.9 ms in one minute and 2.7 ms in the next. So variants took turns, and only figures from one
table can be compared. No whole job was timed.

## Real trunks

`python -m benchmarks.passes`, in seconds: the median and the range of three passes. ViT-B/16 had 8 studies, which makes a server's own costs count four times.

| | ResNet-50, 32 studies | ViT-B/16, 8 studies |
|---|---|---|
| a server's fork, `portable` | 5.98 (5.79 to 6.33) | 6.96 (6.73 to 7.72) |
| `native` | 6.30 (6.13 to 6.38) | 7.01 (6.76 to 7.05) |
| `bfloat16` | **3.75** (3.61 to 3.89) | **4.37** (3.87 to 4.84) |
| bare PyTorch, float32 | 6.61 (6.53 to 6.66) | 12.77 (12.32 to 13.72) |
| bare PyTorch, bfloat16 | 3.55 (3.19 to 3.62) | 4.47 (3.73 to 4.55) |

So bfloat16 gives 1.6 times the speed here, and `native` nothing. An earlier run had ResNet-50's portable fork at 6.49 (5.86 to 7.50), beside 6.52 for bare PyTorch.
The bare ViT in float32 is probably slow because MKL makes its products on an AMD processor.

We expected to find copies, hashing and page faults in the fork. In a profile of ResNet-50's bfloat16 pass, hashing had 0.2%, the gradient's norm 0.3%,
NumPy's packing 0.5%, Python 2.5% and the kernel of Linux 2.6%. Only the norms were worth removing.

**`preflight` times the job's own trunk** with each profile, on up to 8 studies. Instructions alone do not decide it: with the same AMX, bfloat16 had halved
ResNet-50's pass and slowed the stand-in's. A trunk whose pass takes under 0.25 s is not timed again. For ResNet-50 the check takes 75 s.

## The norms

| Option | Verdict |
|---|---|
| Mean and variance in one sweep | Not built. It would spare one of the forward pass's four trips to memory, and no stored job could use it. |
| **PyTorch's order of sums, compiled** (64a13e83) | Three sweeps forward and two back, at about 26 GB/s, which is what a core gets from memory. |

PyTorch adds columns that are left over from a multiple of 32 or 64 in another order, and divides columns among threads. So a stored job gets the kernel only for
BatchNorm with a multiple of 64 channels and one thread. Arithmetic 4 gives it every BatchNorm and GroupNorm whose maps lie channels last, frozen ones too.

| ResNet-50, three passes each | before | arithmetic 3, compiled | arithmetic 4 |
|---|---|---|---|
| bfloat16 | 4.95, 4.55, 4.63 | 3.86, 3.60, 3.90 | 4.23, 3.72, 3.43 |
| portable | 6.86, 6.53, 6.46 | 6.29, 5.89, 5.60 | 6.14, 5.74, 4.85 |

The first two columns had the same digests. The later columns also have the changes below, which hardly touch so large a trunk.
Our first sweep took four rows at once, to keep its sums in registers. That was 1.6 times as quick as one row in the cache, and half as quick from memory.
Prefetching made up only part of it. The kernel now chooses by the matrix's size.

A test compared ten steps of Adam with oneDNN's, within 1%, and the new norms failed it. Against float64, over four seeds, oneDNN itself was off by 1.2% to 3.9%,
the old arithmetic by 0.04% to 3.8%, and the new by 0.3% to 3.6%. The test now compares with float64. It still holds only for some seeds.

## Small networks

A whole step's arithmetic, as in `python -m benchmarks.step` with tiles. Three processes of each kind took turns for 100 steps. These are their medians, in ms.

| | before | after all but the last change below |
|---|---|---|
| the stand-in | 25.6, 25.7, 25.2 | 24.0, 23.9, 23.6 |
| `benchmarks/shapes/other.py` | 41.6, 41.1, 41.0 | 37.1, 36.5, 36.7 |
| `examples/networks/small.py` | 24.4, 24.2, 23.9 | 20.9, 20.9, 20.8 |

**So the stand-in gains only 7%, and the users' networks 11% and 14%.** Two processes with the same code differ by up to 4%, which is as much as one change gains.

| Change | By itself |
|---|---|
| compiled norms (64a13e83) | The three steps took 1.015, 0.993 and 0.974 of their time, in one run. Only the last is likely to be real. |
| *stretches*: convolutions, norms and ReLUs as one node, with the same bits (64a13e83) | In that run, the stand-in's trunk fell from 14.4 to 13.6 ms, and the other shapes' from 25.7 to 25.2. |
| one loop over a list of terms, for a layer with up to four channels (03f74df8) | The stand-in's bottom went forward in 1.49 ms, from 1.83. ResNet's stem took 3.33, from 3.89, and a patch embedding 0.78, from 0.92. |
| wide vectors for the lists of pixels (03f74df8) | about 2% of the weights' gradients at the cut |
| finite values by NumPy, a compiled gradient norm, no seed for a lone gradient, no search for known labels if all are known, and our layers hidden from `KeyedDraws` (b1b4fd62) | Together 1.5% and 3% of the stand-in's step in two pairs, and 3% and 4% of the other shapes'. They were not timed apart. The seed is back, as doing without it needed a private function of PyTorch. |
| a narrow layer's weights' gradient in one sweep | The trunk's first layer went back in 4.96 ms, from 5.12. [It had once seemed too little.](tiles.md#what-gained-nothing-or-too-little) |

## What binds

Of the stand-in's 24 ms, the kernel has about 14. Its floor of 8.3 ms assumes 200 GFLOP/s, which large layers reach only while the machine is quiet.
The virtual cores probably share their multipliers in pairs. Making the synthetic studies takes 2 ms. We wrote no kernel for that, as no user would gain.
The other 8 ms are Python and PyTorch's dispatch, in some 60 functions of which none takes 0.7 ms. They run with cold caches, as 16 MiB pass between any two of their calls.

## What gained nothing, or too little

Two builds of the kernel took turns in one process, on the same memory.

| Tried | Result |
|---|---|
| A bit for each ReLU | Without any gates, the bottom's weights' gradient took 1.63 ms, against 1.91. Marking the bits would take some of that. |
| Listed terms for layers with 8 or 16 channels | up to 10% slower |
| Panels of 32, 64 or 96 pixels, in place of 128 | 1% to 20% slower |
| Boxes of one study, so that the trunk's first layer goes back within the second cache | 4.01 ms, against 3.91, and other bits |
| Transposing weights eight by eight | No change in 10 of 12 products. |
| Prefetching the rows of a wide weights' gradient | Between 4% quicker and 14% slower. We had guessed that memory kept it at 70% to 80% of the peak. A profile showed the copies into strips. |
| Strips of 16 or 32 channels | 0 to 5% of those gradients, which is within the noise |
| Non-temporal stores | Not built. A bottom's tile is sent from the cache, and the trunk's gradient replaces lines that it has just read. |
