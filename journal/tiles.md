# Tiles: a step's arithmetic behind its bytes

**The problem.** Each stage of a step waited for the whole of the stage before. So the 20 to 30 ms of arithmetic came on top of
the two payloads' time on the wire. A prototype showed that the convolutions beside the cut can be computed a few studies at a time with the
same bits. But it knew the stand-in's layers, and a user's network may couple its studies in ways that no trial shows.

**We chose** to tile only a convolution that PyTorch's own `nn.Sequential` puts right beside the cut, with no hook on it or around it
(`learning/chains/sequences.py`). All other layers get the whole batch, and only their bytes stream.

All times are medians, in CPU ms for 32 studies, on one core of a shared AMD EPYC with AVX-512. Variants took turns step by step. The machine's speed
changed by half from minute to minute, and two processes with the same code differed by up to 4%. So compare only within a row.
Nothing here was measured over a real link, or on a machine whose cores were all training.

## What hides

`python -m benchmarks.step`. *Exposed* is the arithmetic before a payload's first byte or after its last. It is inferred from the stages' times.

| Network | All: whole, streamed | Exposed: whole, streamed | What is tiled |
|---|---|---|---|
| stand-in | 31.2, 31.7 | 31.1, **15.8** | both sides, both ways |
| `benchmarks/shapes/other.py`, float32 | 43.4, 43.4 | 43.4, **23.5** | both sides, both ways |
| the same, with its default sparse cut | 44.0, 43.4 | 44.0, **26.1** | all but the bottom going forward, as the size is announced first |
| `examples/networks/small.py` (BatchNorm) | 25.4, 25.8 | 25.4, 21.2 | the trunk's first layer, whose payload is too small to gain |
| the examples' ViT, with one layer | 245, 243 | 245, 238 | the patch embedding |

Of the stand-in's 15 ms, reading the next batch ahead is 2.5. The two at the server were also timed through a real fork, with an upload paced at 10 Gbit/s:

| | From the last byte to the features, ms | From their gradient to the first byte, ms | CPU ms of server and fork |
|---|---|---|---|
| neither | 8.5 | 12.7 | 23.5 |
| a head start | **5.9** | 12.7 | 24.3 |
| the gradient leaves early | 8.7 | **6.8** | 24.4 |
| both | 5.8 | 6.6 | 25.8 |

So the server pays for its words with the fork. That buys nothing where cores are short and no wire is slow.

## What each change saves in CPU time

Each figure is the ratio of a whole step's arithmetic to that of the code before all these changes, which is 1. The changes add up from top to bottom.

| Change | Stand-in | Other shapes, float32 | Other shapes, sparse |
|---|---|---|---|
| tiles; a user's trunk no longer copies its 12 MiB for a first convolution | 1.01 | 0.93 | 0.95 to 0.98 |
| zeros are left out and put back in C, not with NumPy's lists of places | does not apply | does not apply | 0.72 |
| a trunk's activations are hashed only if it draws a random number | does not apply | with the next: 0.86 | 0.67 |
| a hospital's state is copied once, and for a pass without its optimiser | 0.985 | | within the noise |
| no search for tied weights in a part that has none | 0.98 | | |
| a sparse tile is packed while it is in the cache | does not apply | does not apply | 0.64, beside 0.68 without it |

Apart from those, copying the stand-in's two payloads took 1.8 ms in tiles, and 3.1 ms whole, as a tile is still in the cache. With tiles of 1 or 2 MiB it took 2.7 ms, so they have 512 KiB.
A part that has only PyTorch's own layers is no longer deep-copied for each pass, which a profile had put at 0.5 ms for a bottom. In scoring, such a trunk also does without a copy of the activations.

**So the stand-in's passes are hardly cheaper, and the aim of halving them is missed.** The other shapes gain a seventh, or a third with their default cut.

## The roofline, and what binds

The stand-in's step has 1.66 GFLOP, which is 8.3 ms at 200 GFLOP/s. With 31 ms in all:

