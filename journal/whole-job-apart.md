# The whole main job on separate machines, with no limit on the links

**The aim** was an epoch of 5 minutes, which is 333 steps a second. With a machine failing every 30 s it was to take at most 10% longer, with no gap of over 4 s at a
healthy hospital.

**The epoch took 16 min 46 s, so the aim is missed by far.** That is also slower than release 0.2 was on links of 1 Gbit/s, on other machines. But [in turn on the same machines](#against-release-02-in-turn), a quarter of the job is quicker than with 0.2.
The faults added 8% until the last step, and 11% until the last score. The longest gap was 5.4 s with them and 5.5 s without. The AUROC and every promise held.
[The measurements](results-before-0.5.md#the-main-job-on-separate-machines) have the table.

**The question for separate machines** was what binds the whole job. One machine has neither the cores nor the links for it.

## The method, and what we did by hand

The code was 7db34240, which is 915a65d3 without four commits of other work. It has no [stragglers](slow-nodes.md). We started 68 machines of a Zen 4, and dropped the eight whose hosts
withheld the most processor time under plain TCP. The largest hospitals got the quietest machines. That order did not last, as a host could go from withholding nothing to 60% within two minutes.

**So we moved hospitals.** A large hospital on such a host made 2.2 to 3.4 steps a second, and would have ended after about 25 minutes. We stopped it, copied its kit and started it on a small
hospital's machine, which cost it 10 to 14 s. We did that once in the calm run, after 12 minutes. In the other we did it twice after 11 minutes, and once after 15. The two times therefore depend on
us and on the hosts, and their ratio says little. The steady speeds, 113.5 and 105.3 steps a second, differ by 7%. Other benchmarks ran on further machines during parts of both runs.

Each fault lasted 10 s. The 36 before the last step struck 17 servers, 8 members and 11 hospitals. They were 22 power losses, 7 pauses and 7 cuts, and three of them struck the coordinator.

## What binds

**The machines cannot carry the job in 5 minutes.** With all hospitals sending at once, plain TCP carried 292 steps a second to 16 servers on a first set of machines, and 286 to 20 servers on this one.
That is 5 min 42 s at best. One thread carries each machine's tunnels.

**We reach 40% of that, because a step is slow and a hospital has only four.** The largest made 6.4 steps a second. These are its means, in ms:

| until | granted | uploaded | the head's gradient has left | downloaded | voted | told | applied | in all |
|---|---|---|---|---|---|---|---|---|
| alone, on like machines | 31 | 76 | 58 | 135 | 11 | 70 | 3 | 384 |
| in the whole job | 60 | 115 | 73 | 182 | 11 | 181 | 4 | 626 |

Even the first row would take 9 minutes. The target needs 213 ms.

- **Payloads share a server's link.** They arrived at about 1 Gbit/s, and at 1.5 to 2 alone. On the first set of machines, with BBR, the busy servers' tunnel threads were 55% to 80% busy, and they sent 7% to 10% of their bytes again.
- **From the vote to the news** even a small hospital, which never waits for an earlier step, took about 140 ms. The round trip is 20 of them. The coordinator wrote about every 27 ms, which should explain 30 more. The rest
  we put down to about ten hops between machines whose links are full, or whose hosts are busy. We did not time the hops.
- **The cores do not bind.** The servers were 21% to 39% busy, the coordinator 12%, and no hospital more than 38%.

## What did not help

On the first set of machines, each variant ran for 20 s after 20 s of warming, with CUBIC.

| | as it is | every pace at 1,100 Mbit/s | 4 stripes | the pace from the best quarter of payloads | as it is, with BBR, for minutes |
|---|---|---|---|---|---|
| steps a second in all | 124 | 124 | 121 | 115 | 116 to 123 |

A last run of 140 s had 73412213, with stragglers. It made 99 to 128 steps a second in each 10 s, refused nothing, and had no gap of over 3 s. No node was called slow, although five hosts withheld 27% to 43%.

## What the runs showed

Only the third has since been mended.

1. **Small hospitals have the longest gaps,** as they make a step only every 1.4 s anyway. When a member lost power, the servers declined steps as `not-ready` for about a second. The gap was 5.4 s at the smallest hospital,
   and 4.0 to 4.3 s at three others. One more gap of 4.3 s came when a server lost power.
2. **The calm run's gap** came when two servers were slow to store replicas for some seconds, and steps waited for the ledger. Their cores were not short. We suspect the network, and could not check that.
3. **Settling and scoring took 47 s, and 76 s after the faults.** A hospital scores at the server from which it hears its news. The three hospitals that ended last all used one server, whose host withheld 47%, and each of their 64 passes took a second.
4. **Small hospitals ended 100 s before the largest,** so they used the servers' links while the large ones needed them most.
5. **A hospital's four places drift to four servers,** one redirect at a time. Each step then waits for the slowest of the four.
6. The median staleness was 87 steps, against 59 on links of 1 Gbit/s. The AUROC did not suffer.

## Against release 0.2, in turn

**The question for separate machines** was whether this release is slower than 0.2 with many hospitals, and whether small changes mend 3, 4 and 5 above. Only separate machines give each server a link of its own.
We ran a quarter of the job on each of three sets of 18 machines. [The measurements](results-before-0.5.md#a-quarter-of-the-main-job-compared-with-release-02) have the method and every run.

**It is not slower at that size.** By the medians, the total rose by 16% at 1 Gbit/s and by 17% with no limit. The largest hospital gained 9% and 23%. At 1 Gbit/s it lost two of six pairs, by 4% and 2%,
so that gain is within the noise. A cost that appears only with 16 servers or 40 hospitals would not show here.

The two whole epochs agree with that. The largest hospital needed 884 s in the run above, and about 874 s in the older one. It was the sixth largest, on a starved host, that ended after 1,005 s.

**Half the servers are not within 5%.** By the means, two servers made 19% fewer steps than four, and the largest hospital 14% fewer. Each server then carried 9 to 15 steps a second and was 54% to 66% busy.
The way from the vote to the news grew most, from 100 to 127 ms to 165 to 205 ms. Two servers are a poor model of eight: they keep two replicas and not three, and one of them coordinates.

### Scoring at several servers: kept

Each of a hospital's places in flight now has its own server, and takes the next batch when it is free (2e476963). Settling does the same. Our first draft gave the servers the batches in turn, as settling did.
We dropped that unmeasured, as a slow server would still get its full share. Ten hospitals trained 20 steps each, and then made 20 passes to settle and 64 to score, with no limit on their links.

| seconds from the last step to the last pass | one pass at a time, at the home | now |
|---|---|---|
| four like servers | 26.2, 26.0, 28.8 | 10.7, 9.6, 9.1 |
| one of them limited to 400 Mbit/s | 25.1, 29.8, 34.4 | 13.4, 11.7, 13.5 |

The second row does not reproduce the whole job's minute at a slow home: no hospital needed over 21 s to score with the old code. In three of those six runs, the limited server was found slow during the steps.

### Small changes to the steps: none kept

c3eabbe5 has the switches. These five took turns by the clock within one run with no limit, six times each. Each turn had 12 s, of which the last 10 counted.

| | in all | the largest | its worst and best turn | its ms from the vote to the news |
|---|---|---|---|---|
| as it is | 39.1 | 7.72 | 7.4, 7.9 | 99 |
| `HEADROOM` of 1.0, not 0.9, so that small hospitals run less far ahead | 37.0 | 7.80 | 6.3, 8.8 | 95 |
| `HEADROOM` of 1.15 | 35.1 | 8.37 | 6.3, 9.6 | 84 |
| 32 group commits in a step's time, not 16 | 38.9 | 7.88 | 6.0, 9.0 | 85 |
| a group commit every 4 ms | 39.1 | 7.93 | 7.0, 8.8 | 83 |

- **Holding small hospitals back shortens no epoch.** With 1.15 the largest gained 8%, but the others would then end last, as if it made 7.5 steps a second.
- **The ration of commits costs about 15 ms of 520.** The 2% or 3% that it may be worth are within the noise. More writes cost processor time where cores are short, and we did not measure that side.

**Keeping a hospital's places at one server** (947d9fb4) makes all later asks follow a redirect. Four steps in a row then use 1.0 or 1.1 servers, where they mostly used 2 to 3.7. These are whole runs, in turn:

| steps a second at the largest | as it is | at one server |
|---|---|---|
| 1 Gbit/s | 6.72, 6.42, 5.84 | 6.40, 6.82, 6.66 |
| no limit | 6.98, 8.60, 8.10, 8.72, 8.62, 7.50 | 9.52, 9.40, 7.36, 9.16, 8.26, 7.26 |

The first pair with no limit made us expect a third more. The mean gain is 5% on both kinds of link, and it won only five pairs of nine. It is worth a trial with 16 servers, where places have further to drift.

## Homes and pools against release 0.4, in turn

**The question for separate machines** is whether [homes](one-credit.md) and [pools of lanes](lanes.md) bring a job near the time of its bytes, and what binds if they do not.
One machine can give one server a link of its own, but not four servers and ten hospitals, whose emulated wires and TLS need more than its 32 cores.
The smallest cluster that has replicas, a coordinator and packed homes is a quarter of the main job's: four servers, four members and ten hospitals.

The 18 virtual Zen 5 machines had 8 cores at each server, 4 at the four largest hospitals and 2 elsewhere, with CUBIC, packets of 60 kB and a round trip of 20 ms. Their traffic goes through tunnels, one thread on each machine.
With all hospitals sending, plain TCP carried 62 steps a second, and the servers' shares were 8, 16, 18 and 20. The largest hospital alone got 10.3 and 9.7. So that hospital's own link binds, and
**0.4.0 already makes about two thirds of what it allows. Twice that speed cannot be had on these machines.**

These ran for 38 to 50 s, of which the last 18 to 30 s count. The hosts' noise moved single hospitals by a third.

| code | steps a second in all | at the two largest |
|---|---|---|
| 0.4.0, three runs | 39.7, 38.9, 35.7 | 5.8 and 7.2, 6.8 and 6.9, 8.0 and 4.1 |
| 30cd78cc, which keeps to a lane until its window is full | 35.7 | 4.9 and 6.0 |
| the same with a speed that never falls | 36.9 | 5.6 and 6.2 |
| the same with no pace | 36.4 | 6.0 and 5.7 |
| no pace, and the lanes take turns | 39.0 | 6.6 and 6.9 |
| **the lanes take turns, with pieces of four packets** (about 29995eb4) | **47.5** | 6.1 and 7.2 |
| the same with a speed that never falls, and no limit on the link | 37.9 | 6.7 and 5.8 |
| the same with a speed that never falls, on 4 lanes | 46.3 | 7.9 and 5.8 |

Then beadade7 and about 29995eb4 took turns at a whole job of 3,364 steps, whose bytes alone need 72 s at the largest hospital. A run was ended after 142 s, of which its start took about 7.

| | 0.4.0 | now |
|---|---|---|
| seconds from the first submission to the job's end | 114, 130, over 136 | 122, over 136, 125 |
| seconds in which most of the seven smallest hospitals had all their steps | 88, 83, 94 | 72, 73, 74 |
| the longest gap at those seven, s | 1.8, 1.7, 2.1 | 2.2, 1.9, 3.2 |
| steps refused at those seven | 0, 0, 0 | 0, 0, 6 |

**The servers carry a fifth more, but the epoch is no shorter: 1.7 times its bytes, where the target is 1.25.** In the first new run the two largest hospitals made 7.1 steps a second, and so needed 99 s for their steps.
Settling and scoring took about 22 s more. We gave the machines back before we had seen that the three largest hospitals' files were too large to fetch, so their other figures are lost. No run had faults, and none was verified.

What to try next:

1. The small hospitals keep the pace of the *median* quick site, and finish a quarter sooner than the largest. Until then they crowd it. Let them keep the largest's pace, up to `ALIKE` times the median's.
2. A server spaces its uploads only while it knows its link's speed, and a hospital's two directions share its tunnel. Neither is in the timetable's model.
3. The end is a sixth of so short a job, but would be 3% of the whole.
