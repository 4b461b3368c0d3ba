# Convolutions with portable bits at full speed

**The problem.** A replay needs the same bits on every machine, so oneDNN was held to AVX2 and MKL to SSE2. In the main job on a
Zen 5, a hospital's passes cost 37 CPU ms a step and the trunk's 47. Their arithmetic is 0.42 and 1.24 GFLOP. A core makes 200 GFLOP/s
with AVX-512 and 100 with AVX2, and reads or writes the cut's 16 MiB in about 1 ms. So the floors are 2 and 8 ms.

**The decision.** Runs with arithmetic 2 compute convolutions, matrix products and attention with one kernel of our own,
`learning/chains/`. Vectors lie along the output channels, so each result is a chain of fused multiply-adds in an order that only the
shapes decide. The price is about 1,100 lines of C, and a compiler or a wheel for every node that computes.

Unless a table says otherwise, figures are from a virtual Zen 5 that had other work. Compare them only within a row. No Intel
processor was tried, and an earlier loop in C lost on one.

## The options

CPU ms of a step's arithmetic, hospital + trunk, from `python -m benchmarks.step`. They include 1.5 ms to make the studies, and the
hospital's update. The first and last columns took turns in one process. A cluster's cores share more cache, and pay more.

| | oneDNN held to AVX2 | oneDNN native | the chains |
|---|---|---|---|
| the stand-in | 17.8 + 24.2 | 15.2 + 21.1 | **8.3 + 11.8** |
| other shapes | 16.5 + 29.5 | 16.2 + 25.2 | **11.6 + 16.8** |
| `examples/networks/small.py` | 9.7 + 8.1 | 9.2 + 7.2 | 9.5 + 6.3 |

The other shapes gain 1.62 times, which is 0.78 of the stand-in's 2.09. Their 24 and 40 channels leave lanes empty. The small example
gains only 1.13 times, probably because its convolutions were a small share of its step.

**oneDNN's native kernels at the hospitals too** (f5fafc5f) lost. They save a quarter of what the chains save, and would tie every
hospital to the servers' kind of processor. A trunk with `numerics.trunk = "native"` now has the chains as well:

| ms a pass, one thread, `benchmarks.chains --kernels native` | ResNet-18 | DenseNet-121 | small ViT | U-Net | ViT-B/16, 2 studies |
|---|---|---|---|---|---|
| oneDNN with AVX-512 | 641 | 1,478 | 1,003 | 444 | 1,596 (1,370 to 1,651) |
| the chains | 521 | 1,306 | 806 | 427 | 1,650 (1,620 to 1,740) |

## Real networks

Ms on the clock for a forward and a backward pass, portable oneDNN : the chains, in turn, from `python -m benchmarks.chains`.
The first table is from a quiet EPYC without AVX-512, at e6c00bec, before attention was chained. It has the median of three runs,
and in brackets the run in which the chains did worst.

| no AVX-512 | one thread | four threads |
|---|---|---|
| ResNet-18 | 1,699 : 1,379 (1,675 : 1,379) | 781 : 607 (721 : 617) |
| ResNet-50 | 3,974 : 3,373 (4,129 : 3,590) | 1,729 : 1,366 (1,780 : 1,619) |
| DenseNet-121 | 3,136 : 2,746 (3,222 : 2,875) | 1,602 : 1,280 (1,319 : 1,292) |
| small ViT | 2,419 : 2,160 (2,469 : 2,673) | 1,246 : 1,075 (1,202 : 1,075) |
| U-Net | 851 : 753 (844 : 753) | 388 : 332 (348 : 299) |
| 3D U-Net | 599 : 403 (561 : 403) | 339 : 205 (330 : 205) |

A network that cannot take its input channels last pays for transposing at every layer. ResNet-18 then took 1,942 : 1,608 ms, and
DenseNet-121 gained nothing, at 3,445 : 3,500.

The Zen 5's figures are single runs of one to three passes. Those marked † were taken before prefetching was added.

