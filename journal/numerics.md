# Making a pinned step cheaper

**The problem.** Replay needs the same bits on every machine, so PyTorch is *pinned* to one thread and to
AVX2. That is slower than the processor could be, and the trunk's optimiser step is the one thing that
cannot be done in parallel. We wanted speed back while staying equal to plain PyTorch bit for bit, since
that is the strongest test that the split is right.

**The decision.** Muon's Newton–Schulz steps run on a smaller matrix (0b18a38), and NumPy sums one bias
(367a62c). NumPy also takes Adam's square root (11c2d0a), as PyTorch's differs between processors. Rows
without a commit were trials. The products and the bias have since been [done another way](arithmetic.md).

The machine's speed varied twofold from minute to minute, so the options were timed in turn, 40 times
each, and these are medians.

## Newton–Schulz on the trunk's four matrices

| | ms |
|---|---|
| five steps on the matrix, as usually written | 30.3 |
| **five steps on its Gram matrix, applied once** | **12.7** |
| the same through oneDNN instead of MKL | 12.7 |

We had expected oneDNN to win, as MKL's reproducible mode is slow: it does a large product in 1.2 ms
against 3.4. But once most products are small there is nothing left to win.

## The bottom's backward pass

| | ms | same bits as PyTorch |
|---|---|---|
| as autograd does it (0b18a38) | 18.6 | yes |
| **the bias summed by NumPy** | **about 15** | **yes** |
| four studies at a time, to stay in the cache | 11.9 | no |

oneDNN took 5.2 ms to sum the bias's gradient and NumPy takes 1.5, in the same order. Going four studies at
a time would save 3 ms more, and was not worth the equality.

## Another make of processor

The fingerprint agreed on 29 machines, but all had the same AMD processor. With no Intel one to hand, we
replayed a small run on an emulated one, whose vendor and model send MKL and oneDNN down Intel's paths:

```sh
qemu-x86_64 -cpu Haswell-noTSX .venv/bin/python -m splitledger replay RUN
```

The fingerprint differed, and replay refused. Every pass, product and Newton–Schulz step agreed; Adam did
not. `torch.sqrt` is not correctly rounded. It gave one result on the real processor and another on all
three emulated ones, AMD's included, which points to the instruction that estimates a reciprocal root:
each make implements that in its own way. We had taken a square root to be exact everywhere.

Adam now uses NumPy's, which is. The price is that it no longer equals `torch.optim.Adam` in the last bit,
and that runs from before this change replay only with their own commit. An emulator is still not a real
second make.
