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

## Learning rates

**The decision.** With Muon, a pretrained matrix moves by a share of its own size. The shares of all trained matrices add up to 0.06,
and none is above 0.03. New matrices beside frozen pretrained ones, as in LoRA, get three times the usual rate.

`python -m benchmarks.finetuning pneumoniamnist.npz dino`, and so on, fine-tunes on 1,280 X-rays at four hospitals, in 160 steps with a
median staleness of 16. The table gives the hospitals' mean AUROC on the test split, for seed 1 and, where two figures stand, seed 2.
The pooled rates were not searched. The target was to come within 0.015 of pooled training.

| Network, and what is trained | Pooled, AdamW | As in 0.2.0 | New | Gap |
|---|---|---|---|---|
| ResNet-18 without its last stage, all | 0.967, 0.967 (0.001) | 0.956, 0.956 | 0.965, 0.961 | 0.005 |
| The same, only its last block | 0.955 (0.001) | 0.856 | 0.957 | none |
| Four blocks of DINOv2-small, all | 0.947, 0.947 (0.00005) | 0.880, 0.886 | 0.929, 0.937 | 0.014 |
| The same, LoRA | 0.941 (0.001) | 0.917 | 0.927, 0.926 | 0.014 |

The transformer's gaps are at the limit, and on the validation split with another seed they were 0.015, and 0.032 for LoRA. So we do
not count the target as met for transformers. Longer jobs and whole networks were not measured. The new runs were also settled.

**We expected pretrained weights to want a lower rate.** DINOv2 did, but the ResNet wanted a higher one. The root mean square of a
matrix's singular values is 0.2 to 0.8 in DINOv2, and 3 to 11 in this ResNet, and Muon's step has the same size for both. A share of the
size removed most of the difference. The best share then fell with the number of trained matrices, about as its inverse.

| Validation AUROC, seed 0 | Matrices | The usual rates | Share 0.002 | 0.005 | 0.012 | 0.03 | Pooled |
|---|---|---|---|---|---|---|---|
| DINOv2 | 28 | 0.957 | **0.982** | 0.976 | 0.941 | | 0.989 |
| ResNet | 15 | 0.987 | 0.988 | **0.995** | 0.995 | | 0.995 |
| The ResNet's last block | 2 | 0.927 | 0.939 | 0.963 | 0.977 | **0.982** | 0.981 |

LoRA scored 0.905, 0.951 and 0.975 at a third of the usual rate, that rate and three times it. At six times, with less decay, it scored 0.934.

**Not kept.** Five times the head's rate cost the transformer 0.01 or more. A fifth of the head's rate gained it about 0.005, and did nothing for the ResNet.
But that would also slow a large new head, such as a decoder, which we did not measure.

## A second look at LoRA

On the validation split, with seeds 0, 10 and 11, DINOv2 was 0.010 below pooled training, but its LoRA was 0.018 below (0.985).

| Change to the defaults above | Mean validation AUROC |
|---|---|
| None | 0.968 |
| The adapters' momentum 0.5, instead of 0.8 | 0.966 |
| Centring 1, instead of 0.9 | 0.969 |
| A fifth of the rate for the head's matrix | 0.971 |
| That, and a third of the rate for LoRA's first matrices | 0.971 |
| The same, and 8/3 of the rate for its second matrices | 0.971 |
| A fifth for the head's matrix, and centring 0.5 | 0.953 |
| **A fifth for the head's matrix, and the adapters' momentum 0.5** | **0.974** |
| The same with `network.one_model` | 0.974 |

We expected the adapters' rates to matter most, and they did not matter at all. The chosen rule slows only the matrix that gives the logits,
so a decoder keeps its rate. Seeds differ by up to 0.018, so the gain of 0.006 is not certain, and the shorter momentum gained nothing by itself.
[On the test split](results-before-0.5.md#pretrained-networks), all three networks now meet the target on average over five
seeds, DINOv2 only just.
