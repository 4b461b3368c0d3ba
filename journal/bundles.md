# A write to the ledger for each step, or bundles

## The problem

With a model that weighs nothing, a step still cost 44 CPU-ms on 16 servers, where all its arithmetic
is about 55. On 64 servers the cluster could not reach 500 steps a second at all. The profile was
flat: no function stood out. What costs is *waking a process*, 0.2 to 0.4 ms each time with cold
caches, and one write to etcd woke every server and, through its gateway, etcd once for each.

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

The price is 20 ms more for a decision on 16 servers. A hospital's steps are still decided one after
another, so that allows it about 25 a second, and the largest site's link carries 7.4. A scribe that is
paused costs each step that meets it 0.4 s.

## Wrong guesses

- That a faster event loop would help. With uvloop, in two runs side by side on a crowded machine
  (20 hospitals, 8 servers, 60 steps a second), a step cost 27.8 CPU-ms against 28.2.
- That a few ms were within reach. A step is still some twenty messages and half a dozen fsyncs, each of which
  wakes a thread.
