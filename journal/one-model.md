# One model

**The problem.** Each hospital ended with a model of its own. In a trial, four hospitals' models scored from 0.80 to 0.95 at an
outside site, and a site without labels got no model. Averaging bottoms and heads would make weights leave the hospitals.

**The decision.** With `network.one_model`, the bottom is public and frozen, and the network's head joins the trunk. A hospital keeps
its labels, its loss and the offsets of its settlements. [The measurements](results-before-0.5.md#one-model-at-an-unseen-site)
have the result on the test split.

The choices below were made in one process with simulated staleness, on two sets of studies. Commit efd86c68 has switches for the designs that lost.

| Studies | What they are | What is scored |
|---|---|---|
| X-rays | `python -m benchmarks.unseen pneumoniamnist.npz simulated --split val`, with two or three seeds from 11 on | The unseen site |
| Synthetic | 64,000 synthetic studies with 14 rare findings at 8 sites, shrunk to 28 pixels; one epoch, two seeds. That script was not kept. | Four further sites, without offsets |

The *small* network is that of the benchmark. The *deep* one has seven residual blocks with BatchNorm.

## Where the head goes

| Option | Why, or why not |
|---|---|
| Average the hospitals' heads | Weights would leave. |
| Keep a frozen random head at each hospital | In a prototype it lost 0.007 of AUROC on X-rays, and 0.018 on synthetic studies. It also could not train a decoder, or a linear probe on a frozen trunk. |
| **Move the head into the trunk** | Chosen. The servers must know the number of findings, hence `data.npz_findings`. Skips must cross the cut. Clinical variables are refused. |

## What a hospital learns

We expected that each hospital would have to train its offsets, or the trunk would learn a site's prevalence from its scanner. It made
little difference. Trained offsets also take over a part of the common mean, which the exported model then lacks, and they break a loss
that takes probabilities. So a hospital trains nothing, and only [settles](settling.md).

| Small network with GroupNorm, one change at a time | Synthetic: AUROC | Loss | X-rays: AUROC | Calibration error, as it is |
|---|---|---|---|---|
| The head on Adam at 0.001, its last bias hastened, centring 0.9 | 0.705 | 0.151 | 0.992 | 0.027 |
| With trained offsets | 0.706 | 0.155 | 0.992 | 0.021 |
| **With the head's rate at 0.004** | 0.703 | 0.146 | | |
| With the head on Muon | 0.694 | 0.160 | | |
| Without centring | 0.686 | 0.159 | | |

Centring matters more here than with own heads, because even the last bias now gets late gradients. With `optimiser = "adam"` it raised
the synthetic AUROC from 0.603 to 0.673, so one model is centred with Adam too. With SGD it gave 0.569 against 0.553 and a worse loss, and
stays off. SGD at its default rate is poor on these studies either way. A network's own optimisers get no centring, which we did not measure.

## BatchNorm

| Option | Why not |
|---|---|
| Each site measures its own statistics, as without `one_model` | The sites' models would differ by more than offsets, and the exported file would need scans before it could be used. |
| Replace BatchNorm with GroupNorm | The export would not load into the user's own class, and pretrained weights would not fit. |

So the rounds pool the batches' statistics, and at some point fix them. The table gives the AUROC.

| The statistics are fixed | Small, X-rays | Small, synthetic | Deep, X-rays | Deep, synthetic | The same with Adam, not centred |
|---|---|---|---|---|---|
| never | 0.990 | 0.686 | 0.987 | 0.720 | 0.665 |
| from the start | 0.993 | 0.649 | | | |
| at half of the job | 0.992 | 0.691 | 0.991 | 0.707 | 0.554 |
| at four fifths | | | 0.986 | 0.724 | |
| **at four fifths, with a fifth of the rate from then on** | | | 0.991 | 0.715 | 0.661 |

**The small network misled us.** On it, fixing at half of the job looked best. But a deep network without live normalisation cannot take
the usual rate, and with Adam it lost most of what it had learned. The chosen row is best in no column but one, and it is the only row that
is within 0.01 of the best on synthetic studies and also as good as any on X-rays. Its price is that a hospital which joins in the
last fifth of a job teaches the trunk little.

## Calibrating at a new site

A formula in the two prevalences would need the alliance's prevalence, which never leaves the hospitals, and would miss the shift that a
scanner causes. So `calibrate` also takes unlabelled scans. Our first version wrapped the loaded program and exported it again, which PyTorch
could not do for a model with an untrained finding. It now adds the offsets to the program's graph.

**The target of 0.05 for the calibration error is met with GroupNorm (0.045), and missed with BatchNorm (0.063).** On the validation split
the errors were about 0.02, and under 0.03 even before calibrating. PneumoniaMNIST's test split is much harder than the other two, for
every method: AUROC falls from 0.99 to 0.95. So every model is too sure of itself there, and an offset cannot change that. A slope could,
but fitting one needs labels. The baselines' errors are 0.063 to 0.096.

## Limits of the study

The scanners are simulated, and the X-rays are 28 pixels wide and from one source. Validation AUROCs are all near 0.99, so they choose poorly among
the baselines' recipes. Three of the four chosen rates are the highest that were tried. The baselines train their bottoms, and the one model does not.
