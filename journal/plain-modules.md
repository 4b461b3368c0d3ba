# A user's modules as pure functions

**The problem.** Our built-in network, the *stand-in*, was three functions of named weights, which is what
the protocol needs: passes run in several threads at once, each on its own version, and change nothing.
Users have `nn.Module`s, which hold their weights, draw from a generator that the process shares, and
update BatchNorm as they go.

**The decision.** Users write plain modules, and we make them pure (4342db0). Weights are lent to a module
for one pass, each random operation gets a keyed generator (f882160), and BatchNorm's statistics change
only when a step is saved.

Times are CPU time on a busy machine, medians of 15 calls in a Python loop (3 for DenseNet's passes).
Options without a commit were only timed or reasoned through.

## Giving a module its weights

| ms for each pass | stand-in trunk | DenseNet-121 trunk |
|---|---|---|
| decode the version (as before), and `load_state_dict` into a module held until backward | 0.2 + 0.23 | 17 + 20 |
| a deep copy of the module without its weights | 0.91 | 67 |
| **`functional_call` on a copy that each thread keeps** | **0.07** | **6** |

`functional_call` swaps weights into the module while it runs, so threads cannot share one; but backward
needs no module, so a copy for each thread is enough. A version is decoded once, for all its passes. We
had thought of a copy for each version, but on 16 servers a version serves about two passes at each.

The stand-in, rewritten as plain modules, has the same fingerprint as before, and so the same bits. A
whole step took 41.9 ms at best, against 43.2.

At first the user's own module kept its initial weights. A closure that calls a layer is not copied with
the module, so it would have computed with those for ever, with a gradient of zero and no error. Now the
original is emptied too.

## Dropout

| | |
|---|---|
| seed the shared generator, and hold a lock for the whole forward pass | Not built: forward is a third of a pass (1.3 s of DenseNet's 4.0), and would run on one core. |
| put the pass's state into the shared generator for each random operation, under a lock (4342db0) | Wrong. A thread that draws without the lock, as a data set's augmentation might, takes numbers from the pass. A test with such a thread passed, and failed on its next run. |
| **hand each random operation a generator of its own** (f882160) | No lock and nothing shared. |

Both of the last two intercept every operation in Python, which added 0.9 ms to the small example's
2.2 ms forward pass and 1.2 to the stand-in's 11. So a part that draws nothing when tried goes without.

`manual_seed` keeps 32 bits of a seed. A trunk could try them all and know a bottom's initial weights, so
the whole state of the generator is filled from the key.

The trunk's key is a digest of the activations, not the step ID. A hospital that rebuilds its weights
borrows the trunk without naming a step, and `forward` stays a function of its two arguments.

## BatchNorm

Converting it to GroupNorm would spoil pretrained weights. Instead a pass reports its batch's statistics
beside its gradients, and they are blended in when the step is applied: no new message or record. With no
staleness, weights equal plain PyTorch's bit for bit, and running statistics to rounding.

We reasoned against two other things to report, and built neither. The change in the running value is
measured from a stale one, and overshoots when many steps are in flight. The new running value is
nine-tenths the stale one, and would follow several times too slowly.

The price: the statistics are not counted in a step's size, since they would drown the gradient's. A
hostile site could skew them with huge activations. That spoils scoring, not training, and fades.

## `torch.optim` on another processor

With AdamW, the small example's fingerprint differed under `qemu-x86_64 -cpu Haswell-noTSX`, for the
[reason found before](numerics.md#another-make-of-processor). The most usual optimiser would have kept one
make of processor out of the alliance. Its square roots are now replaced by NumPy's (3919840), and the two
agree.

## What a pass holds

`held_bytes` adds up what autograd saves for two made-up studies, two gradients of the largest of those,
the activations and their gradient, and four copies of the weights.

| MiB for 32 studies | reserved | peak of tensors, by PyTorch's profiler |
|---|---|---|
| stand-in (42.0 when worked out by hand) | 42.0 | 35.4 |
| small example | 5.5 | 3.4 |
| DenseNet-121 | 1,402 | 1,245 |

The profiler does not see weights and gradients as bytes, which the rest is for.

## Finding a bottom that passes the scan on

Comparing input with output misses a permutation, and comparing sorted values misses a scan that lies
beside other channels, as in a dense block. So the check follows 64 pixels through 16 random scans, and
looks for any activation whose correlation with one is above 0.999. It does not catch a bottom that is
merely invertible, as the stand-in's is to anyone who knows its weights.

## A large trunk's round

One round of DenseNet-121 takes 0.8 to 0.9 s of CPU, two-thirds of it in Newton–Schulz steps. No weight's
step depends on another's, so a server's threads share them, with the same bits. That leaves 0.25 s on the
calling thread. On a machine with two runnable threads to a core, two threads took 0.75 s against 0.93
for one, and four took 0.92 (medians of 9). The gain on idle cores has not been measured.
