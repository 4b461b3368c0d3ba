# How hard the synthetic studies are

**The problem.** The main job needs 3.2 million studies, so they are made on demand. They must cost almost
nothing, have the same bits on every processor, leave pooled training between 0.80 and 0.92, and yet show
learning in a demonstration of a few hundred steps.

**The decision.** Each is a ready-made chest with a moderately faint mark for each finding (0b18a38,
bceb240). Of the three difficulties that we tried, that is the one on which split training comes closest
to pooled. The other two were not committed.

## Cheap and the same everywhere

Chests and textures are made once for a seed and cropped at random; only the marks are placed for each
study. A batch takes 2 to 5 ms, by the machine's load. Shapes are polynomials and triangle waves, since
`exp` and `sin` differ between processors. One generator, BLAKE3's output, serves studies, weights, order
and label noise, so a secret can key any of them.

## Difficulty

One run each, on the main job with seed 123, under the best recipe of the time.

| studies | pooled | split | hospital-0: split | alone, 10 epochs |
|---|---|---|---|---|
| very faint marks in heavy texture | 0.866 | 0.847 | 0.867 | 0.774 |
| faint marks in heavy texture | 0.891 | 0.879 | 0.894 | 0.870 |
| **moderate marks and texture** | **0.906** | **0.902** | **0.911** | **0.893** |

We had hoped for a setting in which the alliance is within 0.01 of pooled training *and* a site that trains
alone for ten epochs stays 0.05 behind. Faintness does not give one: it widens both gaps together. We chose
the last row knowing that it is the kindest to the first aim, so the 0.01 is a result for these studies and
not a law. What a small site lacks in life is variety, and findings with many different looks might give
both; that was not tried.

Six findings have strong marks, so that a short job learns something. Four sites reach about 0.65 in 500
steps; at 300 steps, on the fainter studies, they reached 0.57.

Hernia occurs in 0.2% of studies, which would be four of a site's 2,048 held out. AUROC does not depend
on prevalence, so held-out studies have every finding at 4% or more. Their *loss* is therefore higher
than that of training.
