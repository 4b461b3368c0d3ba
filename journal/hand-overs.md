# Hand-overs between an event loop and its threads

**The problem.** A hospital's event loop took 12 to 15 ms of processor time for each step, in about 110 callbacks. Fifteen of its wake-ups
were returns from threads. We wanted a third of that time.

**We gained a seventh at most, so the aim is missed.** There is no hot spot: the costliest callback takes 0.6 ms a step. `perf` puts 63% of the loop's
time in Python's interpreter and 17% in the kernel. A callback that only sets a future's result takes 30 µs, which we put down to caches
that payloads have emptied.

**The decision.** `threads.py` replaces `ThreadPoolExecutor` on a step's path. It has one future for each call and not two, and gives work to the thread
that finished last. A loop that has tasks ready also looks at its sockets at most once in a millisecond. And a node looks at its four state paths in one hand-over.

Three hospitals trained against three servers over loopback, on five cores of a busy Zen 5. The versions in each row ran at the same
time on the same cores, once, because runs in turn differed by more than the changes did. These are ms of processor time for each step:

| | the hospitals' loops | the servers' loops | the servers' pumps |
|---|---|---|---|
| stripes, early grants and news that stays (a4b4f3f3 to 1b877438) | 11.6 to 11.9 | 37.4 to 36.1 | 20.7 to 24.9 |
| the new threads, and at the servers the fewer looks (9ddab9de) | 11.9 to 11.4 | 36.1 to 37.7 | 24.9 to 25.4 |
| a4b4f3f3 to 086f0d43, with all other changes between them | 9.6 to 8.2 | 27.0 to 21.8 | 13.6 to 15.8 |

So the first three changes cost about 3 ms of 213. Loopback has no stripes, and the likely cause is that replicas became large enough for a pump.
In the second row the same passes took 5% to 9% longer in the newer version's processes. Scaled by that, it gains a tenth at the hospitals and a
twentieth at the servers, which is close to the noise. In the last row the newer version made more steps, so its timers cost less for each.

**What could reach a third** is fewer wake-ups: one thread would compute, sync the egress record and send without returning to the
loop. That needs ports that block, which the simulator cannot run, so we did not build it. Two smaller things are also left: the six tasks with
which a server watches that a step is still open, and about eight timers for keepalives in each step. Each costs under 1 ms.
