# No trial vouches for a pass

One trial on two made-up scans decided whether a part draws random numbers or writes to its input, and nothing kept a hospital's two
threads apart. Models that passed every check saved steps that could not be replayed.

| Option | Verdict |
|---|---|
| More trials, at more sizes | Not enough, as real scans can take another branch. |
| Seed the process's own generator under a lock | Not built. It would be quicker, but a `Dataset` in another thread may draw from it too. |
| **Treat every pass as if it drew, wrote and shared** | Chosen. |

A user's part now always has keyed draws and a copy of its input. One lock surrounds each forward pass, and the head's pass together with
its loss. A bottom gets a new hollow copy for each step, since other steps go forward before it goes back. The stand-in is exempt.

A stored job takes the lock too, but keeps its trial's guess about draws and writes: under a dispatch mode PyTorch may choose other ways
through composite operations, and a stored job must keep its bits. In every job, a server refuses a step whose second forward pass differs.

The test before training also compares the real parts with the model on plain tensors. It allows 2%, and ten times what a nudge of the
scans does to the model, as the gradients of a deep new network are ill-conditioned.

## The cost

These are processor seconds in one thread, with arithmetic 2 and 3 in turn after one warm-up, on a heavily loaded machine. They include
[the norms](norms.md). Both arithmetics ran on the new code, so both pay for the lock and for the call into the norms' routing.

| | Arithmetic 2 | Arithmetic 3 |
|---|---|---|
| The main job, 10 steps | 0.49, 0.50, 0.52 | 0.51, 0.61, 0.53 |
| ResNet-50, a step of 8 pictures of 224² | 3.54, 3.45, 3.25 | 3.69, 3.91, 3.72 |
| ResNet-50, a server's budget for a pass of 32 | 2,854 MiB | 2,878 MiB |

The new checks of that ResNet-50 take 44 processor seconds at a batch of 8, of which the longest piece takes 16. A hospital's two
threads no longer go forward at once. What that costs a hospital with a large bottom has not been measured.
