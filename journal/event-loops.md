# What the event loops cost

**The problem.** On one machine a step of the main job took about 130 CPU ms, and the event loops took 38 of them. We wanted 25 ms off a step, and an idle
node under 1% of a core.

**We found about 3 ms, and did not keep them, so both aims are missed.** The loops have no hot spot. What did go is [most of a job's start](ends-of-a-job.md#hospitals-start-as-forks).

Unless a table says otherwise, the figures are from real jobs of the stand-in on four cores of a virtual AMD EPYC (Zen 5, AVX-512), whose other cores were busy.

## Where the time goes

A timer on each loop's own processor clock sampled its stack. This is the code of 72e0a1f2, with 8 hospitals, 4 servers and 29 steps a second, in CPU ms a step.

| at the servers | ms | at the hospital | ms |
|---|---|---|---|
| a step's own conversation, without the timetable | 4.9 | a step's own conversation, of which the egress record has 1.3 | 4.5 |
| looks at the timetable | 2.6 | news, and applying a step | 1.4 |
| reading and applying the log, with 0.7 for signatures and 1.3 for the watch | 2.8 | waiting for sockets | 1.4 |
| replicas' conversations | 1.9 | reading small frames, and keepalives | 1.0 |
| waiting for sockets | 1.7 | the rest | 1.7 |
| reading small frames, and keepalives | 1.7 | | |
| reports and commits | 1.1 | | |
| the rest, of which no item has over 0.5 | 7.1 | | |

**Our first guess was the log,** as every server reads all of it. But a server spends only 0.17 ms on a step's signature and about 0.1 ms on applying it. For 16 servers that makes
4 to 5 ms, of which the signatures' 2.7 ms [must stay](control-plane.md#what-we-did-not-keep). Reading in larger batches would save only on the watch, whose cost goes by writes and not by steps.

`perf` puts 71% of a server's loop in Python's interpreter, and 12% in the kernel. A step is about 300 callbacks at both ends, and each takes about 0.1 ms. We put that down to caches that payloads
have emptied, but this machine has no counters that could show it.

## What each change gains

The two versions of a row ran at the same time on the same cores, each with 4 hospitals and 3 servers, for 15 s. The figures are CPU ms a step in the loops of servers and hospitals together.
A version that is cheaper makes more steps, and so divides its timers among more. That flatters each gain a little.

| change | without | with | kept |
|---|---|---|---|
| An event loop of our own, `event_loop.py` (580ee4fb) | 35.2, 33.5, 31.9 | 32.1, 31.7, 27.8 | no |
| Debian's Python 3.11, in place of a build without profile-guided optimisation | 34.2, 35.3 | 30.1, 30.7 | not ours to choose |
| Huge pages for each node's heaps, by `MADV_COLLAPSE` (only the servers' loops were timed) | 26.0 | 24.6 | no: 5% in one run, and it holds more memory |
| Sleeping until 3 ms after the last look, so that events gather | 37.4 | 39.6 | no |

`event_loop.py` queues a call in one function and runs it in another, compares timers as tuples, and lets a thread wake the loop only if that sleeps. It also reads the sockets again after a pause,
before any timer runs. But it rests on five private names of asyncio's loop. In [the main job on 32 cores](full-machine.md#earlier-commits-of-this-release) it took 1.4 ms off the hospitals' loops, of a step's 200. The servers' loops,
which had got other work too, were no cheaper. One or two hundredths do not pay for that risk.
[uvloop](slots.md) had gained about as much, but has no clock that a lease can use, and hides sockets from the audit's tap.

[Dozing](processor-time.md#what-gained-nothing) had once seemed to gain 9 ms. Here it gained nothing.

The container already has Debian's Python. Elsewhere, `make install PYTHON=/usr/bin/python3` gets that gain, which an earlier release would get too.

## What we did not build

| idea | what the profile allows it |
|---|---|
| No look at the timetable when a workspace changes hands, unless memory is short | 0.6 ms. Those looks also notice credits that the log has freed. |
| Judging a hospital's silence without reading its socket | 0.5 ms. `transport/visits.py` needs the exact time. |
| libsodium for signatures | 1 ms with 16 servers, for a second library on which all readers must agree |
| Timers on a common grid, so that an idle node wakes less often | It would stretch each period, and some failures are noticed by counting periods. |

## An idle node

This is a paused job of `run` with 3 hospitals and 4 servers, over 15 s, with the sampler's own cost. The launcher asks each server for its status ten times a second, which is about a quarter of a server's share.

| node | share of a core |
|---|---|
| hospital | 0.7% |
| server | 3.3% to 3.5% |
| coordinator | 4.8% |
| member, and its etcd | 2.2% to 2.8%, and 4.6% to 5.1% |

So still only a hospital is under 1%. The rest is heartbeats, keepalives and the members' probes of etcd, whose periods [set how soon a failure is noticed](pacing-commits.md#reading-the-log-and-an-idle-node).
We left those as they are.
