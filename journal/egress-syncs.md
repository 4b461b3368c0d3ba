# Every line of the egress record is synced

**The problem.** Only a payload's line was synced before the payload left ([the first decision](egress.md)). An
independent audit saw a loss of power take 28 lines of control messages, and had to list that as an exception to "every
message is in the record". `preflight` was a second exception: its probes were not recorded at all.

**The decision.** One rule: a line is on the disk before its message leaves (5ed86ef). Lines that wait together share a
sync. Only a thread touches the file, so a slow disk cannot stop the keepalives. `preflight` records its probes too
(31259dc). The audit's check `recorded` now holds every message to the rule, and excuses nothing after a loss of power.

## What it costs

A step sends five messages, and so waits for five syncs where it waited for two. `python -m benchmarks.egress` sends
them one after another. That takes 4.2 ms and 2.2 CPU-ms a step on an ordinary disk, and 30.8 ms if each sync is made
5 ms longer. Steps overlap, so what matters is whether the link stays full.

One hospital trained 100 or 150 steps over a paced link of 1 Gbit/s and 20 ms, which can carry 7.45 steps a second. The
two rules ran alternately, seven times each, on 32 cores with a load average of 30 to 95 from other work.

| steps a second | payloads' lines synced (564bc5b) | every line synced (5ed86ef) |
|---|---|---|
| an ordinary disk | median 7.20 (4.29 to 7.42) | median 7.18 (4.28 to 7.38) |
| 5 ms added to each `fdatasync` | median 6.94 (4.38 to 7.39) | median 6.66 (3.96 to 7.40) |

The other work spreads these runs far more than the rule does. So we also used the simulator's exact time, with the link
of `tests/simulation/test_flow_control.py`:

| steps a second | payloads' lines synced | every line synced |
|---|---|---|
| 4 in flight, syncs of 0.5 ms or 5 ms | 5.9 | 5.9 |
| 4 in flight, syncs of 20 ms | 5.6 | 5.9 |
| 1 in flight, syncs of 5 ms | 2.34 | 2.25 |

With syncs of 5 ms a step takes 18 ms longer. That costs nothing while the link sets the pace. It costs up to 4% when the
steps in flight do, as with one in flight or on a starved machine. We do not know why the new rule is ahead at 20 ms.

## A slow or full disk

A server says nothing until it has a conversation's first message, and the hospital now syncs between dialling and
sending that. With a sync longer than `silence_s`, the hospital would have blamed every server in turn, for ever. So a
peer's silence now counts from the first message. With syncs of 2.5 s, a real hospital finished its job with no step
refused and no server blamed. The simulator's slow and hung disks now delay the egress record too.

While the disk is full, nothing leaves and the hospital says that it waits for its disk, as before. The others train on.
If that lasts for `retire_after_s`, a day by default, the hospital is retired like any that is absent.

## Options that lost

None of these was built.

| option | why not |
|---|---|
| Write ahead what *may* be sent, a few messages at a time | A line holds the digest of its message, which is not known beforehand. |
| Record the first message before dialling | In an outage, each failed call would leave a line: up to 20 a second for each task that retries. |
| Sync the vote's line beside the gradient's record | It saves 1% of a step on a slow disk, and complicates the order on which the first promise rests. |
| One record for the hospital and all its commands, under a lock | A suspended `replay` that held the lock would stop the hospital's training. |

## The history's write-ahead file stays

We hoped that [the `.progress` file](history.md) could go, or share the egress record's mechanism.

- Syncing the history itself does not replace it. A node never reads its history, so the open steps must be kept
  elsewhere, and must change together with the lines.
- The egress record's way is to sync the lines and then note their end. The history would then need two syncs a batch, and
  a start would have to cut off lines that someone may have read already.
- The history's way is to sync the lines elsewhere first. After a loss of power, the egress record would then lack them until
  the hospital started again, which is the exception that we set out to remove.

## On real links

We then compared bd379ef with 9585fbe on five virtual machines. The later commit syncs every line, and also keeps gradients [in files instead of slots](fewer-concepts.md).
One hospital trained with four servers over 1 Gbit/s and 20 ms, for about 45 s at a time, in turns. A sync took about 1 ms. The figures are steps a second after the first 15 s.

| | bd379ef | 9585fbe | 9585fbe, syncing only payloads' lines | f56c861, which only lacks slots |
|---|---|---|---|---|
| whole payloads, 4 in flight | 5.95, 6.29, 6.03 | 6.33, 6.11, 6.02 | | |
| a sparse cut, 8 in flight | 11.9, 13.0, 11.8, 12.7 | 10.9, 11.8, 12.0, 11.1, 12.8 | 10.7, 10.9, 12.5 | 11.2, 11.6, 11.9 |

The main job's speed is the same. The fast setting may be about 4% slower, but the runs vary by more than that. After the first two pairs we blamed the syncs. That guess was wrong, since
leaving them out gained nothing. In the simulator, a disk whose sync takes 50 ms now slows a hospital from 6.55 to 4.75 steps a second.
