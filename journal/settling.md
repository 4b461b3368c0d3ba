# Settling a hospital's model for each snapshot

## The problem

Two faults gave wrong probabilities under the default settings.

- [A hospital that finished early drifted](bugs/a-hospital-that-finishes-first-drifts.md). The trunk moved on without its
  head, which added about one constant to each of its logits.
- A bottom's and a head's BatchNorm statistics were running averages, which lag at a hospital with few steps. With a pretrained
  ResNet and 20 steps, a trial found a specificity of 0.02, and 0.65 once that one layer had been measured again.

Every cure inside training had failed or broken a promise, and the bug's file lists them. Fitting one constant for each logit
worked, and had been left unbuilt because it learns outside any saved step. It is now part of the snapshot, and is replayed.

## The design

For a snapshot, a hospital sends its last 32 trained batches forward. It measures each part's statistics just before that part
is used in `eval` mode, and then fits the offsets. One function, `add_batch`, averages the statistics of all three parts.

### Where the settlement is kept

| Option | Verdict |
|---|---|
| Inside the part's file, under the part's digest | A checkpoint could no longer restore the part, since the settlement comes later. The mirror, `[start]` and the mending of parts would each need a new rule. |
| In the log, encrypted with the hospital's secret | It could never be lost. But the bottom's statistics are weights, which must not leave, and they can outgrow an entry. |
| **A file and a digest of its own** | Chosen. `SettledPart` names the digest. `[start]` takes only the weights' file, so it inherits no offsets. |

The hospital takes the settlement into its state when its feed says that the part is filed, from the file or else by settling
again. That is how it treats a saved step's gradient. The state after a fact therefore stays a function of the feed, and the
mirror needed no change. The file exists because `evaluate` must work on a read-only folder, where SQLite cannot.

### Which labels

A prototype advised true labels, because flipped ones had raised its loss from 0.102 to 0.106 at ε = 2. But offsets from true
labels would reach the log's digest, shared scores such as the mean absolute error, and the exported model. A keyed digest does not
help enough: a lying server chooses the features, and can then test whether two settlements are equal. So the hospital settles on
the protected labels that it has trained on, with the loss that allows for them. Nothing then needs a special case.

### The fit

The search is Rprop. `torch.optim.LBFGS` takes a square root that differs between processors, imports PyTorch's compiler while
the final snapshot waits, and expects a smooth loss. Rprop uses only the signs of the slopes.

To keep noise out, an offset pays a price that outweighs a slope of up to two standard errors. The first version subtracted that
part of the slope instead. A softmax ignores a common shift, so the subtracted term had no floor along that shift. On masks of
4 × 4 pixels all offsets were already off by 1.2, and the term grows with the pixels. A price on the absolute value is always bounded.
[Two further faults](bugs/offsets-took-chance-for-drift.md) were found after the first version.

We guessed that the price would matter most under label protection. It does not: there, no price at all is better by 0.001 to
0.002, since those heads really were a little off. The price helps on the shifted test split and with `Classes`, as the second
table shows. We kept it because it leaves a head that has not drifted as it is.

A segmentation has one offset for each class, and uses only as many of the batches as fit into 64 MiB.

### What is not settled

Without `keep_best`, a hospital also scores its weights at the end of each of its own epochs. Those scores use measured statistics,
but no offsets. The head has just been trained on that trunk, and the passes would double what a small hospital uploads.

## The numbers

```sh
python -m benchmarks.settling --npz pneumoniamnist.npz --standard-errors 0
```

All figures are held-out losses from one process, as means over seeds 1 to 5, on commit 9dc2baf0. The price was chosen before any
of these runs, and tried on seeds 11 and 12. "Bare" is the model without a settlement, but with the trunk's own statistics.
We ran all cases again on 58251a9, after the later fixes of the offsets. The largest growth was again 1.10, and no site was harmed.
The made-up cases have three sites, of which site 1 has other patients. The X-rays are PneumoniaMNIST at eight made-up sites.

### Uneven finishes

The first three columns are of the site that drifts most. Its model is settled at its own end too. *Growth* is the settled loss at
the job's end divided by that at the site's own end, for whichever site has the most. The aim was a growth of at most 1.25.

| Case | At its own end | Bare | Settled | Growth | Growth in the worst seed |
|---|---|---|---|---|---|
| Site 1 finishes before the others begin | 0.223 | 0.514 | 0.191 | 1.00 | 1.00 |
| The same with Adam | 0.216 | 1.633 | 0.220 | 1.02 | 1.12 |
| The same with SGD | 0.238 | 2.441 | 0.241 | 1.01 | 1.06 |
| The same with GroupNorm | 0.210 | 0.349 | 0.191 | 1.00 | 1.00 |
| The same with Adam and ε = 2 | 0.329 | 1.665 | 0.300 | 1.00 | 1.00 |
| The same in a regression | 0.043 | 0.412 | 0.043 | 1.00 | 1.17 |
| The same with `Classes` and Adam | 0.171 | 1.206 | 0.151 | 1.00 | 1.00 |
| The same with `Segmentation` and Adam | 0.602 | 1.000 | 0.661 | 1.10 | 1.42 |
| Site 1 comes last, with Adam | 0.244 | 1.923 | 0.247 | 1.01 | 1.04 |
| Site 1 has a quarter of the studies | 0.282 | 0.424 | 0.253 | 1.00 | 1.00 |
| Site 1 has 32 studies | 0.543 | 1.383 | 0.573 | 1.05 | 1.40 |
| X-rays: one of eight sites finishes first | 0.104 | 0.108 | 0.104 | 1.00 | 1.00 |

The means meet the aim in every case. Single seeds miss it in two: a segmentation, whose drift is not only a constant, and a
site of 32 studies. With `Classes`, settling raised the mean sensitivity from 0.836 to 0.897. With `Segmentation`, it raised Dice from
0.366 to 0.462.