| | ms | What binds |
|---|---|---|
| the five products at the cut | 13.0 | Their floor is 6.1. They take 8.1 from the cache, so most of the rest is memory: 80 MiB. |
| the other convolutions and products | 3.5 | Their floor is 2.2. |
| GroupNorm and ReLU | about 3 | PyTorch's kernels, whose order of sums decides the bits |
| making and checking the studies | 2.4 | |
| Python, autograd, the head, the update, packing and hashing | about 9 | many items, of which none takes over 0.8 ms |

Beyond that, the server's side of the round trips to a fork takes 0.9 ms, and a fork meets 22 page faults in a pass. In steady state the arithmetic meets none.

## Which layers may be tiled

| Option | Verdict |
|---|---|
| Try the network on tiles, and compare | No trial shows what a `forward` does with other data. |
| Defer the convolution beneath autograd, and finish it when any other operation touches its result | Only reasoned through. `numpy()`, `data_ptr()` and compiled extensions read a tensor without an operation, and would see it unfinished. |
| Compute ahead, and use the result if the layer is then given equal inputs | Safe for any trunk, but the comparison reads 32 MiB, which is about what it would hide. |
| **Replace only plain layers of plain sequences** | No user's code can reach the tensors in between. |

The price is that a model with its own `forward` beside the cut is not tiled, and nor is a whole model that `cut_after` has cut. Those that we know have BatchNorm or attention there,
or compute for most of a second, as ResNet-18 does. Three ways round the rule needed a guard of their own:

- `register_backward_hook` on the next layer hooks the convolution's node, and may change the gradient after it has left. The node is asked for its hooks.
- A user may replace `nn.ReLU.forward` or `functional.conv2d` for the whole process. Nothing is tiled then.
- A layer before a frozen last convolution may give every pass the same buffer. That convolution is finished at once.

The weights' gradient is a sum over the batch. The prototype needed tiles that end where the kernel's shares do, which holds only for lucky shapes. The kernel now keeps its
unfinished chains between calls, and takes any number of studies.

## The head start is a cache

We first planned that a pass takes its workspace shortly before its upload ends, and gives it up if the upload stalls. That needs a timeout and a new state in the
memory's budget. Instead an *idle* fork is told how much has arrived, and stays idle (`trunk/head_starts.py`). Any other pass may take it. The pass reads a version that is about 6 ms older. If the upload then
stalls, the server keeps that version only while it is at most one behind.

A trial had five uploads at once through real forks, with stalls, 304 torn uploads, changes of version, and a fork killed every second. All 1,797 passes that ended had the
bits of whole batches, with float32 and with a sparse cut. The other 40 had lost their forks, and none of their gradients left whole.

## What gained nothing, or too little

| Tried | Result |
|---|---|
| A bit for each ReLU, in place of reading the activations again | With no gates at all, the bottom's backward pass fell from 3.9 to 3.5 ms. Marking the bits would probably take half of that. |
| Prefetching into the second or third cache | ratios of 1.005 and 0.994 |
| Taking all the channels of a narrow layer in one sweep | 0.15 ms on one layer of the stand-in, and nothing on the other shapes |
| Huge pages for the rooms | Copies into and out of shared memory took 4.3 ms, against 2.9 ms with huge pages. This kernel gives shared memory none, and refused `MADV_COLLAPSE`. It is worth about 1 ms where `shmem_enabled` allows them. |
| Postponing all weights' gradients until the activations' has left | Not built. It would hide 1.1 ms of the stand-in's other convolutions, and keep every layer's tensors until the end. The first layer's is made tile by tile, just before the tile is overwritten, so it needs no second buffer. |

## What is left

- A sparse payload's size is announced first, so its bottom must finish before the first byte leaves. That is 6 ms with the other shapes.
- The rounded formats cross whole.
- The hospital writes its 16 MiB to memory, although each tile is sent from the cache. A ring of tiles would need a transport that never sends a piece again.
