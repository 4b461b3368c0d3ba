# A hospital's own limits

**The problem.** Most hospitals have about 100 Mbit/s, and one step of the main job fills that for over a second in each
direction. The manual said "set a limit in your firewall". A firewall's limit drops packets, which our silence timers take
for a failure, and nothing let a hospital train only at night: stopping the service made it *absent*, so alerts fired and
`retire_after_s` retired it.

All figures are from an AMD EPYC (Zen 5, AVX-512) with Linux 7.3, on two cores of a machine that others shared.

## The speed

| Option | Outcome |
|---|---|
| Count bytes where TLS reads and writes | Only reasoned through. The pools' C code passes that place by. A read that returns nothing from a readable socket makes the event loop spin, and the handshake, the records' framing and the packets' headers are not seen there. |
| The kernel's pacing, and a pace that the hospital asks of the server | Only reasoned through. It is for one connection, it covers no other process and no other message, and the hospital would depend on the server for its own limit. |
| `tc` on the machine | It needs root, and cannot tell this kit's traffic from other traffic. |
| **A valve between TLS and the connection** | Kept. It meets every byte, and the rest of the transport needs five lines for it. A hospital without a limit has no valve, and pays nothing. |

The processes share one small file, which says until when each direction is booked. Nobody owns it, so no process can
die with it. We chose the credentials' folder over `/dev/shm`, where another user of the machine could write it first.

The hard direction is inwards, as a receiver can only read slowly. `python -m benchmarks.own_limit` counts the packets on
a path of 1 Gbit/s, with their Ethernet headers. Two processes each move four payloads. These are Mbit/s inwards, from
one run each of 12 to 15 s:

| Limit, round trip | Window | Median second | Worst second | Worst 5 s |
|---|---|---|---|---|
| 1, 20 ms | clamped (4a82e0b6) | 1.16 | 1.88 | 1.38 |
| | **by the buffer** | 0.84 | 1.25 | 0.99 |
| 20, 20 ms | clamped | 15.7 | 29.7 | 20.2 |
| | **by the buffer** | 19.3 | 21.2 | 19.7 |
| 100, 80 ms | clamped | 30.8 | 215.7 | 65.4 |
| | **by the buffer** | 92.9 | 111.3 | 98.7 |

**Our wrong guess** was that `TCP_WINDOW_CLAMP` bounds what can come unread. It bounds only what is on its way: the kernel
goes on offering that window until its whole buffer is full, and it grows that buffer by itself. `SO_RCVBUF` does bound
it, but must be set before the connection is made, so a connection is no longer reused once the limit calls for another
size. The medians of the two designs do not compare, as the benchmark also began to send one upload at a time, as a
hospital does. Before that, all four payloads went up together and then came down together.

Outwards, the kept design gives a median of 0.91, 19.8 and 91.2 Mbit/s, and a worst second of 1.05, 20.3 and 103.3. A short
message beside the payloads takes 64, 22 and 83 ms there and back, and at worst 139, 27 and 89 ms. So no silence timer had
to change. Each process took 2% to 9% of a core, TLS included.

**What it costs.**

- The limit holds over five seconds, and not over each one. A tenth of a second had up to three times the limit inwards.
  The margin allows for four windows that fill at once, so a job with many more steps in flight could pass it briefly.
- A limited hospital opens no pools of lanes, as those steer by TCP's counters. Each pass has its own connection. With much
  loss on a long path, it may therefore stay below a high limit. So it may where `net.core.rmem_max` is the older 208 KiB.
- Connections that were made with no limit cannot be given a valve. When a limit is first set they are hung up, and up to
  `in_flight` steps are trained again. No other edit ends a connection.
- A lower limit would outlast the measured leases, which double only once for each refusal. So the hospital at once asks
  for a lease that fits the new speed. A job that fixes `lease_s` too low for the limit fails as on any thin link.

## The hours

| Question | We chose | Because |
|---|---|---|
| Who knows of a rest? | The log, by the entry `Limited` | A field of `Follow` would be less code. But a hospital may turn its machine off, and servers restart. |
| Does the log hold the weekly hours? | No, only the present rest | Every reader would need the same time zone data, and the alliance would learn more than it needs. |
| Whose clock counts? | Nobody's. A server adds the rest's *length* to its patience. | Retiring is final, and clocks jump. The price is that a hospital which dies late in a rest is retired up to one rest later. |
| Steps in flight at closing time | They finish | To refuse them wastes their bytes. To stop early needs a guess of their time, and a short span might never fit one. |
| Settling, scoring and rebuilding | They wait, between two passes | They send as much as training does. Snapshots and the job's end therefore wait too. |
| The queue | The job gives way, unless all sites of the next job rest too | If all hospitals work at night, two jobs would otherwise swap places all day. |
| A bad edit | The last good limits stay, and are noted on disk | A node file that cannot be read stops all sending, as the policy is in it. A bad value under `[limits]` alone must not. |

The hours are asked of the wall clock twice a second, and no timer is set for them. So daylight saving, a clock that jumps
and an edit are all one case. Reading the scans at a start does not wait for the hours, as a hospital must have joined
before the log can take its word.
