# Who closes a round, and how large it is

**The problem.** The trunk changes in *rounds*: the gradients of some saved steps are added up, and one
optimiser step makes the next version. Each version needs the one before it, so rounds are the one thing
that cannot be done in parallel. On 32 cores under full load, closing one took 174 ms: the optimiser
68 ms, three copies of the sum 125 ms (these overlap), the ledger 29 ms. If rounds are slower than the
steps, they either build a backlog or throttle everyone.

**The decision.** One server, the *closer*, closes every round for as long as it keeps up, and a round
grows to take whatever has been saved meanwhile (caa4778).

## Options

- **Every server applies every round.** No weights to ship. But the optimiser step took 28 ms on a
  quiet core, and 16 servers would each also fetch every sum. Not built.
- **Rounds of exactly K steps, by a rotating closer.** Spreads the work, but puts a transfer of the
  whole optimiser state on the serial path, and a fixed K that suits one machine builds a backlog on
  a faster one. Not built.
- **One closer for as long as it keeps up, and rounds that stretch.** A round takes whatever has been
  saved when the last one closes, from K to 2K − 1 steps. The `Round` entry records where it ended,
  so replay is unaffected. There is no election: the others wait their turn, 1.5 s apart, and if two
  close the same round the log takes the first. Chosen.

## What we got wrong

We expected the optimiser to be the limit. On the first run of the 40-hospital job (before ee995c7) it was
the *summing*: 0.9 rounds a second, all of the largest size, held the cluster at 63 steps/s with a quarter
of the processors idle. A round's 63 gradients took 660 to 870 ms to gather, against 175 to 225 to close.

- The closer was also running its share of steps, whose 32 MiB each went through the same event loop
  as its fetches. It now advertises a higher load, the more so the more servers there are.
- Adding tensor by tensor gave up the interpreter lock some 28 times a gradient. All gradients have the
  same layout, so they are now added as one array.
- With 8 fetches at a time, one slow holder idled the other 7. It became 24 (e518574).

The first two together (ee995c7) gave 70 steps/s; see [the results](../docs/reference/measurements.md) for the end of it.
These were single runs on a shared machine.

## Since then

All gradients passed through the closer, 1.15 MB a step for the stand-in network. They are now
[summed where they lie](summers.md).

## What is kept

Each round's sum, and the whole state every 16 rounds, on three servers. Keeping each version's
weights instead would be the same size and spare a rebuilding hospital the optimiser steps, but
replay could not then carry the optimiser past a round that holds a vanished hospital's step.
