# Release 0.5 on separate machines

**The question for separate machines** is whether the new step's path is quicker than that of 0.4.0 where it was meant to be: with 40 hospitals and 16 servers, each on its own link. One machine
[is short of processors](full-machine.md), and shows no difference. 0.4.0 has run beside it on 60 machines for only 50 s. We also want the hospitals' pause in a renewal of the ledger, which needs the whole job,
and what a failure every 30 s costs. Fewer machines would share the links that the job waits for.

The machines were 60 virtual AMD EPYCs (Zen 3, without AVX-512), laid out [as before](where-the-time-goes.md#on-separate-machines), with a round trip of 20 ms. The commit was 1f71acb0. We moved and chose no machine.
Plain TCP carried 272 steps a second, with every hospital sending to every server. So the bytes of the whole job need 368 s, and those of a fifth 74 s.

## In turn with 0.4.0

The job had all 40 hospitals with a fifth of their studies, which is 20,002 steps. The rows are in the order of the runs.

| | steps a second, from 20 to 120 s | seconds until half had their steps | 90% | the last | the job's end | withheld at the last one's host | median step, from its grant | longest gap | refused |
|---|---|---|---|---|---|---|---|---|---|
| beadade7 | 128 | 149 | 165 | 528 | 543 | 55% | 517 ms | 3.3 s | 0 |
| 1f71acb0 | 143 | 139 | 146 | 181 | 193 | 10% | 467 ms | 3.2 s | 4 |
| beadade7 | 126 | 151 | 167 | 188 | 204 | 8% | 527 ms | 4.4 s | 8 |
| 1f71acb0 | 148 | 128 | 159 | 207 | 217 | 33% | 474 ms | 3.3 s | 5 |
| beadade7 | 131 | 144 | 156 | 195 | 207 | 22% | 496 ms | 2.1 s | 0 |
| 1f71acb0 | 154 | 124 | 133 | 189 | 198 | 19% | 436 ms | 3.9 s | 1 |
| 1f71acb0, with five faults | 134 | 147 | 156 | 159 | 170 | 3% | | 3.9 s | 24 |

**While all hospitals train, the new path is 1.12 to 1.18 times as quick, where the target was twice.** The whole job shows no gain, because its end follows whichever large hospital has the busiest host. The first row's 543 s
are that host's doing, and no gain of ours.

The gain is in the transfers. The median upload fell from 95 to 68 ms, and the download from 202 to 166. The turn through the trunk and the head grew from 71 to 77 ms.

The faults came every 30 s. Two servers and a member lost power, a server was paused, and another was cut off, each for 10 to 12 s. None hit the coordinator. They cost about a tenth of the speed, which is the target's limit.
That run still ended first, as no large hospital had a busy host. `verify` passed at all 40 hospitals.

## The whole job

It ran once. **Nine hospitals of ten had their steps after 659 s, which is 1.8 times the bytes' time. The job ended after 24 minutes,** for two reasons that the table's last rows give.

| seconds until a hospital had | half of them | 90% |
|---|---|---|
| saved its first step | 1.4 | 1.7 |
| saved half of its steps | 296 | 350 |
| saved its last step | 617 | 659 |

| a step's ms, until the 90% | median | slowest 1% | mean |
|---|---|---|---|
| waiting for its grant | 182 | 3,404 | 502 |
| making and sending activations | 71 | 429 | 88 |
| waiting for the trunk, and the head | 81 | 465 | 118 |
| receiving the gradient | 173 | 663 | 212 |
| the bottom's gradient, and the disk | 8 | 41 | 10 |
| waiting for the ledger, and the update | 87 | 388 | 104 |
| from the grant on | 473 | 1,460 | 533 |

| mean (and most) | % busy | % on disk | % withheld | MB/s sent | MB/s written |
|---|---|---|---|---|---|
| servers | 48 (54) | 2 (2) | 3 (7) | 190 (228) | 71 (79) |
| members | 26 (35) | 3 (3) | 3 (7) | 1 (2) | 3 (3) |
| hospitals | 30 (47) | 1 (2) | 5 (40) | 63 (147) | 1 (3) |

| the last | seconds | why |
|---|---|---|
| hospital-35 | 725 | Its host withheld 14% of its time. |
| hospital-38 | 1,064 | Its host withheld a third. |
| hospital-26 | 1,410 | Its machine was lost with its disk, which we had not planned, after 2,648 of its 3,145 steps. We had a new one running at 1,012 s. It rebuilt its weights from the log in 340 s, and trained on. |

The figures up to the 90% leave hospital-26 out, as its records were lost. The job saved 100,000 steps and refused 40, with a mean AUROC of 0.904. `verify` passed on the operator's kit and at 39 hospitals.
At hospital-26 it failed, as that history file was gone, and with `--history-lost` it found no fault in the rest.

- **The renewal of the ledger cost gaps of at most 3.7 s,** where it had cost 9.1 s before [the members kept checkpoints](renewal-pause.md).
- **The longest gap was 6.8 s.** One server's host withheld half of its time for a minute, and that server kept getting its hospitals back. This is [an open bug](../docs/reference/known-issues.md#delays).

What stands in the way is [as before](where-the-time-goes.md#what-stands-in-the-way). Machines are under half busy, and a hospital has four steps in flight, each of which takes 470 ms.

## With faults, on the release's source

**The question for a machine of its own** is whether the whole job keeps its promises under faults of every kind, and replays. It takes all of 32 cores for a quarter of an hour, and the last check of the promises had ours.

It ran once on e7328ca2, with `run` on 32 virtual cores of an AMD EPYC (Zen 5, AVX-512). The job file was `examples/alliance.toml` with the seed 9417, a snapshot and eleven faults. A server, the ledger's leader, the coordinator
and the largest hospital were killed. A hospital, a server and a member were wiped, and a server was rolled back. A hospital and a server were paused, and at last every node was killed.

**The job saved 100,000 steps and refused 175, in 605 s, with a mean AUROC of 0.905. `verify` passed, and `replay` was identical at every party** after 186 s. The blackout cost gaps of 8 to 12.5 s.
Outside it, [small hospitals had three gaps of 7 to 10 s](bugs/a-small-site-waits-on-a-full-machine.md), and no healthy hospital had another of over 3.5 s.
