# How long `evaluate` takes for a large hospital

**The problem.** `evaluate` was [the slowest command of a study](comparing.md#how-long-it-takes), at 111 s for 180,000 studies.

**The decision.** Keep every bit of every figure, and remove only repeated work. That saves about a quarter. **The gap is narrower, and not closed.**

All times are processor time on one core of an AMD EPYC (Zen 5, AVX-512), which had several runnable processes for each core. The same run varies by up to 40% there.

## Where the time goes

This is a sampled profile, on two cores, of `benchmarks.study`'s hospital after the first three changes below. It has 36,000 test studies and 14 findings.
The floors are estimates, from the times of single NumPy calls and of the calls to the kernel.

| Part | Seconds | Floor, s | What sets the floor |
|---|---|---|---|
| 1,000 resamples | 51 | 30 | 14,000 times one `argsort` (0.55 ms) and four of Newton's steps for the calibration slope (0.3 ms each) |
| Listing and checking all 180,000 rows | 29 | 5 | One `stat`, and one header of the cache, for each file |
| Counting whom each figure rests on | 11 | under 1 | One pass over the labels, if a task could say that without being called for each patient |
| The page and the CSV | 8 | not worked out | Matplotlib takes 0.4 s for each finding |
| The network's passes, with their reading | 4 | 4 | The network is tiny. A real one would take far longer than all the other parts. |
| Imports and the rest | 5 | 3 | PyTorch |

## Old and new, in turn

These figures are for labels that the changes were not tuned to. 71,486 patients have 1 to 60 studies each, the prevalences are from 0.6% to 30%, and
every second finding lacks 15% of its labels. The test has 36,641 studies. The JSON and the CSV were the same byte for byte. So were the figures of
4,000 seeded cases with ties, probabilities of 0 and 1, unknown labels and NaN.

| Command | 1f71acb0, s | 8454d134, s |
|---|---|---|
| `evaluate` of a baseline | 119, 143, 168 | 102, 99, 128 |
| `compare` of two baselines, once | 83 | 84 |

`compare` has only the last change to gain from, which should save it about 3 s. That did not show in the one run. Nearly all its time is the listing, once for each model.

## What each change gains

The first three changes build on each other, so each row includes those above it.

| Change | One resample, ms | One patient, ms |
|---|---|---|
| Before | 93, 90, 102 | 0.49, 0.53, 0.86 |
| Each finding's column is copied once, and unknown labels are removed only if there are any | 80, 80, 95 | 0.79, 0.65, 0.61 |
| The AUROC is counted from the ROC curve, with no sort of its own | 70, 76, 67 | 0.33, 0.29, 0.28 |
| The slope works in place | 65, 61, 58 | 0.28, 0.35, 0.19 |

- Figures that ask about the same patients share one measurement. That part took 6.4, 6.3 and 5.9 s, and now takes 3.3, 2.6 and 2.2 s.
- A baseline reads its record of studies twice, and not four times. One reading takes 0.6 to 0.8 s.

A subclass with its own `measure`, and predictions with NaN, still get their AUROC from `measure`. The curve does not tie NaN with NaN.

## What was not kept

Both were scratch versions, and neither was committed.

| Option | Gain | Why not |
|---|---|---|
| Sort the positives and the negatives apart, and merge them | One curve takes 0.8 ms instead of 1.2 ms. | It ranks NaN of positives above NaN of negatives, which would flatter a broken model. |
| Fit the slope to the distinct probabilities, weighted by their ties | One resample takes 47, 47 and 43 ms instead of 67, 71 and 61 ms. | The slope changed by up to 4 parts in 10¹², which is more than `tests/stored` allows. |

Our first trial promised to halve the time. But its old version paid the kernel for fresh pages of memory, which a command does not.
Rare findings also need more of Newton's steps: 6.3 on average, against 4.

To come near 10 s for the intervals, each finding would be sorted once, a resample would be a vector of weights, and each fit would start from the whole sample's slope. That changes
the slope's last digits, and needs another method of `Task`. The listing has no single slow part: none of its steps takes over 4.2 s.
