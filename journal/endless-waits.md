# Waits that never ended

**The problem.** An independent audit found two runs that neither ended nor said what to change. A hospital on a 25 Mbit/s
link sent one held-out batch of 16 MiB every 3 s for ever. A network that was slower than its lease had 832 steps refused and
none saved, although `preflight` had said "ok". The lease that `run` advised for a thin link saved no step either.

**The common cause.** An action was tried again under the very limit that had just cut it short. Nobody knew how long the
action needed, because the limit ended every measurement. The advice came from the link alone, and from one step at a time.

**The decision.** Only a step has a lease, and a hospital whose steps overrun times a pass without one.
[The sizing guide](../docs/how-to/machines.md#choose-the-lease) has the rules.

- A lease keeps a promise about saving, and scoring and rebuilding save nothing. Their lease only bounded how long they held
  memory. They now give that memory up after a lease only if another site is short of it (`Budget.overstayed`).
- A hospital's own limit on such a pass doubles each time that it runs out.
- After a step has overrun, a hospital runs one step at a time until steps end with time to spare.
- `run`, `preflight` and the hospital all take their advice from `lease_for` in `protocol/lease.py`. `preflight` times
  the computing as well as the link (`learning/stopwatch.py`).

## What was measured

Single runs of `splitledger run` on one very busy machine, through the relay of `[[pace]]`. The small network is
`examples/networks/small.py`, with 1 MiB a step, 14 steps, 4 in flight, and a link of 6 Mbit/s and 40 ms.

| job | 0090297 | now |
|---|---|---|
| the small network, `lease_s = 5`, as 0090297 advised | 0 saved and 56 refused in 100 s | 14 saved and 4 refused in 49 s |
| the small network, `lease_s = 10`, as is advised now | 14 saved and 3 refused in 40 s | 14 saved and 3 refused in 46 s |
| the stand-in at 30 Mbit/s, 8 steps, at the advised lease (14 s, and now 29 s) | none refused, 42 s | none refused, 42 s |
| DenseNet-121 on one server, `lease_s = 2` | not run | stopped after 11 refusals, and named 28 s. With that, all 5 steps were saved and no more refused |
| a held-out batch at 25 Mbit/s, `lease_s = 2.5` | never ended, in the audit | ended |

The second row still has refusals. Our guess is that 1 MiB fits the sockets' buffers, so that an upload seems to end at once and
all four steps begin together. That is for the hospital's flow control to mend, and not for the lease.

## What we did not do

| option | why not |
|---|---|
| Smaller batches for scoring | A rebuild must repeat each batch whole, and it had the same fault. |
| A lease that grows by itself | The operator sets it, as it bounds how long a hung server holds a hospital up. |
| Stopping after so many refusals | An outage of the ledger would stop sound hospitals, and a count gives no value to name. |
| Running more steps as soon as one ends within half the lease | Tried. With clocks that ran at different rates, the simulator refused 20 steps to save 10. With a third of the lease it refuses 8 or fewer. |

## The other retried actions

| action | can its limit be too short for ever? |
|---|---|
| rebuilding a hospital, `predict`, `replay` through the servers | It could, as for scoring. Mended by the same change. |
| storing a replica, adding up a subtotal | No. A slow server is raced, and its answer still counts. |
| fetching a blob, spreading a version | No. Only silence ends these. A version that is late is computed from the sums. |
| closing a round | No. Each coordinator gets as long as all before it had. |
| `preflight`'s probe | It is not retried. It says that it broke off if 256 KiB take over 30 s there and back. |
| a head that takes longer than `timing.reclaim_s`, while memory is short | Yes. The hospital does not stop, but says so and names a value. |
| a lease that is too short for the servers' own disks and links | Yes. A trial pass stores nothing, so it fits. The hospital says where to look, but names no value. [Measured leases](measured-leases.md) have since mended this. |
