# Compressing the cut

**The problem.** A step sends 16 MiB of activations across the *cut* between hospital and server, and
takes as much back. At 20 Mbit/s that is 6.7 s each way, and nothing else about the step matters. Whatever
shrinks them must replay exactly, and have a size that is known before the server grants memory. That
rules out carrying the rounding error over to the next step, which is state, and entropy coding, whose
size varies.

**The decision.** A job may choose bfloat16, or 8 bits with a scale for each row (3c75cf6). Both are off
by default. The figures here are of 2c0958b; [the guide](../docs/how-to/networks.md#send-less-data) has this
version's, whose scores are the same to the last digit shown.

## Formats

On the first batch of the stand-in network. The error is relative to the tensor's norm.

| | bytes a study | error of activations | of their gradient | CPU ms to pack + unpack |
|---|---|---|---|---|
| **bfloat16** | 262,144 | 0.16% | 0.17% | 1.6 + 1.7 |
| int8, a scale for each study | 131,076 | 1.21% | 1.55% | 5.5 + 2.9 |
| **int8, a scale for each row of the maps** | 131,328 | 0.96% | 0.98% | 5.5 + 3.0 |

We expected one scale for each study to round most of the gradient to zero. It lost 2.8% of the values
that way, against 1.6%. Rows cost nothing more, and only they were committed.

## Accuracy

```sh
python -m benchmarks.compression examples/alliance.toml --share 0.1 --cut int8 --seed 1
python -m benchmarks.compression examples/pneumonia.toml --cut int8 --seed 1
```

| mean AUROC, seeds 1, 2 and 3 | a tenth of the main job | PneumoniaMNIST |
|---|---|---|
| float32 | 0.759, 0.773, 0.766 | 0.937, 0.930, 0.941 |
| bfloat16 | 0.763, 0.776, 0.768 | 0.937, 0.930, 0.941 |
| int8 | 0.759, 0.772, 0.764 | 0.938, 0.932, 0.942 |

At the same seed no run is more than 0.003 below float32. But a tenth of the job ends far from the 0.90
of the whole, and rounding might matter more near there.

## Speed

`splitledger run examples/thin-link.toml --dir RUN`: 24 steps at 20 Mbit/s and 40 ms, on a busy machine.

| steps/s | three runs | the link's limit |
|---|---|---|
| float32 | 0.137, 0.138, 0.136 | 0.149 |
| bfloat16 | 0.255, 0.266, 0.260 | 0.298 |
| int8, at first (1e030b8) | 0.309, 0.347, 0.366 | 0.595 |
| **int8, since 9d939b0** | **0.537, 0.537, 0.538** | 0.595 |

We first blamed the busy machine for int8's shortfall, and then too few steps in flight; eight gave 0.33.
The history showed steps being saved four at a time. An upload of 4 MiB fits in the kernel's send buffer,
so it seemed to end at once and the next began. All four went up together and then came down together,
and the link worked in one direction at a time. Now an upload returns only when most of it has left.
