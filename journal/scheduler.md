# One scheduler

[Homes and timetables](one-credit.md) have since replaced it, and keep most of its rules.

**The problem.** In 0.1 sixteen rules in ten files decided when a step might run: a hospital's pace and window,
a server's slots, its version lag, urgency, favourites, and repairs for each. None of them saw the whole job.
So a step read its weights and then queued, and servers stood half idle while steps grew stale. The median
staleness was 80 to 93 on one machine, and 722 at 400 hospitals. Nothing tested the rules either: with the call
that paces sites deleted, the protocol's tests and all 400 seeds passed.

**The decision** (621f7e6). A step needs a *credit* before it reads any weights, and one pure function,
`protocol/scheduler.py`, hands them out at the [coordinator](coordinator.md). It bears on speed alone: a new
coordinator starts with empty books, and learns from the next heartbeats what is running.

The idea is Little's law. A step is made stale by those that are saved while it runs, and they are about as
many as run at once. So bound that number in one place, and let everything else wait where waiting is free.

## Options

| option | verdict |
|---|---|
| Tune the rules of 0.1 | [Tried at length](one-machine.md). Each repair needed another. |
| A scheduler at every server, derived from the log | Built, as 06a63d3. [The comparison](coordinator.md) has its figures. |
| Fewer steps in flight at each hospital | Only moves the wait out of the measurement, and cannot span sites of 1 to 9 in size. Not built. |
| Strict priority to the site with most work left | [It does nothing](pace.md) unless there is a queue, and a small site would starve when there is. Not built again. |
| **Spacings, and credits from one place** | Chosen. |

## How many credits

These are single runs of 4,000 steps of the main job, with rounds of 16, on a machine that was busy with other
work. They show the trend and no more.

| steps that run at once | median staleness |
|---|---|
| 47 | 94 |
| 32, one for each core | 66 |
| the same, and none on the coordinator | 55 |

The last line surprised us. With passes of its own, the coordinator waits for a core before it can close a
round, and every step in the job grows staler meanwhile. Of sixteen servers, one can be spared.

Where a step's time went after that, in ms: upload 25, the trunk's forward pass 33, its backward pass 64,
sending 27, the vote 15, and the ledger 68. Then comes its round: the sum 45, the update 50 to 59, and the log 16.
The ledger's part uses no processor, so a credit that was held through it left cores idle. It now ends at the
vote (1d59f45), and the steps that are in the log but in no version yet count against the bound (bfb1e7d).

Release 0.1 (d777db3) and 0e34ae2 ran alternately, for 7,000 steps on 32 cores, with rounds of 32:

| | 0.1 | 0e34ae2 |
|---|---|---|
| median staleness | 86 to 90 | 66 to 67 |
| longest that a site went without a saved step | 3.3 to 4.7 s | 1.5 s |

Later commits, with rounds of 24, measured 68 to 70, which misses our aim of 64. Two more settings did not move it. Each ran
twice, for 3,600 steps, and the first turn shared its host:

| | median staleness | steady steps/s |
|---|---|---|
| as it is | 70, 68 | 90, 136 |
| group commits every 16 ms, not 32 | 74, 68 | 121, 133 |
| rounds of 16 | 71, 70 | 116, 135 |
| both | 72, 68 | 122, 135 |

A round grows while the one before is being closed, so it is the closing that would have to be quicker.

## What we got wrong

The simulator found each of these, in seeds that stall one node and time everybody else.

- **We let the staleness bound cap the running steps all the way down.** A job with a tight bound then ran one
  step at a time, and one slow site stopped the rest (seed 1625). Eight may always run (0551e47).
- **We timed a site's turn from the start of its step.** A site that hung had therefore waited longest when its
  step was given up, and was first in line again. A turn now lasts until the step is overdue (6e4faa0).
- **We took all servers to be alike.** One slow server kept its full share, and every site that used it was held
  up. A server's share now falls with the time that its steps take (62bc001).
- **A coordinator heard its own heartbeats,** so one that was cut off thought itself in touch (seed 318). One
  whose writes hung, or that could not read the log back, also stayed in office (868304d).

After these, 8,000 such seeds passed. The longest gap at a healthy site was 4.4 s when a server was struck, and
1.4 s when a hospital was.

## A site that hoards credits

A review cut three honest sites from 80 steps a second to as few as 3. The usual time of a step was the median of the
last 63, whoever ran them. A site joined again and again, ran 72 steps at once, and ended half of them late. The median
was then its own, and its other steps held every credit without being overdue.

Each site now has one voice, which is the median of its last five steps, and runs at most `in_flight` steps (f00da5d).
Then we tried a simpler attack, which hangs up after 0.95 s. It still worked where credits are few, because no step was
overdue within 1 s. So that floor is deleted (0861ec8). These are the steps that three honest sites saved in 15 simulated
seconds, on three servers (`pytest -s tests/boundary/test_hoarding.py`). Without the attacker they save about 1,010 with 2
credits a server, and about 1,170 with 8.

| attack | credits a server | 0090297 | one voice and a cap | **and no floor** |
|---|---|---|---|---|
| sets the median | 8 | 82 | 1,142 | 1,135 |
| | 2 | 665 | 917 | 957 |
| hangs up after 0.95 s | 8 | 1,159 | 1,132 | 1,132 |
| | 2 | 319 | 443 | 850 |

We feared that without the floor a busy machine would make honest steps overdue, and so staler. With eight sites, three
servers and `examples/networks/small.py` on six shared cores, the median staleness was 13 steps either way. Two runs made
67 and 66 steps a second with the floor, and two made 63 and 68 without it. The main job was not measured.

## What is tested

`tests/simulation/test_scheduling.py` runs each figure with the scheduler, and with every request granted at
once. Without it the median staleness is 330 where the job bears 32, and the first site finishes 27% of the way
through the job.

A middling site that is paused, or on a link of 30 Mbit/s, changes the others' speed by under 1%. If it is the
largest, the others go a third *faster*, because it no longer sets their pace. They then finish before it, which
may cost some accuracy. We chose that over making 39 hospitals wait for one.
