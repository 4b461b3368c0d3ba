# Busy cores with default settings

**The problem.** With 4 steps in flight at each hospital, the largest site of the main job sets the pace, and about 70 of 1,024 cores
would work on ResNet-50. The default budget of 512 MiB held no pass of a real network at all. Three more limits lay behind those.
The bound on staleness allowed 144 running steps. Rounds of at most 47 steps, at 1.5 s each, allowed 31 steps a second, where an epoch
in 25 minutes needs 67. And among 16 servers the coordinator computed no pass.

**The decision.** `operations/sizing.py` chooses the threads of a pass, the steps in flight, the size of a round and the budget, when a
run is made. [The rules](../docs/how-to/machines.md#settings-that-are-chosen-for-you) all follow from how many passes run at once.
The coordinator of a job with long passes keeps three quarters of its credits. Waits that have no lease grow with a guess at the pass's time.

## What staleness costs

`benchmarks/staleness.py` trained the layers of `examples/networks/small.py`, without dropout and with the default optimiser, on synthetic
studies. The largest site had nine times the studies of the smallest. We could not afford ResNet-50 itself, which may bear staleness better or worse.

| steps, sites | passes at once | `round_steps` | a round, in ticks | median staleness | mean AUROC | worst site |
|---|---|---|---|---|---|---|
| 4,800, 8 | 8 | 24 | 8 | 27 | 0.749, 0.741 | 0.730, 0.708 |
| | 16 | 24 | 8 | 35 | 0.755, 0.738 | 0.731, 0.702 |
| | 32 | 24 | 8 | 52 | 0.752, 0.740 | 0.733, 0.700 |
| | 48 | 24 | 8 | 70 | 0.740, 0.733 | 0.719, 0.669 |
| 100,000, 40 | 64 | 32 | 37 | 121 | 0.859 | 0.825 |
| | 256 | 128 | 150 | 497 | 0.825 | 0.797 |
| | 1,024 | 500 | 150 | 1,577 | 0.770 | 0.744 |

The short job has two seeds, and the long one has one. In the long job, the staleness and the fewer updates cannot be told apart.
We had guessed that a pass for every 375 steps of the job would be harmless, as [the warning on many servers](many-sites.md) implies. It
costs 0.034 against 64 passes. So the rule is a pass for every 750 steps, which gives the main job 128. That point is not measured.

## What threads cost

`python -m benchmarks.ceilings passes` with ResNet-50, on six cores of a busy virtual Zen 5, in single runs with the portable kernels of 0.2.0:

| threads a pass | 1 | 2 | 3 | 6 |
|---|---|---|---|---|
| CPU s a pass | 10.0 | 12.9 (10.8 in another run) | 12.1 | 15.8 |

So a pass gets threads only where memory or staleness calls for them. A pass of ResNet-50 took 2,489 MiB, and is booked at 3,060. A pass of ViT-B/16 took
3,756 MiB, and is booked at 5,360. Fresh pages are no cause of idle cores: a fork's first pass spent 5.4 s in the kernel, and later ones under 0.1 s.

## The first attempt missed the 85%

`python -m benchmarks.networks resnet50 --seconds 85` ran once, with e519debb, on 32 quiet cores of a virtual Zen 3 with 128 GiB. It timed 100 s, and not ten minutes.
The job had 8 hospitals and 3 servers, and got 2 threads a pass, 9 in flight and 27,552 MiB. It was not replayed.

| | |
|---|---|
| studies a second in rounds | 45.6 |
| cores: passes, servers' other work, rounds, hospitals, ledger and launcher | 25.0, 2.0, 0.6, 1.0, 0.7 |
| CPU s a step: its pass, and the servers' other work | 17.6, 1.8 |
| staleness: median, most | 40, 55 |
| a round on the full machine: median, most | 4.3 s, 5.2 s |
| PSS: all, the largest server, the largest hospital | 108, 26 and 4.8 GiB |
| disk after about 200 steps | 5.1 GiB |

The passes alone ran out of time, so the ratio is not known. But passes had only 78% of the cores, so it is at most about that, less what two threads cost.
About 2.7 cores were idle or not counted. ViT-B/16 and DDP were not measured at this size. Ten steps were refused as `server-lost`, with one election, but none
of the first 201: probably all came as the run was stopped.

A lease can run out if a server suddenly gets four times slower. One did, on a machine whose load was over 200.

## Ten minutes on 32 cores

`python -m benchmarks.networks resnet50` ran once more, on such a Zen 3, with 80e98ab before it was rebased. It had the same settings, and was not replayed.
[The measurements](results-before-0.5.md#large-networks) have its rate. The passes alone made 51.6 studies a second before the run and
57.4 after it, so the share is 95% or 85.1%. They were timed for only one pass each, and the benchmark now times a minute.

| | |
|---|---|
| cores: passes, servers' other work, rounds, hospitals, ledger and launcher, idle | 25.9, 2.1, 0.7, 1.1, 0.8, 1.4 |
| CPU s a step: its pass, and the servers' other work with the rounds | 16.9, 1.8 |
| a round, from its last step to its entry: median, most | 3.1 s, 5.8 s |
| elections, refused steps, the longest gap, one server's slowest answer | 0, 0, 6.2 s, 0.11 s |

| change | why | its gain by itself |
|---|---|---|
| Half as many passes again compute at once, if they have threads. | Alone, 16 passes of two threads left a sixth of the cores idle: 40.3 studies a second, against 46.9 for 32 passes of one. | With the next two, 38.7 of those 46.9, over 80 s on a busy host. 3.2 cores were idle. |
| [A running subtotal](gradients.md#a-running-subtotal) | A round waited for all its additions. | See there. |
| Owners take turns by size. | Each was given the memory for the largest weight, so ResNet-50 had three. It now has nine. | not timed |
| A server is full at its credits, and has more of them. | Steps could wait for memory at one server while another had some. | These three together took the idle cores from 3.2 to 1.4. |
| Hospitals compute at the usual priority. | They queued behind the servers' passes, which kept their memory meanwhile. | |
| `reclaim_s` grows with the passes. | A lag of 0.8 s says little beside a pass of 10 s. | |

The reasons for the last three come from reading the code, and not from a trace. One thread a pass does not fit: the run took 110 of the 128 GiB with two.

## ViT-B/16

The first attempt gave no result. Its job of 4,800 steps is refused on a disk of 78 GiB, as three servers may need 238 GiB. Three quarters of that
is for the gradients that could pile up behind a stalled round. With that refusal taken out, the run used 27 cores on average, with its start. But we had allowed
it only 15 minutes, and it was ended before it printed its figures. The passes alone ran out of time too. DDP made 14.6 studies a second, in one timed step.

The second attempt, with 62ff93f, looked for a job that `run` accepts on 77.7 GiB. A shorter job has smaller rounds, so fewer gradients can pile up. All of these have mirrors.

| servers, hospitals | steps | GiB needed | |
|---|---|---|---|
| 3, 8 | 200 | 114 | by `DiskNeeds`, for the servers alone |
| 3, 8 | 41 | 75 | likewise; too short to time, as 32 steps are open at once |
| 2, 4 | 790 | 78.0 | refused by `run` |
| 2, 3 | 590 | | accepted |

So **no job with three servers that is long enough to time fits this disk**, and we timed the last row. It ran once on 32 cores of a virtual Zen 3 with 128 GiB, and was neither verified nor replayed:

```sh
python -m benchmarks.networks vit-b16 --steps 590 --hospitals 3 --servers 2 --warm-rounds 4 --measure cluster
python -m benchmarks.networks vit-b16 --measure passes --seconds 50
```

We stopped it after 518 steady seconds, and not ten minutes. They had 124 steps in 29 rounds. The job got 4 threads a pass, 11 in flight, rounds of at least 4 steps and 42,896 MiB.

| | |
|---|---|
| studies a second: in rounds, and the passes alone afterwards | 7.61, 11.81 |
| cores: passes, servers' other work, rounds, hospitals, ledger and launcher, idle | 22.4, 1.3, 3.1, 0.2, 0.7, 4.0 |
| CPU s a pass: in the run with 4 threads, and alone with 2 | 94.1, 79.7 |
| CPU s a step of the servers' other work, with the rounds | 18.6 |
| staleness: median, most | 13, 19 |
| a round, from its last step to its entry: median, most | 7.5 s, 13.0 s |
| elections, refused steps, the longest gap between saved steps, one server's slowest answer | 0, 0, 33 s, 0.31 s |
| PSS: all, the largest server, the largest hospital | 72, 34 and 1.3 GiB |
| disk: at the end, and at its peak; it was still growing | 29 GiB, 32 GiB |
| the first step | after 107 s |

**That is 64% of the passes alone, so the 85% is missed.** On this full machine, so are the 4 s for a round and, going by the slowest answer, the 0.25 s for a stall.
The passes had 22.4 cores, where alone they use 29.4, and each cost 18% more, probably for its four threads. The rounds took a tenth of the machine, as so short a job has one every four steps.
A job of 4,800 steps has one every 24, but needs a larger disk than we had. We did not trace why four cores were idle.

## The start

ResNet-50's first step came after about six minutes. It now comes after 90 s on the quiet Zen 3, and after 121 s on a busy one. These times are from one profile on a Zen 5:

| | before | now |
|---|---|---|
| `run` builds and checks the network | 98 s | Each check has a process of its own. |
| `run` tries to export it | 32 s, and 79 s for a ViT | A fork does that while the nodes start. |
| `run` estimates the time | 122 s, of which 104 s were a second check in a fork server | The same fork does that, and needs no fork server for portable kernels. |
| each node checks the network again | about 100 s | A node of `run` checks only its own last batch, or kernels that the launcher lacks. |

The launcher now checks with the hospitals' own number of findings, so that nothing goes unchecked. The rest is mostly builds, of about 8 s each, as cutting runs the
whole model four times. We did not cache the recordings, as a secret bottom's may differ. Nor does a node on its own machine remember a check:
a library may have changed since. Huge pages gained nothing, and the chains made the comparison of the parts a quarter quicker.

The estimate of time said 40 minutes for the run above, whose rate gives 54. A pass is slower on a full machine, and the standby's rounds were left out.
The estimate is now fitted to that one run, and no other has tested it.

## Options

These were reasoned through, and not built.

- **Timing a pass, in place of going by its size.** The same job would then get other bits from one day to the next.
- **Each server chooses its own threads.** The bits depend on the threads, so each step would have to record them, and a hospital's rebuild would need a server like the first.
- **An `in_flight` for each hospital in the log's rules.** One upper limit is all that `verify` needs. A hospital is free to use less, also for lack of memory.

## Sixteen separate servers

One machine cannot answer this question: do 16 servers stay busy when the gradients cross a network, and five teams' subtotals meet at the
coordinator? And how long does a round then take, which bounds an epoch on larger servers?

`benchmarks.apart` ran once, for five minutes and not ten, on the code from before [the one log](one-log.md). It was neither verified nor replayed. An earlier attempt never
trained: its kits had no mirrors, so the servers rightly refused the history. [The measurements](results-before-0.5.md#large-networks) have the rates. **Both targets are missed.**

| threads a pass, alone on these servers | 1 | 2 | 8 |
|---|---|---|---|
| CPU s a pass, the mean of 16 servers | 6.9 | 8.0 | 10.5 |
| studies a second at each | 36.5 | 29.1 | 19.8 |

So a pass now keeps one thread if a server holds an eighth more passes than it has cores, where it needed half as many again. We did not time the cluster with two threads.
The job got one thread, 15 in flight and rounds of at least 64 steps.

**The servers are busy, but not only with passes.** Of a server's 8 cores, the passes' own code had 5.2, the kernel 1.5, other programs 0.5 and the host 0.4, and 0.4 were idle.
The kernel's share includes the passes' page faults, and a network that is tunnelled in software, through which each server sends and receives about 200 MB a second.
We did not tell those apart. Fewer bytes a step is the next thing to try.

**Rounds bound the epoch.** A round took 5.8 s from its last step to its entry, and 7.7 s after the coordinator was lost. With at most 127 steps a round, 5.8 s gives an epoch
of 76 minutes on 16 servers of 64 cores. The cores alone would allow 25.4 minutes. The 76 may be too long, as one round's sum overlaps the round before, and such a coordinator
would have cores to spare. But it takes in six or more subtotals and sends seven copies in each round. Owners on all the servers would spread that, and are not built.
