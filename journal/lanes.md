# Pieces on a pool of lanes

**The problem.** A payload travelled in 8 equal [stripes](stripes.md). It waited for its unluckiest lane, it could not begin before all of
it had been computed, and each stripe was a conversation with a thread of its own. The hospital paced both directions, so a server's downloads
crowded each other. Passes that score or rebuild had one connection.

**The design.** A hospital and a server have one pool of up to 16 lanes in each direction. A payload is cut into pieces, which take any free lane.

| part | where |
|---|---|
| pieces, and which of them a payload may take | `protocol/pieces.py` |
| finding a path's or a link's speed, and sharing it by rank | `protocol/speeds.py`, `transport/link.py` |
| one blocking call for each payload at each end | `transport/{pools,outgoing,incoming}.py`, with `read_each` and `write_each` in `session.c` |
| opening, naming and closing pools | `hospital/lanes.py`, `trunk/passes/lanes.py` |
| the egress record's lines for parts | `Outlet.send_in_pieces` in `hospital/boundary.py` |

Payloads within one machine, and those below 1 MiB, still travel whole in their pass's own conversation.

## Where it stands

**No target is met. On fast paths it makes 12% to 22% fewer steps than the stripes that it is to replace, so it is not ready.** It is quicker only where packets are lost. The first two forms were slower still. The present
form sends *volleys*: one call in C writes a piece on each of a few lanes, and the kernel spaces them.

These are from a quiet AMD EPYC without AVX-512, with CUBIC and 20 ms. The stripes (c37a928f) and the volleys ran side by side on 16 threads each. **Each is one run of 10 s.**

| | steps/s: stripes | volleys | p50 and p99, ms: stripes | volleys | target for p50 |
|---|---|---|---|---|---|
| 4.6 Gbit/s | 15.9 | 14.1 | 246, 323 | 282, 362 | 170 |
| the same with 2 ms of queue | 14.6 | 12.6 | 268, 374 | 310, 559 | |
| 4.6 Gbit/s beside two neighbours | 13.0, and they 6.3 | 11.4, and they 5.0 | 304, 382 | 348, 465 | 200 |
| 10 Gbit/s | 19.2 | 15.1 | 205, 248 | 264, 339 | 140 |

| mean ms at 4.6 and at 10 Gbit/s | stripes | volleys |
|---|---|---|
| until the grant is taken | 18, 17 | 11, 9 |
| until the kernel has the upload | 32, 18 | **59, 55** |
| until the head's gradient has left | 52, 45 | 63, 57 |
| until the download has come | 93, 71 | 87, 85 |
| the rest | 56, 55 | 66, 58 |

**What binds.** The upload takes about as long at either speed, so it is the hospital that limits it and not the wire. It is a chain of making in 32 tiles, up to three syncs of
the egress record by way of the event loop, and TLS on one thread, where the stripes have eight. We have not measured which link of that chain costs most.
The download does not gain from the faster link either, which points to the one thread.

These runs had 4 cores of a very busy machine, on which the same code varies by a fifth. Each figure is one run.

| steps a second | stripes | volleys on all 16 lanes | on 8 | on 4 | on as few as their windows allow |
|---|---|---|---|---|---|
| 4.6 Gbit/s, 20 ms, short of cores | 10.4, 11.0 | 8.0 | | | 9.8, 11.3 |
| 1 Gbit/s, 20 ms | 5.4 | 5.9 | 6.3 | 6.9 | 6.1 |
| 1 Gbit/s, 80 ms | 4.9 | 2.8 | | | 4.4 |
| 1 Gbit/s, 20 ms, 0.1% loss | | 1.8 | | | 1.9 |

The kernel wakes each millisecond for each lane that it paces, so more lanes mean smaller bursts and more of them. At 1 Gbit/s, a run's time in
interrupts was 4.5 s with 16 lanes, 3.4 s with 8 and 2.0 s with 4. Hence the last column.

### What comes next

1. Find what the upload waits for. The hook in dce2647c has the switches: `nostream()` makes the activations before the grant, with one line in the egress record,
   and `sys.setswitchinterval(0.0005)` tests Python's lock. Neither has been run. Then time it against the stripes on a quiet machine, three times in turn: `python -m benchmarks.links --mbit-s 4600 --round-trip-ms 20 splitledger splitledger:COMMIT`,
   and with `--queue-ms 2`, `--neighbours 2` and `--loss-percent 0.1`. Thin links have been measured only in the first form, and BBR not at all.
2. Two tests of `tests/simulation/test_thin_servers.py` fail: the cut between two zones, and thin links at `23`. They have whole payloads. Seeds 0 to 4 gave
   gaps of 3.5 to 5.4 s and 3.4 to 8.0 s, where 5 are allowed. Without this change they gave 4.6 to 5.3 s and 3.4 to 6.2 s.
