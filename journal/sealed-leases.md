# Sealed leases

**The problem.** A step that is still pending when its lease runs out must never be applied. In 0.1 a server
looked at its clock before it proposed `Save`, and the `Save` counted whenever it landed. But an etcd leader
that has lost its quorum keeps what it was given, and commits it when the others are back. With a lease of 2 s,
a step whose vote left after the quorum was gone was saved 130 s later, and `verify` found nothing wrong.

**The decision** (208b262). A `Save` only prepares a step. The server that times the lease waits until it
reads the `Save` in the log, then looks at its clock, and proposes a `Seal` with the time left. That decides.

## The options

Only the last was built. The others were reasoned through.

| option | verdict |
|---|---|
| Check the clock closer to the write | What 0.1 did, [three times over](bugs.md): in the proposer, the scribe and etcd's client. There is always a wait after the last check. |
| Carry the time in the `Save`, or in entries before it | Cannot work. They are all written before the commit, and the stale `Save` is ahead of any entry that could show it to be late. |
| The hospital confirms | Sound, but it costs a round trip over the hospital's long link, and the step of a hospital that died after its vote cannot be decided in time. |
| **Whoever times the lease seals** | One clock, no trip to the hospital, and the `Seal` rides in a bundle with others. |

A `Seal` may itself land late. That does no harm, as what it says stays true. So a *report* may still be late
in an outage, but no step is saved that the ledger had not committed in time. The price is that a step
which was committed in time is refused if its server did not see so in time, or died before sealing it.

Two things became simpler. The scribe and the ledger's client no longer know about leases. And a `Save` need
not wait for the cursor, which [we had rejected](deciding.md#a-variation-that-was-not-built) because a parked
step could outlive its lease.

## What it costs

`python -m benchmarks splitledger --steps 6000 --repeats 1`, with 40 hospitals and 16 servers, on an otherwise
idle virtual machine with 32 cores of an AMD EPYC. Before (b2e3b36) and after (208b262) ran in turn, with no
warm-up. These are all the runs. None refused a step.

| turn | | whole job, steps/s | steady | CPU ms a step | of which ledger | latency, s: median, p99 | staleness: median, p99 |
|---|---|---|---|---|---|---|---|
| 1 | before | 101.0 | 106.3 | 265 | 17.8 | 1.03, 7.0 | 91, 156 |
| | after | 110.6 | 112.2 | 251 | 18.0 | 0.95, 6.5 | 90, 155 |
| 2 | before | 115.1 | 118.4 | 243 | 15.6 | 0.89, 6.2 | 91, 153 |
| | after | 111.9 | 114.3 | 251 | 18.0 | 0.93, 6.9 | 92, 153 |
| 3 | before | 114.3 | 114.9 | 249 | 15.9 | 0.92, 6.9 | 88, 147 |
| | after | 113.8 | 116.4 | 247 | 17.2 | 0.94, 6.1 | 89, 158 |
| median | before | 114.3 | 114.9 | 249 | 15.9 | 0.92, 6.9 | 91, 153 |
| | after | 111.9 | 114.3 | 251 | 18.0 | 0.94, 6.5 | 90, 155 |

The median speed is 2% lower, which is inside the range of the runs before, so three runs cannot tell it
from nothing. That range is wide because of the first run, in which the machine waited longest for its host's
processors. In the other two turns the cost was 2.8% and 0.4%. The ledger's stage rose in every turn, by about
2 ms a step at the median. Long links and 400 hospitals were not measured.

## What holds it

- `tests/faults/test_leases.py` pauses both of etcd's followers for longer than a lease, and requires that no
  step is saved whose vote left meanwhile and whose lease ended before they woke.
- The simulator notes when the ledger really took each `Save`. It must find the planted bug
  `sealed_without_a_look_at_the_clock`.
- `spec/deciding.pml` must fail with `BUG_PROPOSED_IN_TIME_WILL_DO`, which is 0.1's rule, and with
  `BUG_SEAL_AFTER_EXPIRY`.
- `verify` requires, for each saved step, a `Seal` with time left in a later write than its `Save`. It takes
  the server's word for the time. The independent audit does not: it times the `Grant` and the read itself.