The offsets do nearly all of this. In an earlier run of the same cases, measuring the statistics alone changed no loss of a site
that finishes first by more than 0.01. In the case of 32 studies, it changed 1.36 to 1.41.

### Even finishes

A site is *harmed* if its loss rises by more than both 0.01 and the deviation between seeds.

| Case | Bare | Settled | Settled, with no price | Largest rise at a site | Sites harmed |
|---|---|---|---|---|---|
| Findings | 0.2134 | 0.2130 | 0.2127 | 0.0000 | 0 of 3 |
| Regression | 0.0370 | 0.0370 | 0.0370 | 0.0000 | 0 of 3 |
| `Classes` | 0.1446 | 0.1447 | 0.1455 | 0.0002 | 0 of 3 |
| `Segmentation` | 0.3456 | 0.3409 | 0.3409 | 0.0000 | 0 of 3 |
| Eight rare findings | 0.0674 | 0.0657 | 0.0654 | 0.0000 | 0 of 3 |
| The same with ε = 2, and more studies | 0.0554 | 0.0549 | 0.0538 | 0.0000 | 0 of 3 |
| The same with ε = 1 | 0.0783 | 0.0780 | 0.0764 | 0.0000 | 0 of 3 |
| X-rays, validation split | 0.1041 | 0.1036 | 0.1033 | 0.0002 | 0 of 8 |
| X-rays, shifted test split | 0.3560 | 0.3565 | 0.3724 | 0.0080 | 0 of 8 |

Two metrics fell although no loss rose by more than 0.0002. Dice fell from 0.571 to 0.560, and the mean sensitivity of `Classes` from
0.903 to 0.901. The offsets minimise the loss, and not the metric.

The X-rays' test split differs from the training X-rays, so no fit on training studies can calibrate for it. Before the fix for rare
findings, which also raised the price a little, settling raised that split's loss from 0.356 to 0.366 and harmed one site of eight.

### The time of the final snapshot

One hospital trained 40 steps of the built-in network on two servers, over a simulated link of 1 Gbit/s and 20 ms. All shared four
busy cores of an AMD EPYC. The table gives the time from the last saved step to the complete snapshot, in alternate runs.

| Version | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 0.2.0 | 0.16 s | 0.20 s | 0.18 s |
| With settling | 4.96 s | 5.06 s | 5.39 s |

The 512 MiB alone take 4.3 s on that link. In the main job all hospitals settle at once, and each shares its passes among the servers.
If the 16 servers have such links too, its 1,280 passes need at least 11 s. That has not been measured.

The first version always made `in_flight` passes at once. On a simulated link where one upload takes 100 s, they timed each other
out. A hospital now goes on to several passes only after one quick pass.

## Measured again, with checked offsets

Offsets are now [kept only if they help on other studies](checked-offsets.md). We ran `python -m benchmarks.settling` again with the code
of f19283ae and seeds 1 to 5, and added two cases with ε = 1. Settling cures the drift as well as before, and harmed no site in any case.
The same two cases still miss the aim of 1.25 in a single seed. The site with rare findings did not drift, so that case shows only that
settling does no harm.

| Case | At its own end | Bare | Settled | Growth | Growth in the worst seed |
|---|---|---|---|---|---|
| `first` | 0.223 | 0.516 | 0.191 | 1.00 | 1.00 |
| `first-adam` | 0.215 | 1.630 | 0.220 | 1.02 | 1.13 |
| `first-sgd` | 0.237 | 2.442 | 0.241 | 1.02 | 1.07 |
| `first-group-norm` | 0.210 | 0.336 | 0.190 | 1.00 | 1.00 |
| `first-protected` | 0.329 | 1.664 | 0.299 | 1.00 | 1.00 |
| `first-protected-more` | 0.594 | 1.531 | 0.614 | 1.03 | 1.14 |
| `first-rare-protected` | 0.082 | 0.082 | 0.082 | 1.00 | 1.00 |
| `first-regression` | 0.043 | 0.395 | 0.043 | 1.00 | 1.17 |
| `first-classes` | 0.171 | 1.210 | 0.151 | 1.00 | 1.00 |
| `first-masks` | 0.605 | 1.000 | 0.662 | 1.09 | 1.42 |
| `last-adam` | 0.245 | 1.921 | 0.248 | 1.01 | 1.04 |
| `quarter` | 0.281 | 0.415 | 0.253 | 1.00 | 1.00 |
| `tiny` | 0.543 | 1.342 | 0.570 | 1.05 | 1.39 |
| `xrays-first` | 0.055 | 0.056 | 0.055 | 1.00 | 1.00 |

| Case | Bare | Settled | Largest rise at a site |
|---|---|---|---|
| `even` | 0.2136 | 0.2132 | 0.0000 |
| `even-regression` | 0.0372 | 0.0372 | 0.0000 |
| `even-classes` | 0.1449 | 0.1449 | 0.0000 |
| `even-masks` | 0.3455 | 0.3454 | 0.0000 |
| `rare` | 0.0675 | 0.0658 | 0.0000 |
| `rare-protected` | 0.0554 | 0.0549 | 0.0000 |
| `rare-protected-more` | 0.0785 | 0.0782 | 0.0000 |
| `xrays` | 0.1033 | 0.1027 | 0.0006 |
| `xrays-shifted` | 0.3523 | 0.3534 | 0.0098 |

With even finishes, Dice now falls only from 0.571 to 0.570, and the mean sensitivity of `Classes` stays at 0.903. With the site of 32
studies, the mean AUROC fell from 0.848 to 0.837. Offsets cannot change an AUROC, so that comes from the measured statistics.
