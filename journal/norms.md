# Norms on maps that lie channels last

PyTorch's kernels for such maps add one value after another in float32. These are BatchNorm's forward passes in one thread, on a loaded
machine, for maps that are constant but for a quarter. The error is relative to float64.

| Shape | Channels last | A plain copy, and back | Sums in pairs |
|---|---|---|---|
| 8 × 8 × 512² | 80 ms, 2e-2 | 318 ms, 8e-8 | 184 ms, 1e-6 |
| 32 × 256 × 56² | 132 ms, 1e-3 | 458 ms, 7e-8 | 247 ms, 5e-7 |
| 32 × 1024 × 14² | 14 ms, 8e-5 | 88 ms, 7e-8 | 43 ms, 5e-7 |

The error grows by about 1e-8 for each value in a sum. Sums of up to 16,384 values are left to PyTorch, which includes all of the
stand-in's. Above that, BatchNorm adds in pairs, as transposing costs more. GroupNorm takes the plain copy, which is less code.

Each backward pass is also given its gradient in the layout of its input, which mends InstanceNorm for batches of one study.
[A step of ResNet-50](no-trial-vouches.md#the-cost) takes about 10% longer, together with the other changes of arithmetic 3.
[These sums have since been compiled.](passes.md#the-norms)