3. At 80 ms the slow start of new lanes still overflows a queue of 20 ms, and CUBIC needs seconds to recover. A first pace could come from the handshakes, or from another path.
4. One thread encrypts a payload in 10 to 14 ms on this processor, which is all that 10 Gbit/s allow. Share a volley between two to four threads inside `write_each` and `read_each`. This is the likeliest gain.
5. No measurement shows what sharing a server's link by rank gains, or whether `link_bytes_s`, which now spaces the grants, is right.
6. The independent audit runs within one machine, and so sees no pieces. `tests/faults/test_pieces.py` holds them to the egress record. `make promises` has not been run.
7. `crowding.py`, `threads.py` and `tuning.py` remain, and the source has grown by about 1,100 lines where it was to shrink.

## What failed

All figures are from `python -m benchmarks.links` with CUBIC, packets of 1,500 bytes and 20 ms of queue, on an AMD EPYC without AVX-512.
**Each is one run.** In this section four runs shared a machine, with 8 of its 32 threads each.

### One round of Python for each piece (907fc111, 74f13277)

The first form chose a lane, booked the link and wrote one piece of 256 or 512 KiB at a time.

| steps a second | 0.4.0 | first form (907fc111) | stripes with the new credits | second form, with them (74f13277) |
|---|---|---|---|---|
| 4.6 Gbit/s, 20 ms | 13.0 | 7.0 | 14.1 | 9.9 |
| the same with 2 ms of queue | 9.1 | 6.8 | 11.4 | 8.9 |
| the same beside two neighbours, with 20 ms of queue | 11.9 | | 11.8 | 8.5 |
| 10 Gbit/s, 20 ms | 17.0 | 8.4 | | 12.3 |
| 1 Gbit/s, 80 ms | 5.5 | 2.3 | 4.9 | 4.5 |
| 1 Gbit/s, 20 ms, 0.1% loss (plain TCP: 2.2) | | 1.4 | 0.7 | 1.2 |
| 100 Mbit/s, 40 ms, 0.1% loss (0.70) | | 0.62 | | |
| 25 Mbit/s, 80 ms, 0.1% loss (0.18) | | 0.15 | | |

- **One thread for making and sending.** The bottom and the digest took 18 ms of that thread, TLS 15 and Python 8, where the wire needs 30. The second
  form makes on a thread of its own.
- **Python's lock.** Writing a payload took 12 ms of processor time, and 27 to 41 ms on the clock. We put that down to the lock, which each piece gave
  up and had to get back. The hospital's update, which only competes for it, took 17 ms and not 6. Hence the volleys.
- **Lanes within one machine.** With one lane and pieces of 2 MiB, 40 hospitals and 16 servers made 126 steps a second at 216 CPU ms each, against 142 at 196
  with whole payloads. That job is short of processors, so hiding work behind the wire gains it nothing. Payloads there stay whole.

### A pace, a window, or neither

The window let a path have its speed times its shortest round trip and 2 ms on the way, by TCP's own count, and had no pace. All three are of the first form.

| steps a second at 4.6 Gbit/s and 20 ms | 20 ms of queue | 2 ms of queue |
|---|---|---|
| neither | 9.3 | 3.8 |
| a window | 8.3 | 5.8 |
| **a pace** | 7.0 | **6.8** |

A payload begins on an idle path, so a window lets a whole round trip's bytes out at once. Only a pace keeps a short queue from overflowing.

### Estimates that went wrong

These showed in a print of each round's pace beside what arrived, on a busy machine.

| the estimate | what happened |
|---|---|
| the upper quartile of the last 12 rounds with 1.5 ms of queue | A busy host delays packets by more. It sank from 1,000 to 450 Mbit/s in 5 s. |
| a rest lowers it whenever less than the pace arrives | The rate was capped at the pace, so each rest took 3% off. |
| the median of 7 looks, and the best such round | Acknowledgements that come in bunches made it 1,250 on a link of 1,000. |
| gains that double up to 2, or stay at 1.5 until a queue shows | At 80 ms the queue overflows before it shows. CUBIC's windows were then down to 76 packets. |
| no pace until five looks have been made | The slow start of 16 new lanes lost 590 packets. The first round now has two short looks. |
| the link's pace counts from the start | It began at 111 Mbit/s, and took 10 s to reach 1,200. It now counts only once the link has been full. |

## The rules

- If one lane fails, its whole pool is closed, as nobody knows which pieces were lost. That costs the steps of that hospital which are on it.
- A payload that is given up in the middle of a piece closes its pool too. Filling the piece up could complete a payload with false bytes.
- No block of a payload may come twice, or a peer could change bytes after they were checked.
- Lanes take nothing of a server's budget. A lane holds up to 256 KiB while the kernel refuses its piece, and no further volley is begun meanwhile. So a pool can hold 4 MiB that no budget counts.
- A server takes its link to be as fast inward as outward, since it can only measure what it sends.
- Behind a proxy, TCP's counters are those of the way to the proxy. A hospital's uploads are then hardly paced. We did not measure that.
