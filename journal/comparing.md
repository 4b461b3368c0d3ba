# Comparing a run with pooled and local training

## The problem

A five-hospital study with release 0.4.0 could not answer the question for which it was made. `baseline` kept no model
and no predictions, so both baselines had to be trained again in plain PyTorch, with a bootstrap written by hand. Nothing
said that the same model had an AUROC of 0.923 as a mean over the sites, and of 0.867 over all patients.

## What a baseline keeps

| Option | Why not, or why |
|---|---|
| Only its predictions of the validation and test studies | It would read the test studies during training, and could not be tested on new ones. |
| An exported model for each hospital | Not every network can be exported, and a task of the user's own cannot be evaluated from the file. |
| A run's folder with a made-up log | `verify` and `replay` would seem to apply to it. |
| **The weights, the job, the code and each hospital's record of studies** | Kept. The record is a run's, so the same code refuses a trained patient in the test split. |

Given a run's folder or a kit, the baseline divides the studies by that run's record. That record is keyed by the
hospital's secret, which also keys the label noise. So the folder notes where the secret lies, and has no copy.

## The interval

All figures are from seeded simulations with binormal scores, in which a patient has one to three studies that share 70%
of their variance. The first table has 1,500 trials a row, so a figure is uncertain by 0.6 points. It came from a script
that was not kept. Each method starts from DeLong's variance, with the terms added up by patient.

| AUROCs, positive patients | 1.96 | Student's t | t, freedom from the terms' kurtosis | t, and an unseen patient | Wilson's ends, joined (MOVER), and its width against t |
|---|---|---|---|---|---|
| 0.85 and 0.80, 12 | 93.9% | 96.4% | 96.4% | 96.5% | 96.3%, 1.14 |
| 0.97 and 0.80, 12 | 90.2% | 92.7% | 92.8% | 92.9% | 96.7%, 1.10 |
| 0.98 and 0.97, 12 | 88.5% | 92.4% | 93.6% | 100.0% | 99.2%, 2.63 |
| 0.95 and 0.93, nearly one model, 15 | 89.5% | 91.3% | 92.7% | 97.1% | 99.6%, 2.42 |
| 0.90 and 0.89, nearly one model, 30 | 95.9% | 96.7% | 96.9% | 97.9% | 99.9%, 2.02 |
| 0.99 and 0.98, 30 | 90.8% | 91.4% | 94.1% | 95.1% | 95.9%, 1.61 |
| 0.95 and 0.80, 30 | 92.4% | 93.5% | 93.7% | 93.6% | 94.9%, 1.05 |
| 0.96 and 0.92, 100 | 93.5% | 93.7% | 94.3% | 93.8% | 94.7%, 1.08 |

The textbook interval covers too seldom just where medical models lie. Joining the two models' Wilson intervals looked
best beforehand, as it allows for skew, and it never fell below 94.7%. But it is over twice as wide for two similar
models, which is the comparison with pooled training, and it does not shrink to nothing for the same model twice.

Both small corrections were kept. The unseen patient also gives two perfect models an interval with a width. Its size,
a tenth of the ranks, was chosen on the table above. These are the product's figures, from
`python -m tests.evaluation.paired`, with 1,000 trials a row and other draws:

| Case | Coverage |
|---|---|
| AUROC at one site, six cases from 12 to 100 positive patients | 93.2% to 97.8% |
| AUROC at three uneven sites: mean of sites, all patients, and means of three correlated findings | 94.2% to 96.0% |
| AUROC as the mean of four sites that are scored on the same studies, as with `data.npz` | 94.9% |
| Mean absolute error, with 15 and 40 patients | 94.1% to 94.7% |
| Sensitivity with 20 patients of a class, and balanced accuracy | 95.2%, 97.8% |
| Dice, with 25 patients | 93.7% |

The lowest is a large, skewed difference on 12 patients, which a symmetric interval cannot mend.

Other metrics are resampled by patient, within each hospital. A jackknife would have been one mechanism for all metrics,
but it is wrong for a median, which a user's task may have. It was not built.

## How long it takes

`python -m benchmarks.study FOLDER` has one hospital, 14 findings, 8×8 pictures and a tiny network, so it times all but
the passes. A fifth of the studies are the test. These are single runs on an AMD EPYC (Zen 5, AVX-512) that was shared
and fully loaded. The first had one core, and the second had two cores and the threads that are described below.

| Command | 200 studies, s | 180,000 studies, s |
|---|---|---|
| `baseline --dir`, which decodes every scan | 5.0 | 198 |
| `baseline --dir`, from the cache | 4.7; 5.4 and 5.5 | 71; 75 and 67 |
| `export` of a baseline | 6.2; 6.7 | 7.4; 7.4 |
| `compare` of two baselines, with the plot | 6.6; 6.8 | 82; 75 |
| `evaluate` of a baseline | 14; 15 | 150; 111 |

`combine` reads one small file for each hospital, whatever its size. With made-up files of 40 hospitals and 14 findings, and with the plot, it took
8.9 s of processor time for the counts of 200 studies and 9.9 s for those of 180,000, once each on shared cores. With `--made-up`, all 180,000
studies are in the test. On one core, the intervals of 14 AUROCs then took 0.47 s at one site and 0.95 s at 40. One mean
absolute error, which is resampled, took 9.9 s. The plot of 40 sites and 14 findings took 7.7 s.

The intervals were expected to be the slow part of `compare`, and are under 1% of it. In a profile, 82% was the listing
and checking of all 180,000 rows, once for each model. That check keeps trained patients out of the test. Sharing one
listing between the models would save at most 40%, and far less with a real network. It was not built.

The worst was `evaluate`, with its thousand resamples of 36,000 studies. Its intervals alone, on two cores and in turn:

| Change | Resamples | Before, s | After, s |
|---|---|---|---|
| Threads share the resamples, from 10,000 studies on | 200 | 41.5, 37.5 | 32.7, 31.9 |
| The same, with the calibration slope's sums written out | 300 | 42.8, 45.4, 42.5 | 30.2, 27.0, 33.9 |

The threads save 36 ms a resample, and change no bit. More than two cores were not measured. The sums saved a further
8 ms, which is within the noise, and changed the slope's last bits. They were reverted (b2752b04 has them). So the gap is narrower,
and not closed: each patient is still measured alone on one core, to count whom each figure rests on.
[A later entry](scoring-speed.md) has a profile, and saves another quarter.

## Across machines

The log holds one evaluation for each hospital and snapshot, and that is the validation split's. A comparison could have
been a new kind of entry. But the servers do not know the local baseline, a finished job's log is closed, and a hospital
should read test figures before they leave. So `compare --share` writes a short file under the same policy and rounding
as a shared evaluation, and `combine` joins such files. There is then no figure over all patients, which would need
every prediction.

## The JSON

`--json` has only hospitals and findings as keys, so that a script can loop over them. `--together` adds the overall
rows. Their names have spaces, which no hospital's name can have.
