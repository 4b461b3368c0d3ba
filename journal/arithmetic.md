# What a step's arithmetic need not do

**The problem.** Arithmetic was two fifths of a step, and we suspected waste in our own code: layouts
changed at the cut, weights packed again, copies. `ONEDNN_VERBOSE=1`, PyTorch's profiler and `perf` found
little of that. The time was in two slow kernels that every network meets, and in going over the 16 MiB
more often than needed.

**The decision.** Large matrix products go through oneDNN (`products.py`). For a time the gradient of a
convolution's filters was made by a loop in C, which the figures below include and which [we have
removed](#the-loop-in-c-is-removed). The stand-in's
own first layer, with its sum in NumPy, is gone: it is now a plain `nn.Conv2d`.

All times are CPU ms on a shared AMD machine, whose speed varied by half from minute to minute. So the
options ran in turn in one process, or as two processes on one core. Compare within a row only.

| the stand-in, no sockets: medians of six pairs | 0.1 | now |
|---|---|---|
| making the studies, and the bottom forward | 7.8 | 6.3 |
| the trunk forward | 10.0 | 10.1 |
| the head | 1.2 | 1.3 |
| the trunk backward | 19.3 | 17.0 |
| the bottom backward | 11.0 | 5.4 |
| the hospital's update | 1.3 | 1.4 |
| **a step**, with adding its gradient to the round's | **51.0** | **41.8** |
| a round's new version | 15.5 | 11.9 |

Three pairs of clusters ran side by side on six cores, with and without these changes (`python -m benchmarks
splitledger --hospitals 5 --servers 2 --steps 600`). Passes took 72, 68 and 73 ms before, and 58, 57 and 62
after; whole steps 178, 168 and 180, against 161, 156 and 171. The machine was too busy for steps a second
to differ. A step of ResNet-18 fell from 1.57 s to 1.43, and one of DenseNet-121 by less than its noise.
Their rounds fell from 1.44 s to 0.75, and from 0.73 to 0.46.

## The filters' gradient

With AVX2, oneDNN has only an older kernel for it, and sums the biases in a second reading. We had given up
[tiles](numerics.md#the-bottoms-backward-pass) because they change the order of a sum. But on one thread
that order is the plainest there is: one chain of fused multiply-adds for each weight, place after place.
A loop of our own can carry that chain from one tile to the next, and its first version had the same bits.

| 32 studies, cold caches, medians of 15 | PyTorch | ours, fetching nothing ahead | **ours** |
|---|---|---|---|
| the stand-in's bottom, with its ReLU | 10.5 | 4.9 | 4.4 |
| the stand-in's first layer of the trunk | 5.8 | 4.1 | 3.8 |
| VGG's first layer, with its ReLU (8 studies) | 31.3 | 10.6 | 8.2 |
| the 7×7 stem of ResNet and DenseNet | 38.5 | 30.6 | 27.8 |
| DenseNet's 3×3, 128 to 32 channels | 33.8 | 30.1 | 28.4 |
| ResNet's 3×3, 64 channels | 33.1 | 29.4 | 26.8 |
| ResNet's 3×3, 512 channels | 45.1 | 38.6 | 36.7 |

The order is not always that one: of 600 random layers, 380 agreed. So no rule says which are ours. Each
shape is tried once in each process, which cost the stand-in's first step about 60 ms, and a machine without
a compiler has the same bits. Layers of one pixel never are ours, though the loop took 6.4 ms against 16.7
on one: other bits would make the compiler a part of the numerics.

A test showed that oneDNN's fused ReLU turns NaN into zero, so it is given only finite numbers.

## The loop in C is removed

All the figures above came from one AMD machine. An independent measurement of 0090297, the last commit with
the loop, used an Intel processor with AVX-512:

| CPU ms a step, single runs | with the loop | without it |
|---|---|---|
| the stand-in's arithmetic | 37 | 43 |
| ResNet-18 | 1,583 | 1,488 |
| DenseNet-121 | 3,027 | 2,923 |

So the loop helped the stand-in, which nobody needs to train, and slowed the networks that users do train. The
same review found networks whose weights depended on whether the loop had been compiled, although each shape
was tried first. We deleted 370 lines, and the stand-in pays about 6 ms a step.

## Whole convolutions in C: not kept

The same loop with its roles exchanged makes the forward pass, and the inputs' gradient where windows do
not overlap. It had oneDNN's bits too.

| | oneDNN | ours |
|---|---|---|
| the stand-in's bottom, forward | 6.2 | 5.6 |
| its first layer of the trunk, forward; backward | 6.9; 5.0 | 4.9; 3.3 |
| the 7×7 stem, forward (8 studies, as below) | 8.1 | 7.2 |
| 3×3 with 64 channels; with 256 | 6.6; 6.7 | 7.1; 8.4 |

That is 4 ms for the stand-in, and a loss on the layers that real networks are made of. It would have been
a kernel for the stand-in alone.

## Matrix products

| | MKL, pinned (SSE2) | **oneDNN, AVX2** | NumPy's OpenBLAS, held to Haswell |
|---|---|---|---|
| 25×25 by 25×25 | 0.008 | 0.027 | 0.007 |
| 128×128 by 128×128 | 0.25 | 0.11 | 0.08 |
| 32×1536 by 1536×128 | 0.76 | 0.25 | 0.28 |
| 784×384 by 384×1536 | 46.0 | 15.1 | 15.1 |
| Newton–Schulz on the stand-in's trunk | 8.3, 9.3 | 4.8, 4.6 | |
| a transformer layer, 8 × 196 tokens of 384, both ways | 619, 599 | 259, 260 | |

Both gave the same bits under qemu as an Intel Haswell and as an AMD Rome. OpenBLAS would have made NumPy's
version a part of the numerics, and PyTorch's is already. oneDNN might cut a sum up by the size of a cache,
so we tried it on 70 more shapes in two layouts, and all agreed. `tests/learning/test_products.py` holds a
digest for anyone with a real Intel processor, which we lacked. Small products stay with MKL, and so do
batched ones and those inside attention.

The kernel is replaced for the whole process, and not layer by layer. That reaches Muon and a user's own
`@`, and the unsplit network of the equivalence tests still has the same bits as the split one. The
`unsplit` benchmark builds no network through us, and keeps MKL.

## What was not the matter

| guess | found |
|---|---|
| the wire's layout is changed at either end | No. oneDNN reads and writes it as it is. |
| weights are packed again for each pass | They are, in less than 0.04 ms each. |
| the heap is trimmed, and its pages fault again | Not once in 600 steps. It faults only while it grows. |
| `functional_call`; checks for finite numbers | 0.3 ms a step each, under a profiler. |
| making studies | 2.1 ms, now 1.5 with the same bits: dice are drawn at once, and a chest without marks is not copied. |
| safetensors | It copies twice on the way in. A round now does without the second where alignment cannot matter. |
