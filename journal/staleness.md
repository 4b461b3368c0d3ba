# What staleness, its bound and pace cost

**The problem.** While a step is in flight, others are saved, so its gradient is for a trunk that has
since moved on. Their number is its *staleness*. A faster cluster has more steps in flight, so speed is
paid for in accuracy. We needed the price, and to know whether throttling buys accuracy back.

**The decision.** Throttling does not, so the bound on staleness is set loosely, as a guard (bceb240).
What does help is to cap the steps in flight when hospitals are many (01eda89), and to
[keep the sites together](pace.md).

Figures are from `benchmarks/staleness.py` on the main job, seed 123, one run each, where pooled training
scores 0.906. They were recorded in 51f5a79, and those for 400 hospitals in 5208e17. The rows differ in
the script's options and the job's settings; recipes that needed other code were not committed.
[Learning](../docs/explanation/learning.md) has this version's figures.

## Staleness

| median staleness | steps a round | mean AUROC | furthest site below pooled |
|---|---|---|---|
| 70 | 32 | 0.905 | 0.010 |
| 135 | 44 | 0.901 | 0.013 |
| 231 | 44 | 0.897 | 0.020 |
| 366 | 44 | 0.885 | 0.030 |
| 812 (bound 768) | 172 | 0.831 | 0.088 |

The last three rows allow each site more steps in flight, as a stand-in for more hospitals. Nothing that
we tried at 366 helped: a bound of 512 gave 0.887, with half the rate 0.883, and with momentum 0.97 as well
0.884. Ten times the hospitals with ten times the studies would have ten times the rounds in which to
recover, which these rows do not show.

## The bound

Servers grant no room while more saved steps than the bound are missing from their version. Here a pass
lasts as long as 70 steps at full speed, and a round as long as 42.

| bound | median staleness | share of full speed | mean AUROC |
|---|---|---|---|
| 192, the default | 135 | 0.95 | 0.901 |
| 64 | 102 | 0.77 | 0.901 |
| 32 | 59 | 0.47 | 0.902 |

The default is never reached in this run, and costs nothing; the missing 5% is the largest sites' limit of
4 in flight. We had guessed that a tight bound would buy accuracy. It halves the speed for 0.001,
perhaps because it also weighs down ordinary steps and cuts their look-ahead short. Shorter passes and
rounds are worth more (0.905 in the first table). So the bound is a guard against a backlog of rounds, and
is set well above the usual staleness.

## 400 hospitals

The bound above caps the steps that wait for a round. It did not cap those in flight, of which 400
hospitals have 1,600. The *window*, `protocol/window.py`, now does.

At 500 steps a second we expect a pass to last about 250 steps and a round 100. A million steps were too
many to simulate, so these runs are a fiftieth of that job (the main job's sites at a fifth of their
size, 20,000 steps), with passes and rounds a quarter as long. For its length that job is twelve times
as stale as the real one, so it ranks the choices but overstates each loss. Seed 123, one run each, with
`round_steps` set and a bound of six rounds:

| stands for | `round_steps`, `--pass-ticks`, `--round-ticks` | median staleness | mean AUROC |
|---|---|---|---|
| hardly any staleness, for reference | 16, 8, 4 | 19 | 0.887 |
| the window, and rounds of 128 (the defaults) | 32, 62, 25 | 102 | 0.843 |
| the window, and rounds of 256 | 64, 62, 25 | 119 | 0.838 |
| the window, and rounds of 32 from a closer twice as fast | 8, 62, 12 | 83 | 0.856 |
| no window: all 1,600 in flight (`in_flight = 16`) | 32, 400, 25 | 462 | 0.734 |

The window is what matters. We had guessed that larger rounds would help, by making a step fewer rounds
stale. In a job this short they do not: more updates are worth more. So rounds grow only as far as the
closer needs, to twice the servers, and never beyond a 200th of the job.

Even with the window this short job loses 0.043, so a run of a few minutes on 64 servers will learn
noticeably less than it could. [A real one](earlier-results.md) later scored 0.812. A job of a
million steps should lose far less, but that is not measured.

## A site that is always late

With each of its steps 5,000 late, hospital-0 has almost no say in the trunk, and does most of its work
after the others have finished. It loses nothing: 0.914, 0.897 and 0.906 on three seeds, against 0.910,
0.898 and 0.906 when on time, and 0.796, 0.757 and 0.790 alone. Its rates follow its own progress for this
reason. The job's would leave it a rate near zero.

## Pace

We had taken pace to be about time only, as it was for a smaller network. It is not: the trunk and the
other bottoms go on changing together, and a bottom that has stopped no longer fits.

| a site's speed goes as | mean AUROC | furthest site below pooled |
|---|---|---|
| its size, so that all finish together | 0.901 | 0.013 |
| its size to the power 0.75 | 0.901 | 0.014 |
| the square root of its size | 0.900 | 0.021 |
| nothing: the smallest is done at a quarter of the job | 0.892 | 0.084 |

We tried twelve recipes on the last row: slower or frozen heads, freezing the trunk's first layer early,
slowing the bottoms early, a lower trunk rate, no weight decay, and mixtures. The best for the worst site
left it 0.032 short, with a mean of 0.894. The two that we also ran with good pace cost 0.003 and 0.008 there.
None was kept.

So it is for the protocol to keep sites together. We first believed that granting room by work left was
enough: in a tenth of the main job on 4 servers, no site finished before 92% of it. The first full run,
on 16 servers, showed otherwise. It scored 0.894, and a site's shortfall followed when it finished:

| the site finished at | sites | below its pooled score by |
|---|---|---|
| 42 to 49% of the job | 6 | 0.027 to 0.053 |
| 51 to 67% | 8 | 0.008 to 0.025 |
| 71% or later | 26 | 0.015 at most |

Hence `protocol/pace.py`, in which a site that is ahead waits for room even when there is some.
