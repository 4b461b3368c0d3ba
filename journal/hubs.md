# What every server did for every other

**The problem.** Every trunk server exchanged heartbeats with every other. That and several other costs
grew with servers times servers, or servers times hospitals, and would not have let us reach 400 hospitals
on 64 servers. We found them by reading the code, and by timing each task of the event loop under
`python -m benchmarks.control`.

**The decision.** A server now calls only its two neighbours and two *hubs*, servers that pass on the
health of all the rest. A hospital chooses among eight favourite servers. These and the smaller changes
below were made together (91a57ec, 1db7098, c288a42; "was" is 19cc52d), so
[the measured gain](bundles.md#result) is not split among them.

| | was | is |
|---|---|---|
| heartbeats on 64 servers | 8,064 a second | 512 |
| a hospital without news asks again | four times a second | once, or when the ready servers change |
| a write of the log touches | a page for each hospital with news | the log's last pages; indexes go with checkpoints |
| a write of the log that nobody waits for | ten a second | two |
| a server's witness | the next in the ring | one for eight servers, and another after 0.25 s |
| who is live | worked out at each question | eight times a second |
| the median size of gradients | sorted for each step on each server | kept in order |

## Heartbeats

- **Fewer of them.** That would lengthen the gap after every fault.
- **Gossip with random peers.** News takes several rounds to arrive, and how many is a matter of chance.
- **Two hubs, and a direct call when in doubt.** Chosen. News is two heartbeats old at most, and carries
  its age, so a silent server is given up after the same 1.5 s. A server still asks its
  [witness](witnesses.md) directly.

A first draft counted a peer as live when it had been heard *from*. A server that woke from a pause then
called nobody, as none was in doubt, and believed itself cut off for good. Two of the first 200 simulated
seeds showed it.

Doubt has a price on a machine that is far too small: with 400 hospitals and 64 servers on cores at a
load average of 150, all news was late, everyone called everyone, and the benchmark gave no figure.

## Choosing a server

A hospital compared two servers by load times the pace that it had seen there, and forgot a pace after
30 s. An unknown pace counted as zero, so that the server was tried. Among 64 servers nearly all are
unknown, so load would have counted for nothing, and most steps would have begun with a TLS handshake.
Now a hospital has eight favourites, and an unknown one counts as just quicker than the quickest.

The share of all cores' time that goes into steps, in the simulation (`use_of_cores` in
`tests/simulation/test_capacity.py`, one seed each). Equal shares of the steps would give 0.40 in the first two columns.

| | six servers of 1 core and six of 4, `threads` to match | the same, `threads` alike | 16 of 1 core |
|---|---|---|---|
| before (91a57ec): the better of 2 of all | 0.77 | 0.72 | 0.92 |
| the better of 2 favourites | 0.81 | 0.78 | 0.88 |
| **the best of 3** (c288a42) | 0.81 | 0.84 | 0.90 |
| the best of all 8 | 0.63 | 0.75 | 0.88 |

We had expected more choice to be better. But loads are up to a second old, and all hospitals rush to
the server that was idle then.

## What still grows with the square

Each was timed alone, in one process, on a crowded machine, at 3f394b8. A hospital's *memo* is its list of
open steps, which servers keep for it. The last column is for 5,000 steps a second.

| on every server | 400 hospitals | 4,000 | cores a server, at 4,000 |
|---|---|---|---|
| reading a step into the state and onto disk | 0.085 ms | 0.049 ms | 0.25 |
| taking in a hub's answer, with every hospital's memo | 2.1 ms, 46 KB | 39 ms, 483 KB | 0.16 |
| a look at the pace, ten times a second | 0.4 ms | 4.4 ms | 0.04 |

The hubs would break first. With 640 servers each would encode that answer 1,280 times a second, at 2 ms a
time: 2.5 cores and 5 Gbit/s, on one event loop. They did break, at 64 servers already, and
[now pass on 40 memos at a time](summers.md#on-119-virtual-machines). Next is [the scribe](bundles.md): 20
bundles of 256 a second are 5,120 steps, and it has a message to take for each.
