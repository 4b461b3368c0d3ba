# Keeping the sites together

**The problem.** The first full run (`first-working`, 61d4055) kept every promise and missed the accuracy
bar: 0.894 against 0.906 pooled, with eight sites more than 0.02 short. They were the small ones. The
smallest had finished at 42% of the job, when the largest had done 23% of its own, and the trunk moved on
without it. [The simulations](staleness.md#pace) show the same, and that no update rule we tried makes up
for it.

**The decision.** A hospital that is ahead of the rest waits a little before each step, but never for one
that has stalled (f366aed). All then finish together, and the run scored 0.903.

Servers did favour the hospital with the most work left when they granted [room](room.md). Our wrong guess
was that this would be enough. But 40 hospitals ask one at a time and spread over 16 servers, so a queue
seldom holds more than two, and its order hardly matters. Priority within a server is not priority within
the cluster.

## Options

Only the first and the last were built.

- **Order within each server's queue.** As above.
- **A smaller window at small sites.** It would also shorten their steps' latency. But the job says that
  every hospital keeps four in flight, and a window of 1 to 4 cannot span sizes of 1 to 9.
- **Each site waits until the cluster has saved its share of steps.** Exact, but when a large site
  stalls, the rest wait for steps that only they could make, and the whole job crawls.
- **A site that is ahead waits, but only while those behind are moving.** *Behind* is the third of the
  job that has come the least far. If none of them has saved a step for 0.25 s, nobody waits, so a
  stalled site or a thin link holds up no one. A wait lasts at most 2.5 s, less the larger the site.
  Chosen: `protocol/pace.py`. It later had to [allow a small lead](long-links.md#then-the-pace-held-everyone),
  and to [look at the last tenth](one-machine.md#the-largest-sites-fell-behind).

## Result

One run each of the whole main job. The first shared the machine with much other work, so its speed and
staleness are not comparable, and part of the gain in accuracy may come from the lower staleness.

| | queue order only (61d4055) | with waiting (15af7e8) |
|---|---|---|
| the smallest site finishes at | 42% of the job | 100% |
| median staleness | 118 | 77 |
| mean AUROC (pooled 0.906) | 0.894 | 0.903 |
| the furthest site below pooled | 0.053 | 0.012 |

## What it costs

Longer gaps between a small site's saved steps. To finish with the rest, the smallest site may save only
one step in 160, which at 96 steps/s is one in 1.7 s. That is a floor under its longest gap, which was
4.5 s without any fault, and 5.8 s at the worst site. Its four steps queue behind each other, so the 99th
percentile from submission to outcome is 8.1 s, against a median of 1.2 s. Their leases have not begun
meanwhile.
