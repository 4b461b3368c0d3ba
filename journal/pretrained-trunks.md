# Pretrained trunks

**The problem.** The update rule was tuned on a network that starts from random weights. Its weight decay
[erased a pretrained trunk](bugs/weight-decay-erased-a-pretrained-trunk.md), and its learning rates did not suit one.

All figures are from one process with simulated staleness, and with native kernels to save time.

## Where a matrix decays to

**The decision.** A matrix that comes out the same under another seed decays towards its starting values, and so does
every matrix of a trunk from `[start]`. A matrix that was drawn at random still decays towards zero.

We had hoped for one rule that needs no test: decay every matrix towards its start. The X-rays hardly noticed, but the
stand-in lost 0.02 on both seeds. Our reading is that the random start is noise which the job does well to forget.

| Mean held-out AUROC, from random weights | Towards zero | Towards the start |
|---|---|---|
| The stand-in, 4 sites, 5,000 steps, seeds 1 and 2 | 0.836 and 0.858 | 0.816 and 0.835 |
| A small network with BatchNorm, X-rays at 8 sites, validation split, 4 seeds | 0.988 | 0.987 |
| The same with GroupNorm | 0.990 | 0.990 |

| Other option | Why not |
|---|---|
| No decay if `network.weights` or `[start]` is set | It misses a function that loads weights itself, as timm and Hugging Face do. |
| Take a pretrained bottom for a sign of a pretrained trunk | It misses secret bottoms on a pretrained trunk, and new layers among old ones. |
| No decay for a pretrained matrix | Nothing would bound its drift in a long job. We did not measure this. |
| Keep the starting values in the optimiser's state | Every checkpoint and every copy of the state would grow by the size of the weights. |

The test is made for each matrix, so LoRA's random matrices decay towards zero, which is where the adapter changes nothing.
Its limit is a distance of half the matrix's norm, so a function may add a little noise to what it loads. It errs on the safe
side: weights from a generator with a fixed seed count as pretrained, and the job then only learns more slowly.

The starting values cost no memory, because every process that makes versions holds the built network already. Only
`[start]` needs a copy: 343 MB for ViT-B/16, in the one process that closes rounds. Networks with no loaded matrix are not affected.

With the learning rates unchanged, and after only 80 rounds, the share of the start that is left in the trained matrices was
0.995 for DINOv2 and 0.999 for the ResNet. Under the first rule it was 0.75 for DINOv2.
