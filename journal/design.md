# The starting design

**The problem.** Forty hospitals are to train one network without giving up their scans or labels. Any
process may die, stall or come back with the wrong disk at any moment, and yet no step may be applied
twice or in part, and one stalled hospital may not hold up the rest. The usual training loop cannot do
that: it changes the weights as it goes, so a step that fails halfway has already left its mark.

**The decision.** A step is first computed, then decided, and only then applied. Computing reads named
versions of the weights and changes nothing. The decision is one entry in a log, and weights change only
when a party applies that log, in order (d61d3b9, 2636a40). So a retry has nothing to corrupt, and a step
has no place in the order, and nothing to hold up, until it is complete.

The figures here are from throwaway trials before the first commit, on a shared Intel machine with 32
cores: single runs unless said otherwise. They chose where to start. None of the alternatives has a commit.

## One trunk

Every server runs the whole trunk, from a copy of the same weights. We rejected two other ways on paper.

- **Layers spread over the servers, as a pipeline.** That multiplies the traffic, and any crash stops
  everyone.
- **A trunk for each server, averaged now and then.** Those are sixteen networks, and not one.

## Rounds

With 40 hospitals and 4 steps in flight at each, a gradient arrives up to 160 steps late. We simulated
that with a smaller network, on pictures of 32×32, for 100,000 steps.

| the trunk's optimiser | steps late | steps in one update | mean AUROC |
|---|---|---|---|
| *all studies pooled, with Adam* | 0 | 1 | 0.905 (3 seeds) |
| Adam on every step, in a trunk that ends in ReLU | 160 | 1 | 0.750 |
| Adam on every step at a tenth of the rate; this and the rest end in LayerNorm | 160 | 1 | 0.863 |
| Adam, with a momentum of 0.5 | 160 | 40 | 0.866 |
| Muon with look-ahead | 160 | 40 | 0.898 (2 seeds) |
| **the same, less late** | 40 | 16 | **0.902** (3 seeds) |
| the same, as if with ten times the hospitals | 1,600 | 400 | 0.669 |

So the trunk changes in [rounds](rounds.md) of many steps, by [Muon](update-rule.md), and more hospitals
must not mean as much more [staleness](staleness.md). One finding misled us: in that simulation it cost
almost nothing to let small sites finish early (0.900). With the real network [it does](pace.md).

## Recovery is computing again

A hospital's weights may not leave it, so nobody else can keep a copy. But a step is a pure function of
the weights that it read, and the log names those. A hospital that has lost its disk therefore computes
its saved steps again, and checks each against the digest in the log. The same code recovers from an old
or a damaged disk, and [replays a run](replay.md). A snapshot is likewise only a marker in the log: each
party writes its own weights when it gets there, and nobody stops.

This needs the same bits on every machine. Left to itself, PyTorch gave other features and gradients on
the Intel machine than on 16 AMD ones. Pinned to one thread and to AVX2, all 17 agreed on a forward and
backward pass, which then took 55 ms against 42. [Numerics](numerics.md) has what that trial missed.

## etcd, but not its leases

We did not want to write a consensus protocol of our own, so the log is ordered by etcd. Its leases
restart at every election, and cannot be a step's deadline: ours run on the clock of the server that
granted the step. And it trusts its disks. With one member's folder emptied or rolled back, an
acknowledged commit was replaced 6 times in 6, without an error. Hence [witnesses](witnesses.md) and
[the gate](ledger-gate.md).

## What did not last

| we began with | it became |
|---|---|
| a transaction in etcd that decides each step | [etcd only orders](deciding.md), and takes steps [in bundles](bundles.md) |
| a synced record of each submission at the hospital | [none](deciding.md#a-departure-no-journal-of-submissions) |
| rounds of a fixed number of steps, summed by one server | [rounds that stretch](rounds.md), [summed by several](summers.md) |
| a restarted member may vote once it has all that the servers have read | [it never votes on an old disk](ledger-gate.md) |
| sites are kept together by who gets memory first | [those ahead wait](pace.md) |
