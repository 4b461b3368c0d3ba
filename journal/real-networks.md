# The accuracy of real networks

**The problem.** Every default had been tuned on the stand-in. We wanted ResNet-18 and a small ViT, dealt to 8 hospitals with
default settings, to come within 0.01 AUROC of the same network on the pooled data under AdamW. That had never been measured.

**The outcome.** The target is [missed](results-before-0.2.md#real-networks-against-pooled-training). We kept one change of the update rule,
which is stronger centring (b77a908), and mended how servers score (9bf71b5, 97f665d). Two known causes are left: small sites that finish early, and each
site's secret bottom. They do not explain all that the ViT loses.

## Choosing on the validation split

Every choice was made by PneumoniaMNIST's validation split. For pooled training, with seed 1:

| AdamW's peak learning rate | 0.0001 | 0.0003 | 0.001 | 0.003 |
|---|---|---|---|---|
| ResNet-18 | **0.9969** | 0.9967 | 0.9963 | 0.9962 |
| the ViT | 0.9866 | **0.9913** | 0.9899 | 0.9748 |

The split runs below are from a quicker copy of `benchmarks/staleness.py`, with the trunk in bfloat16 and a median staleness of 20 steps. It was
not committed, and nor were the options that lost. Each figure is the validation AUROC of one run with seed 1, as the mean over the sites.
Differences below 0.003 mean little. Most options were tried on a ViT with two layers in place of six.

| | ViT, 2 layers | ViT | ResNet-18 |
|---|---|---|---|
| *pooled* | | 0.991 | 0.997 |
| the defaults as they were | 0.973 | 0.969 | 0.993 |
| the trunk's learning rate at 0.004, in place of 0.015 | | 0.962 | 0.986 |
| the bottom's learning rate at 0.005 or at 0.15, in place of 0.036 | 0.973; 0.969 | | |
| a secret start a tenth as large, as the stand-in has | 0.967 | | |
| the same, with five times the head's learning rate; with Adam for the bottom | 0.967; 0.967 | | |
| weight decay for the bottom, so that it forgets its start | 0.973 | | |
| the small start and a bottom's rate of 0.01, with rounds of 3 steps or of 14, in place of 7 | 0.969; 0.971 | | |
| the small start and a bottom's rate of 0.01, with hardly any staleness | 0.979 | | |
| **centring of 0.9** | **0.981** | **0.981** | **0.992** |
| centring of 0.9, and the small start | 0.981 | 0.979 | 0.992 |
| centring of 0.9, and small sites that finish early (`--pacing 0.3`) | 0.978 | | |
| the small start, and the trunk pulls every site's mean activations together | 0.981 to 0.983 | | |
| a common start; with centring of 0.9; with a bottom's rate of 0.005 | 0.984; 0.986; 0.987 | | |

## The first design: centring

[Centring](many-sites.md) had been divided by the job's epochs, along with damping, although only damping had done harm. With ten epochs it was
all but off. At 0.9 it gains the ViT as much as having no staleness does. With seed 2, the small ViT scored 0.977 as it was, 0.980 with 0.7 and 0.983
with 0.9. ResNet-18 showed no gain. The stand-in keeps its old rule, so that its figures stay comparable. Centring of 0.9 has not been
measured with label noise, with skewed labels, or on a long job of one epoch.

We had expected a small secret start to be the cure, as it was for the stand-in. It gained nothing.

## The second design: pulling the bottoms together

A ViT's bottom has 3,264 weights, and the smallest site has 160 labels from which to find what the trunk expects of them. So we had the
trunk add a term to the activations' gradient, which pulls each batch's mean activations towards the running mean of all sites. The worst
site then scored 0.982, against 0.963.

We did not keep it. Each hospital could read the other hospitals' mean activations from its gradient, which with small batches is close to their
scans. And bottoms that all converge are no more secret than a common start, which learns better and is a choice that a site can refuse.

## Scoring was slower than training

The first run on a real cluster spent most of its time making old versions of the trunk again. After each epoch a hospital scores the version that
its last step read, and asks for it once for each held-out batch. A server kept four states. Making one hospital's version pushed out the
others', so every batch cost up to 15 rounds of Muon. With the stand-in that takes milliseconds, and we had never noticed.

A server now keeps the weights that each of up to 8 hospitals is scoring on, and the 5 versions before the newest if the job has several epochs.
In the next run of the ViT, no server reported a wait for a round in the first 300 steps. On a machine so overloaded that scoring falls epochs
behind, each scoring still makes its version once.

## Small sites finish early

This [was mended later](slow-steps.md). The scheduler [held a small site back](pace.md) for 2 s at most, which suits steps of a third of a second. In these
runs the largest site saved a step only every 2 s or more, so all sites went nearly equally fast. The smallest had finished before half of the job, and
the trunk moved on without it. A hospital also asks for one step at a time, so the largest site cannot get ahead while steps queue for a server's memory.

This seems to be the larger cause. Once the defaults were fixed, we scored simulated runs on the test split. In a simulation all sites finish together.
These are single runs with seed 2, which was the worst seed on the real cluster, and the secrets differ between the rows.

| test AUROC | ViT | ResNet-18 |
|---|---|---|
| pooled | 0.960 | 0.940 |
| on the real cluster | 0.900 | 0.911 |
| simulated | 0.931 | 0.946 |
| simulated, with a common start | 0.932 | |
| simulated, with the old centring | | 0.936 |

So ResNet-18 might meet the target if the sites were kept together. The ViT would not, even with a common start, which raised only its worst site (0.905 to 0.929).

We tried ordering scarce credits by the whole spacing, without the cap (9bf71b5). After 300 steps the smallest site had still done 40% of its
work, and the largest 14%, so we removed that again (01f0c4a). With `trunk_memory_mib = 2048` the first 115 steps were no better. The likely cure is to
hold a site back for as long as it is ahead of the others. That lengthens the longest gap at a healthy hospital, and would need its own fault tests.

## The regression example

`examples/tasks/clips.toml` once failed its test, with a mean absolute error of 8 or more. We had blamed a thin margin, but the usual error is
2. In 16 simulated runs with different secrets, 15 had errors of 1.7 to 3.0 at the worst site. In the other, one site had 10.2 and the other site 3.0, with no dead
channels in its bottom. We did not find what that site had learned. The job has 16 epochs, and so had hardly any centring. With
the new centring, 100 runs with different secrets, those 16 among them, had errors of 1.4 to 4.2. The example and its limit of 8 are as they were.

The error has a long tail if one site finishes long before the other, as it does while the other rebuilds a lost disk. These are the
worst sites' errors in runs of `benchmarks/staleness.py` with 0.5, in which the second site waits from some point until the first has finished:

| it waits from | secrets | runs | the three largest errors |
|---|---|---|---|
| the start | random | 8 | 3.8, 7.9, 7.9 |
| 30% of the job | random | 120 | 4.5, 5.2, 6.7 |
| 30% to 40% | fixed | 210 | 5.0, 5.3, 5.7 |
| 85% | random | 288 | 3.6, 3.6, 3.7 |

So fixing the secrets does not help. We moved the test's wipe from 30% to 85% (810909df), and moved it back, because the late wipe only avoids
the weakness. None of the 330 runs from 30% to 40% reached the limit of 8.

These are the other examples' worst sites, simulated with the new centring and a median staleness of 13 to 17 steps:

| example | runs | score | the test's limit |
|---|---|---|---|
| `series` | 12 | a balanced accuracy of 0.97 to 1.00 | 0.8 |
| `masks` | 6 | a Dice of 0.81 to 0.84 | 0.65 |
| `survival` | 30 | a concordance of 0.89 to 0.90 | 0.75 |
