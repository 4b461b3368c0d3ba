# Paths that waver or lose packets

**The problem.** After [the stalls](stalls.md) were removed, a hospital made 7 steps a second on a path where plain TCP carried 15 to 19, and
where an earlier commit had made 9. On 200 Mbit/s with CUBIC and 0.1% loss it made 0.12, where plain TCP carried 1.06.

**The decision.** A hospital keeps its warm lanes until 32 steps in a row have been slow. Slow payloads space probes out, but no longer
stop them. All but the thinnest links get stripes. Two rules that gained nothing are deleted.

[The measurements](results-before-0.5.md#the-largest-hospital-on-long-links) have the results, and
[the whole job](whole-job-apart.md) has an entry of its own. **Both targets on the fast path are still missed.**

**The question for separate machines** was where the steps were lost. The emulated link of one machine has a steady speed, and loses none.

## The regression

We had suspected 2701d591, **and that was wrong.** Two sets of five machines of a Zen 5 each ran every variant once, with CUBIC, 20 ms and no limit.

| steps a second | first set | second set |
|---|---|---|
| plain TCP on 16 connections, to four servers | 19.5 | 26.4 |
| the same to one server | 12.8 | 14.7 |
| 90df1a5 | 5.1 | 6.4 |
| 34a1f385 | 7.3 | 7.6 |
| without 2701d591 and 086f0d43 | 9.0 | 8.5 |
| **with both, but never leaving a slow server,** as in all rows below | **10.8** | **9.3** |
| with 4 stripes | 11.6 | 9.7 |
| with no pace | 7.5 | 7.6 |
| with the steps going round four servers | 9.5 | 10.0 |
| the same with no pace and no timetable | 5.8 | 8.0 |

The hospital left a server after six slow payloads, which last half a second here. It did so up to five times in 22 s, and the next
server's lanes were then cold. Cold lanes had a rule of their own, which the 32 steps replace.

The payloads' paces showed a second fault, and this one was in 086f0d43. Every slow payload put off the next probe by 16 payloads, so some runs made
no probe at all. No payload is quicker than its pace, so the pace could then only sink. One run stayed at 790 Mbit/s. The 16 payloads now count from
the last probe. We did not measure this change by itself.

## What the path is like

It loses 1% to 5% of its packets unless the sender stays below its speed of the moment. Fixed paces made these, on the two sets:

| pace, Mbit/s | 1,700 | 2,400 | 3,400 |
|---|---|---|---|
| steps a second | 5.9, 12.5 | 11.1, 11.4 | 7.0, 8.3 |
| uploaded bytes that were sent again | 1.9%, 0.02% | 0.7%, 0.8% | 1.7%, 1.1% |

The run that made 5.9 had a host that withheld 15% of its processor time. The hospital's own estimate is 2,000 to 2,400, so it has little to gain.
Taking the pace from the best quarter of the last 64 payloads let it sink, and made 3.4 to 9.3. Sixteen stripes made 7.2 to 9.8, and two made 7.3.

### Unequal stripes lost (205c145f)

The times of single stripes showed that lanes share routes. Five lanes took 90 ms for every payload, while the other three kept their pace and took 57. So we
gave each lane a share of the payload and of the pace, by its last speeds. The shares did settle, and the stripes then ended together.

| steps a second | CUBIC | BBR | mean |
|---|---|---|---|
| equal stripes | 6.0, 5.1, 8.3, 9.8 | 9.0, 9.2 | 7.9 |
| unequal stripes | 4.9, 8.3, 9.1, 9.1 | 5.7, 10.7 | 8.0 |

Stalls of a whole route, which no share can foresee, cost far more than the crowding. The design also let 16 more numbers leave a hospital in each
step. It might gain on bonded links that are steady, and we had none.

## The lossy link

Two things held it back. CUBIC keeps about 56 kB on its way at 0.1% loss, so the rule of one stripe for each 256 KiB gave none. And once it had stripes,
they shared the pace that one connection had set, while payloads of over 2 s get only gentle probes. So there is now a stripe for each 16 KiB, and the
first upload with more stripes than any before has no pace.

| steps a second at 200 Mbit/s, 20 ms and 1,500 bytes | 0.1% loss | no loss |
|---|---|---|
| before | 0.12 | 1.12 |
| a stripe for each 16 KiB | 0.20 | |
| **and one upload with no pace** | 0.58 | 1.21 |
| the same with 16 stripes | 0.80 | 1.16 |

Each figure is one run on three shared cores. With those cores quiet, the chosen design made 0.73 to 0.78, where plain TCP on eight connections carries 1.03. A payload
waits for its unluckiest lane. We kept 8 stripes, since 16 take twice the connections at every proxy and more of every server's budget.

**A wrong conclusion.** [Stalls](stalls.md#what-failed-and-what-we-did-not-build) says that stripes halve a clean thin link. We saw 0.33 to 0.64 too, but only in runs that
shared their cores with other work, and in which the bottom's backward pass and its sync took 300 to 800 ms and not 10. In runs of four minutes at 30, 15 and 6 Mbit/s, no step was refused.

## Two rules deleted

2701d591 let stripes pass their pace by up to 9%, and let all asks overlap on lanes. The first also let the pace creep upwards, to 2,900 Mbit/s on a path that
carried 1,000. These runs had an emulated 4.6 Gbit/s, 20 ms, CUBIC and 8 cores for all nodes. The switches are in 7aca54f7.

| steps a second | 4 in flight | 8 in flight |
|---|---|---|
| with both rules | 13.9, 14.8, 14.6 | 13.5, 15.8, 15.4 |
| stripes keep their pace | 13.3, 14.8, 15.0 | 13.6, 15.5, 16.0 |
| the same, and each upload begins 4 ms early | 13.1, 15.0, 14.8 | 13.7, 15.7, 15.8 |
| asks overlap only as steps do | 13.5, 14.7, 14.7 | 13.6, 16.3, 16.3 |

On separate machines at 80 ms, the rules made 5.91, 5.61 and 6.10, against 6.11, 5.15 and 6.32 without them. At 20 ms, on a host that withheld 11% to 47% of the
hospital's processor time, they made 6.33, 4.28 and 4.32, against 5.28, 2.36 and 4.27. So they may have helped a starved machine.

## What binds

These are means of single runs with 4 in flight and CUBIC, in ms.

| | 1 Gbit/s, 80 ms | 4.6 Gbit/s emulated, 20 ms | separate machines with no limit, 20 ms |
|---|---|---|---|
| three round trips | 240 | 60 | 60 |
| two payloads at the speed of plain TCP to one server | 274 | 59 | about 145 |
| until the upload may begin: the bottom, its digest and the grant | 15 | 27 | 31 |
| the bottom backward, two syncs and the update | 12 | 22 | 14 |
| from the vote to the news, beyond the round trip | 31 | 23 | 50 |
| the rest: the trunk's passes, the head, two syncs and queues | 60 | 78 | 84 |
| in all | 632 | 269 | 384 |
| the target allows | 667 | 211 | 211 |

The 145 ms are from the two sets of machines above. On two later sets, plain TCP to one server carried only 4 to 6 steps a second, which is less than the hospital made.

At 80 ms the best run has 5% to spare, so most runs miss the target. At 4.6 Gbit/s, 150 ms of work overlap nothing, where 92 are allowed, and no rule of the link changes that.
With 8 in flight those runs were short of cores: the last stages took three times as long.

**Computing is still not overlapped with sending.** The activations' digest must be in the egress record before their first byte leaves, and the trunk's sums need the
whole batch to keep their order. A line for each stripe, and a bottom that computes a few studies at a time, could hide the bottom's two passes, which are about 35 ms. We did not build that.

A run that is slow for no visible reason may have a slow server. In the one that made 4.44 steps a second at 1 Gbit/s, the server's host withheld 45% of its
processor time. A hospital that has only ever used one server has nothing to compare it with, and stays.
