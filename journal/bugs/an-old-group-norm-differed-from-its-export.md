# A stored model with GroupNorm scored differently from its export

**How it showed.** For a model of release 0.3.0 or earlier, `predict` made [the inexact sums that it was trained with](stored-models-keep-three-faults.md), and the export made exact ones.

**Fix.** `export` runs the parts as `predict` does, and notes which calls of `group_norm` add up inexactly. In the file, those calls add one value after
another, by a scatter (`learning/network/old_sums.py`). That holds for `.pt2`, ONNX and `load_model`. A bare `state_dict` cannot do it, which `export` says.

We first meant to export the channels-last layout. But PyTorch divides those sums among its threads. This is the largest difference from `predict` in one norm's output,
for maps that are constant but for a quarter:

| maps | plain layout | channels last, 3 threads | scatter, 1 or 3 threads |
|---|---|---|---|
| 8 × 64³ | 0.005 | 0.004 | 5e-7 |
| 16 × 128³ | 0.040 | 0.048 | 1e-6 |
| 32 × 512² | 0.026 | 0.024 | 1e-6 |

Every export is now also compared with the parts as `predict` runs them, on a scan that is mostly background. `export` warns if they differ by more than 0.001.
That leaves out `scan_noise`, a cut that rounds and a trunk in bfloat16, none of which an export has.

**Test.** `tests/learning/test_exports_as_predicted.py`.
