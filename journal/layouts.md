# How maps lie in memory

**The problem.** Every part was given its input channels last. An independent review found two networks that
this broke. A strided 1×1 convolution on fewer than 8 channels made `run` exit with status 139 and no message.
And `x.view(len(x), -1)`, which is in most older models, raised an error.

**The decision.** Channels last is now an optimisation that a part may decline. Each part is tried that way as
the network is built, and a part that fails is given plain tensors. The crash is fixed where it happens, in
`learning/shortcuts.py`. A user's network first runs in a child process (`crashes.py`), so that the next
crash of this kind is explained.

## Plain tensors everywhere: not chosen

That would have been the least code. These are CPU ms for one forward and backward pass of the whole network,
with pinned kernels and scans of 128×128 pixels, on one core of an AMD EPYC. The two layouts ran in turn in one
process, and each figure is the median of 5 to 15 passes.

| network | plain | channels last |
|---|---|---|
| the stand-in, 32 studies | 87 | 54 |
| MONAI's ResNet-18, 8 studies | 458 | 429 |
| MONAI's DenseNet-121, 8 studies | 1,376 | 1,200 |
| MONAI's EfficientNet-B0, 8 studies | 527 | 399 |

So users' networks would have been 7% to 32% slower. Nor would the crash have gone, because a network can make
its own maps lie channels last, as any `permute` of a ConvNeXt block does.

We did not build two other designs. A setting would leave the quicker layout to those who had read about it.
Turning a failed `view` into `reshape` would silently lose a change that the network makes through the view.

## The crash

We ran 1,535 random convolutions of one to three dimensions in plain PyTorch 2.13 with oneDNN held to AVX2, each
in a process of its own, and compared the two layouts. No layer gave wrong numbers, and 23 crashed. All 23 were
two-dimensional, 1×1, strided, unpadded and without groups, and had fewer than 8 input channels. Three of them
were transposed convolutions, which the review had not found. None of the first 13, for which we kept the
details, crashed unless the weights' gradient was asked for.

A trial cannot find this fault, since a corrupt heap need not crash at once. So `shortcuts.py` gives plain tensors
to the backward pass of every strided 1×1 convolution whose channels are not multiples of 8. With it, none of 502
random layers crashed, most of which were 1×1 and all of which were strided.

## The child is a fork

A fresh Python would import PyTorch again, which takes over 2 s at every start of a node. But a fork inherits the
locks of other threads. One trunk server hung for good before its first log line, at a load average of 190, when
servers still imported PyTorch in a second thread. We did not catch the hung process. We did find that such a thread
was still ending after `join` in 1 start of 8 on two busy cores, which would explain the hang. So a node must fork before
it starts any thread, and a check that lasts says once a minute which layer it has reached.
