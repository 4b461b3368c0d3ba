# Simplifying for 0.1

**The problem.** `src/` had grown to 22,000 lines, written by several people at once. Read from end to end, it had
modules with four jobs, flat folders whose names did not say which command they served, and names that only
this journal explained. The rule on which safety rests, witnessing, lay among the heartbeats.

**The decision** (9029a45 to 9dbb771). Reshape it so that one step can be followed file by file, change no format,
and accept that it gets longer. What must be read at once shrank, though the whole grew by 5%.

| `wc -l` | before, 9029a45 | after, c08691b |
|---|---|---|
| lines of Python in `src/`, and files | 22,135 in 202 | 23,356 in 233 |
| modules over 300 lines | 6 | 4 |
| `protocol/state.py`, where a step is decided | 432 | 391 |
| `trunk/server.py`, `trunk/peers.py` | 304, 301 | 225, 259 |
| `hospital/node.py` | 368 | 308 |

The growth is imports, a map at the head of each package, and the mends below. We had expected to find dead and
doubled code, and found little: a search for runs of four like lines gives mostly imports and field lists.

## What changed

- **The trunk server.** Witnessing, feeds, proposals, testimony and status have a module each. `Passes.train`
  follows the diagram in `messages.py` from top to bottom, and `state.py` opens with its three rules.
- **The hospital.** `node.py` submits and follows. Snapshots' parts, scoring and refusals have left it.
- **Packages with two jobs were split:** `identity/` from `transport/`, `ledger/member/` from the ledger's client,
  and `operations/` from the local launcher. `audit/` is grouped by command, and `console/` by where it is seen.
- **Doubles.** A kit's checks now call the folder's. Every order of an operator goes through `orders.give`. The
  studies' fingerprint had its own copy of `write_durably`. Each of the three copies had a bug that its twin lacked.
- **Every direct call into OpenSSL** is in `transport/openssl.py`, which checks at a node's start that each exists.
- **Plain names.** Doorway, Tally, Service, Books, Errands and Lookout are Grants, Sums, Lifecycle, Store,
  HomeServer and Progress. Two classes were called Hospital; the model is now BottomAndHead.
- **Removed:** a round's update on several threads, which had gained little (last in 005b536).

Reading found more [bugs](bugs.md) than it removed lines. The worst let a fourth ledger member be configured, so
that two pairs could each found a ledger, and took an empty file for a hospital's secret.

## What we kept

| ours | instead of | because |
|---|---|---|
| driving OpenSSL ourselves | `ssl` | it is [much quicker](transport.md) |
| a reader of etcd's files | protobuf | that needs etcd's schemas compiled, for a few fields |
| 65 lines that write curves | TensorBoard's writer | that brings gRPC and a web server |
| two importers of `module:function` | one | they share three lines, and give different advice |
| `size` for a gradient's norm | a better name | it is a field on the wire and on disk |

None of these alternatives was built this time. Also left: the launcher knows a retired node by its last words,
and `status` and `predict` still have some logic in `cli/`.

## How we knew that nothing else changed

- Three small runs were recorded at 9029a45. After each change they had to verify, print the same log and
  replay to the same bits, and they still do at 6454b8b.
- The simulator is deterministic, so its traces were hashed before and after the two nodes were reshaped: 200
  seeds for the trunk server and 150 for the hospital. They were the same.
- Speed, alternately, in steady steps a second: 112, 118, 116 and 123 at 81348d3, and 117, 119, 120 and 122 at
  6454b8b (`python -m benchmarks splitledger --steps 4000`). Half way, at 667b29d, it was 101, 118 and 118 against
  110, 110 and 116.

Two things slipped through, both in code that reaches into `src/` from outside. A planted bug named an attribute
that had been renamed (005b536), and the `bare` reference lacked one that had been added (ad5f311).
