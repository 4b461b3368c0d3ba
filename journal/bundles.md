# A write to the ledger for each step, or bundles

**The problem.** At first each saved step was one write to the ledger, and each write woke every trunk
server. With a model that weighs nothing, a step still cost 44 ms of processor time on 16 servers, where
all the real arithmetic is about 55. On 64 servers the cluster could not reach 500 steps a second at all.
No function stood out in the profile. What costs is *waking a process*: 0.2 to 0.4 ms each time, with cold
caches.

**The decision.** One server, the *scribe*, collects everyone's proposals to save a step for some
milliseconds, and writes them as one *bundle* (19cc52d). A step costs less, and is decided a little later.

## Options

- **A write for each step.** What we had (1f91a57). The cost of a step grows with the number of servers.
- **Few servers watch, and pass the log on.** Not built. The writes would remain, and entries that come
  from a peer would get round the fence on which [the gate](ledger-gate.md) rests.
- **Each server bundles its own Saves.** Not built: a server has one every 90 ms, so there is nothing
  to bundle without waiting that long.
- **One server bundles everyone's** (19cc52d). Chosen: `trunk/scribe.py`. It changes nothing in the ledger
  or in its proofs, since a proposal could always land late or twice. The scribe is told what is left of
  each lease, and drops a Save whose time is up.

If the scribe fails, a server first turns to the next, and then bundles its own. It never goes back to
a write for each step, which would load the ledger most just when the ledger is what is slow.

## Result

`python -m benchmarks.control --seconds 6`, and the same with `--hospitals 400 --servers 64 --rate 500`,
on a quiet machine of 32 cores; medians and ranges of three runs. "After" is c288a42, and also has
[hubs and the rest](hubs.md). The figures count *all* that is left of a step: its conversation, three
fsynced copies, rounds, and the hospital's records. *Decided* runs from the end of the bottom's backward
pass to the hospital's applying the step.

| | 40 on 16, before | after | 400 on 64, before | after |
|---|---|---|---|---|
| steps a second | 180 | 181 | 245 | 498 |
| CPU-ms a step | 43.7 (43.1–47.9) | 24.0 (23.2–25.9) | 88.9 | 30.6 (30.1–32.5) |
| of which the ledger | 7.6 | 2.2 | 8.2 | 1.0 |
| trunk servers | 30.0 | 16.1 | 67.2 | 22.6 |
| hospitals | 6.1 | 5.6 | 13.5 | 7.0 |
| decided, median | 20 ms (19–25) | 40 ms (37–43) | 1,029 ms | 67 ms (61–67) |
| 99th percentile | 43 ms | 82 ms | 2,886 ms | 173 ms |
| the busiest server, in cores | 0.64 | 0.29 | 0.67 | 0.64 |

"400 on 64, before" is one run: the other two gave no figure within 45 s.

The price is a slower decision, and it is set by how long the scribe collects. One run each of
`python -m benchmarks.control --seconds 5`, with `EVERY_S_A_SERVER` changed:

| it collects for | 0 | **16 ms** | 32 ms, as above | 64 ms |
|---|---|---|---|---|
| CPU-ms a step | 30.4 | 24.7 | 26.0 | 21.2 |
| decided, median and 99th percentile | 17, 33 ms | 27, 51 ms | 41, 87 ms | 64, 226 ms |

So it is now 1 ms a server (2ad6808), which leaves 64 servers at 50 ms. A hospital's steps are still
decided one after another, which allows it over 30 a second; the largest site's link carries 7.4. A scribe
that is paused costs each step that meets it 0.4 s.

## Memory

Over 80,000 steps (`--hospitals 200 --rate 800 --seconds 18 --repeats 8`, which reached 560 a second),
the largest trunk server went from 126 to 133 MiB, a process of ten hospitals from 88 to 94, and a ledger
member from 142 to 163. All three were slowing, but none had stopped. `tracemalloc` found no Python
object that piles up in 4,000 steps, and the archive alone stays at 33 MiB from 100,000 steps to 200,000.
What is known to grow is repair's record of each round, and etcd's Raft log up to its next snapshot.

## Wrong guesses

- That a faster event loop would help. With uvloop (a trial, not committed), in two runs side by side on a
  crowded machine (20 hospitals, 8 servers, 60 steps a second), a step cost 27.8 CPU-ms against 28.2.
- That a few ms were within reach. A step is still some twenty messages and half a dozen fsyncs, each of which
  wakes a thread.
