# Keeping the sites together when steps are slow

**The problem.** ResNet-18 and a small ViT [ended below pooled training](real-networks.md), and their small sites finished long before the others. The
scheduler spaces each site's steps in inverse proportion to its steps left, but no spacing was longer than 2 s. That suits the main job, whose largest site starts a step
every 0.15 s. That time is the job's *cycle*. With a cycle of a second or more, nearly all sites reached the limit and went equally fast.

**The decision** (18045a5). The longest spacing is now 2 s or 12 cycles, whichever is longer. The sites finish together again. In two pairs of real runs, the ViT's mean test AUROC rose by 0.005 and 0.014,
and its worst site's by 0.029 and 0.086. It is still 0.013 and 0.026 below pooled training, so the target of 0.01 is still missed. ResNet-18 was not measured again.

## In the simulator

Eight sites have the sizes of `examples/pneumonia.toml`, from 160 to 1,156 studies, and train for four epochs on three servers. The table gives how much
of the job's steps were saved when the first site finished, and how long the job took in simulated seconds. Each figure is of one seed.
`test_they_finish_together_too_when_a_step_takes_seconds` in `tests/simulation/test_scheduling.py` has a similar scene.

| a pass takes | each server has | at most 2 s | no limit | **2 s or 12 cycles** |
|---|---|---|---|---|
| 0.05 s | 8 cores | 94%, 11 s | 94%, 11 s | 94%, 11 s |
| 0.5 s | 8 cores | 91%, 29 s | 91%, 29 s | 91%, 29 s |
| 3 s | 8 cores | 42%, 156 s | 89%, 151 s | 89%, 151 s |
| 3 s | 8 cores, and each site has one step in flight | 24%, 466 s | 88%, 452 s | 88%, 452 s |
| 3 s | 1 core | 28%, 667 s | 94%, 636 s | 94%, 636 s |
| 3 s | 8 cores, and memory for two passes | 29%, 357 s | 77%, 439 s | 77%, 439 s |
| 3 s | 8 cores, and memory for one pass | 29%, 650 s | 82%, 665 s | 78%, 639 s |

## On a real cluster

These runs are of `python -m benchmarks.accuracy pneumoniamnist.npz vit --seed N`, on bd379ef with and without the change. The two runs of a seed ran at the same
time on the same three cores, so each saved about one step a second. The hospitals' secrets and the order of steps differ from run to run.

| | seed 1, before | seed 1, after | seed 2, before | seed 2, after |
|---|---|---|---|---|
| share of the job saved when the first site finished | 42% | 95% | 42% | 95% |
| mean test AUROC (pooled: 0.946 and 0.960) | 0.928 | 0.933 | 0.920 | 0.934 |
| the worst site's test AUROC | 0.875 | 0.904 | 0.819 | 0.905 |
| the two smallest sites' test AUROC | 0.918, 0.875 | 0.926, 0.904 | 0.819, 0.921 | 0.905, 0.922 |
| from the first saved step to the last | 1,543 s | 1,574 s | 1,479 s | 1,515 s |
| the longest gap between a site's saved steps | 27 s | 54 s | 22 s | 54 s |

The median staleness was 8 steps in all four runs. Two pairs are few: earlier runs of the old rule with these seeds scored 0.913 and 0.900, at twice the staleness. So
the size of the gain in the mean is uncertain. Most of the gain is at the two sites that used to finish first, as the explanation predicts.

## The options

| option | verdict |
|---|---|
| No limit, which is one rule fewer | It does as well in the simulator. But at the main job's speed, a site with a hundredth of the largest site's studies would save a step only every 14 s, and a site that is far ahead could wait for most of the job. |
| A limit of 12 cycles alone | A quick network with a cycle of 10 ms keeps sizes of 200 to 1 together within 2 s, and would keep only 13 to 1. Not built. |
| Order scarce credits by the whole spacing, but keep the 2 s | [Tried before](real-networks.md#small-sites-finish-early), without effect. |
| **2 s or 12 cycles** | Chosen. Up to a cycle of 0.167 s it is the old rule, so it leaves the main job's schedule alone. That is by arithmetic, as the main job was not run again. |

A stalled site holds up nobody, as before. The cycle is never longer than the median site's, and a site with an overdue step sets no pace.

## What it costs, and what is left

- **A small site's steps are further apart when steps are slow.** That is what finishing together means. It holds for thin links too: at 100 Mbit/s, the main job's smallest
  site would save a step about every 11 s.
- **With memory for two passes a server, the simulated job took 23% longer.** Its largest site then saved one step for each pass's time. A site may hold only half of a server's memory,
  so its steps probably queued behind each other at one server. We did not mend that.
- **A site with less than a thirteenth of the largest site's studies still finishes early** when steps are slow.
- **A new coordinator starts with empty books,** and spaces steps as if they were quick until it has timed some. In a scene whose rounds were so slow that the coordinator changed 54 times
  in 420 steps, the first site finished at 54% of the job, against 30% before.