| Zen 5 | oneDNN held to AVX2 | the chains held to AVX2 | the chains |
|---|---|---|---|
| ResNet-18 † | 1,676 | 1,498 | 744 |
| ResNet-50 † | 3,708 | 3,515 | 2,061 |
| DenseNet-121 † | 2,926 | 2,794 | 1,645 |
| U-Net † | 795 | 764 | 544 |
| 3D U-Net † | 568 | 456 | 374 |
| small ViT | 2,143 | 1,685 | 1,011 |
| ViT-B/16, 2 studies | 2,913 | 2,288 | 1,460 |
| ResNet-18, four threads, at a load average of 150 | 2,986 | 2,076 | 1,427 |
| ResNet-50, likewise | 5,421 | 4,079 | 3,116 |

At that load one way's passes differed by up to 2.5 times, and ResNet-18 on one thread gave 3,604, 4,352 and 2,387 ms.

The gradients had the same digests on both processors: for six networks with one thread, and for both ResNets with four. Chained
attention has been compared only between the three paths of the Zen 5.

## What each change gained by itself

| change | measured on | before | after |
|---|---|---|---|
| the chains in place of oneDNN | the stand-in's passes | 52.9 ms | 29.0 |
| one prefetch for each term, paced to cover the pixels ahead | a 4×4 layer of stride 4, forward | 4.3 ms | 1.6 |
| | a product of 6,272×192×768, the inputs' gradient | 15.0 ms | 9.6 |
| prefetching the target, where that is the larger | the same 4×4 layer, the inputs' gradient | 2.7 ms | 2.2 |
| a bottom's first ReLU inside its convolution | the stand-in's bottom | 13.1 ms | 10.6 |
| the activations' gradient written over the activations | the stand-in's trunk, backward | 10.2 ms | 8.8 |
| attention and `bmm` on the chains | the small ViT, as a share of oneDNN's time | 0.86 | 0.47 |
| masks for channels that do not fill a vector | 3 to 20 channels, forward | 2.2 ms | 1.75 |

Large layers now make their outputs and their inputs' gradient at 80 to 100% of the peak, and their weights' gradient at 60 to 100%. What
remains of the stand-in's step is flat: the kernel has a little over half, Python a fifth, and PyTorch's other layers a sixth.

## Design

- **Nothing is padded.** Pixels are grouped by the taps that reach them. The same grouping gives a strided layer's gradient and a
  transposed convolution, and no offset can leave a tensor. On 4×4 maps it also skips 31% of a 3×3 filter's work. Under
  AddressSanitizer and UBSan, 26,000 calls with unrelated shapes and with strides, paddings and dilations up to 2³¹ − 1 found no fault.
- **A weight's gradient is up to 64 chains,** which are added in order. A first layer has 800 weights and 131,072 pixels, so one chain
  each would leave nothing to divide among threads.
- **The kernel lies beneath autograd,** as the CPU kernel of `aten::convolution`. Export, tracing, autocast and second derivatives
  needed no change.
- **The threads are PyTorch's,** through `torch_parallel_for`. The chains' bits do not depend on their number. Those of BatchNorm and
  other layers still do, so `threads_a_pass` stays a term of the run.
- **A run no longer has the very bits of plain PyTorch,** whose convolutions add in another order.

## What failed, and wrong guesses

- The prototype found that prefetching gained nothing. It worked on two studies at a time, which stayed in the cache. On whole batches
  prefetching was the largest gain after the kernel itself.
- Unrolling the weights' loop twice made GCC spill its sums with AVX2: 36 ms against 27 for a 3×3 layer of 64 channels.
- Prefetching into the second cache in place of the first made no difference.
- PyTorch's gradient of softmax has other bits with one thread than with three. Attention subtracts and multiplies instead.
- To send the activations' gradient before the weights' gradients are computed was not built. Those now take about 3 ms, and the first
  layer's needs the activations that the gradient overwrites.
- The synthetic studies still take 1.5 ms a step. They are NumPy's additions of cropped pictures, and no real job makes them.
