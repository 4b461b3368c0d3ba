"""Convolutions and matrix products that have the same bits on every processor, at its full speed.

oneDNN adds in an order that depends on the width of its vectors, so portable bits hold it to AVX2.
Here each result is a *chain* of fused multiply-adds, in an order that only the shapes decide.
The width of the vectors and the number of threads change no bit. journal/chains.md has the figures.

    routing.py     which of PyTorch's operations come here, and when
    layers.py      those operations on tensors: their shapes and layouts
    attention.py   attention, made of such products
    normalising.py BatchNorm and GroupNorm on tensors, for `learning/norms.py`
    sequences.py   which layers of a part may be replaced by the next three
    stretches.py   convolutions, norms and ReLUs that follow each other, as one layer
    tiles.py       the convolution beside a cut, a few studies at a time
    rectified.py   a bottom's first convolution and its ReLU, as one layer
    kernel.c       the compiled module, which checks every argument
    pieces.h       which taps of a filter reach which pixels
    passes.h       the order of each sum, and the division among threads
    blocks.h       the innermost loops, for AVX-512, AVX2 and any other processor
    norms.h        the order of a norm's sums, and their division among threads
    sweeps.h       a norm's innermost loops
    copies.h       changes of layout
    zeros.h        how a sparse cut leaves zeros out, and puts them back
"""
