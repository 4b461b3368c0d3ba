# Replay where nobody holds everything

**The problem.** `replay` and `verify` read every node's folder. On separate machines that would mean
bringing every hospital's secret and weights to one place, which is what the project exists to avoid.

**The decision.** Each party checks its own part from its own machine, with the trunk servers' help
(5a28858). A hospital computes its saved steps again, and the operator the trunk's versions.

**Options.**

1. One joint replay: all hospitals and a fresh trunk walk the log together. It shows everything, but
   needs forty sites at once for as long as the run took, and one absent site stops it. Not built.
2. Each party by itself. A hospital already has a way to recompute a saved step, which it uses to
   rebuild; the operator can remake each version from the rounds' sums.

The second was chosen, since a hospital can check on any day without anyone's leave. We added one thing
to it: the server returns the digest of the trunk gradient that it has just recomputed, and the
hospital holds that to the log. One link is then left unchecked, that a round's stored sum is the sum
of those gradients. [The docs](../docs/how-to/checking.md#check-a-run-on-separate-machines) say so.

**A feed is not signed,** and a hospital cannot check the hash chain, as it sees only its own facts. It
asks two servers and compares.

**Pruning** takes away the versions that the early steps read. We first meant replay to begin from the
hospital's part of the snapshot, but the steps just after a marker read weights from before it. So a
hospital keeps its whole standing at each marker, which is `in_flight` states.

## Rebuilding several steps at once

A hospital that has lost its disk *rebuilds* its weights by computing its saved steps again. It did that
one step at a time (until 7f9ef1b), so the link and both processors waited for each other. Each step names
the weights that it read, which are up to `in_flight` steps old, so exactly as many can be recomputed at
once as were in flight the first time. Replay from a kit uses the same code.

`python -m benchmarks.rebuild`, at 3a17c49, with 4 in flight, three rebuilds each. "One at a time" is the
same code with `Rebuilder` given 1. The two ran side by side on 20 cores with a load average of 50 to 65
from other work, so the first row is starved of processors and says little about a quiet machine.

| steps a second | one at a time | four at once |
|---|---|---|
| `--steps 40` (20 ms round trip) | 1.5, 1.2, 1.5 | 2.4, 2.3, 1.5 |
| `--steps 20 --rtt-ms 300` | 0.7, 0.7, 0.7 | 1.9, 2.2, 2.1 |

One limit stays: the server remakes each old version from the one before, so in a large alliance, where
a round or more passes between a hospital's steps, a rebuild goes no faster than rounds can be remade.
