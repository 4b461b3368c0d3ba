# The update rule

**The problem.** The split network must end within 0.01 AUROC of training on all studies pooled. But its
gradients are stale, its 40 bottoms start from different secrets, and no weights are shared between
hospitals. [Earlier simulations](design.md#rounds) of a smaller network had shown that Adam on every step
fails.

**The decision.** The trunk and the bottoms use the Muon optimiser. The trunk also has weight decay, and
*look-ahead*: passes are given the weights as they are expected to be when the gradient lands (bceb240).

All figures are mean AUROC from `benchmarks/staleness.py` with the real network, one run each unless said
otherwise. On the main job, settings that should not matter move the mean by about 0.001. They were
recorded in 51f5a79. The first rule, with Adam for the bottoms, is aa83fd3. The rows without decay or
look-ahead, with Adam for everything and with a frozen trunk are
[settings of a job](../docs/reference/job-file.md#training) at bceb240; the others were not committed.

## The rules compared

The main job, seed 123, staleness 135, rounds of 44.

| rule | mean | furthest site below pooled |
|---|---|---|
| *pooled* | 0.906 | |
| **Muon for trunk and bottoms, look-ahead, weight decay** | **0.901** | **0.013** |
| without weight decay | 0.898 | 0.015 |
| without look-ahead | 0.897 | 0.018 |
| Adam for the bottoms, at 0.003 for a middling site | 0.888 | 0.029 |
| Adam for the trunk, at 0.001 | 0.881 | 0.042 |
| Adam for everything | 0.812 | 0.112 |
| frozen trunk; the same with five times the head's rate | 0.629; 0.657 | 0.344; 0.311 |

Adam's rates were not searched in these three rows, so they flatter Muon somewhat. The optimum is
flat. Around a nearly final recipe at 0.902, these all gave 0.899 to 0.902: momentum 0.8 or 0.95, twice
the trunk's rate, four times the bottom's, three times the head's, and 0.6 of the look-ahead.

## What we got wrong

**We thought that the trunk was the hard part. It was the bottoms.** On a fifth of the job (8 sites) with
fainter findings than the final ones, no setting of the trunk took us past 0.80, against 0.874 pooled.

| bottom | mean |
|---|---|
| Adam at 0.003; at 0.001 | 0.795; 0.812 |
| Adam, every site from the same weights | 0.789 |
| Muon | 0.850 |
| Muon, from a tenth of the usual initial scale | 0.866 |
| Muon, small, every site from the same weights (against 0.870 from secrets, at a higher rate) | 0.869 |

Our reading, which we did not check on the filters themselves: the gradient of a 5×5 filter is mostly
brightness, so Adam drives all 32 the same way and fine patterns are lost, while Muon keeps them apart.
Pooled training gained from it too (0.885), so the baseline uses it.

**We expected the secret start to be costly.** On long jobs it costs nothing that we can measure. On short
ones it does: 20 sites of 100 steps score 0.647, and 0.695 from a common start (2 seeds). Half common and
half secret gave 0.668, but tells the trunk half of the bottom. We kept the secret.

**We did not expect to need weight decay for one epoch.** Muon's steps grow the weights, normalisation
makes only their direction matter, and so the real rate dies early. On a fifth of the job with our first,
easier studies, a decay of 0.2 took 0.889 to 0.898.

## Defaults that follow from the job

Short jobs (4 sites, 500 steps, 2 seeds) want less momentum and heads that wait: 0.622 at momentum 0.9
and 0.652 at 0.8 (0.5 for the bottoms); 0.649 without a warm-up for the heads and 0.661 with one. So
momentum rises with the number of rounds, the weight decay is set by the job's length, and a small
site's bottom has a higher rate. The fall of the trunk's rate beyond 3,125 rounds is the usual square
root rule, and is **not measured**: we ran nothing longer than the main job.

PneumoniaMNIST's validation split could hardly tell settings apart (0.984 to 0.994), and ruled out only
high rates with small rounds. The test split was first scored after the defaults were fixed.

## The baselines

| pooled, seed 123 | mean |
|---|---|
| **our rule without staleness, 32 batches a round** | **0.906** |
| half the trunk's rate; 1.5 times | 0.906; 0.906 |
| 64 batches a round; 16, at lower rates | 0.905; 0.905 |
| weight decay 0.25 | 0.905 |
| Adam, 16 batches a round | 0.896 |

Training alone gets the job's epochs, like the alliance and the pooled baseline. Given ten times as many
and a weight decay of 0.5, the smallest site reaches 0.883, 0.848 and 0.883 on the three seeds, and one
setting in a wider search on seed 123 reached 0.893, against 0.910 in the alliance. See
[synthetic-studies.md](synthetic-studies.md) for why we left it so.

## Measured again for 0.1

The tables above are from before [Adam's square root changed](numerics.md#another-make-of-processor), and
were computed without pinned numerics. Repeated at 667b29d,
[the main job's figures](earlier-figures.md#the-main-job-simulated) moved by 0.002 at most for the mean. The
smallest site alone moved by up to 0.02, so its 0.796 elsewhere in this journal is now 0.812. The docs had
also given the frozen trunk's score with the faster head, 0.657, without saying so.

PneumoniaMNIST on real clusters varies more than we had thought, since each run has new secrets and
another order of steps. These are all the runs that we have a record of, from
`python -m benchmarks.pneumonia`:

| seeds 1, 2 and 3 | split | split, with skewed labels | pooled |
|---|---|---|---|
| recorded in 51f5a79 | 0.945, 0.943, 0.947 | 0.928, 0.929, 0.933 | 0.948, 0.946, 0.945 |
| c08691b | 0.944, 0.937, 0.943 | 0.930, 0.935, 0.925; again 0.928, 0.929 | 0.945, 0.941, 0.959 |
| 6454b8b, as in the docs | 0.938, 0.946, 0.943 | 0.929, 0.934, 0.937 | the same |

The last two commits do the same arithmetic. So we had been lucky to pass the published 0.944 on two seeds
of three: the nine runs average 0.943.
