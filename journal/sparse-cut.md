# The sparse cut

**The problem.** Over real links an epoch lasts as long as the largest site needs to move its bytes. Half of the stand-in's
activations are zero at the start, and 55 to 70% after a few hundred steps. The bottom's ReLU then throws their gradient away.
We had ruled out any format whose size varies, because a server [grants memory before a byte is sent](compression.md).

**The decision.** A hospital sends a bitmap and the values that it marks, and gets back the gradient of those alone. Memory is
granted for a batch without zeros, so the size may vary after all. The format wraps any of the three others.

## Why the bits are the same

| what could differ | why it does not |
|---|---|
| an activation of -0.0, or NaN | The bitmap is made from the bits, so only +0.0 is left out. |
| a value that int8 or bfloat16 rounds to zero, whose gradient counts | The bitmap is made before rounding. |
| the trunk's dropout, which was keyed by the payload | It is now keyed by the unpacked activations. |
| the gradient at the zeros | `learning/network/zeros.py` follows autograd's graph back, and must meet a ReLU on every path before any arithmetic. |
| a hook that reads the whole gradient, which is in no graph | A trial with and without the gradient at the zeros must give the same bits. |
| dropout after the ReLU, which turns a gradient into -0.0 where the sparse cut has +0.0 | A bottom's gradients have +0.0 added, in every format. |
| a `forward` that takes another way for some batch | The graph is followed again in every pass, and a pass that fails is sent with a full bitmap. |

One difference is left. If the trunk's gradient is infinite exactly where dropout dropped a value, `float32` refuses the step
as non-finite, and the sparse cut never sees it.

We first meant to rely on the trial alone. But `clamp(min=0)` passes the gradient at an input of exactly zero. Made-up scans
never have one, and the black border of a real scan has thousands. So the trial would have passed a bottom that is not safe.

**The default** follows from the code alone, so each node and each replay works it out for itself, and no file records it.
The numerics' fingerprint covers a packed gradient, so a node that chose otherwise would be turned away at its start.

## Packing

CPU ms for one batch of the stand-in with half of it zeros, in NumPy on one core of a busy machine. Each is a median of 15.

| | MiB up | pack | unpack | pack the gradient | unpack it |
|---|---|---|---|---|---|
| **a bitmap for each study** | 8.7 | 6.8 | 7.3 | 5.5 | 6.5 |
| the same around bfloat16 | 4.6 | 6.9 | 5.6 | 4.3 | 5.2 |
| the same around int8 | 2.6 | 10.1 | 8.1 | 7.8 | 7.4 |
| one bitmap for the batch (a trial only) | 8.7 | 5.5 | 5.7 | 4.4 | 5.7 |

That is 26 ms a step, half of it at each end, where we had hoped for 20. Checking the bitmaps takes 0.8 ms of each unpacking.
We expected a study at a time to be the quicker, as it stays in the cache, and it is not. We kept it because the list of
places for a whole batch takes up to 32 MiB, which a server would have to grant to every pass, and because each study's part then
says where it ends, so that no count of studies need be sent and believed.
