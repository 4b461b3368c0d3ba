# Summing a round where its gradients lie

**The problem.** One server, the *closer*, fetched every step's gradient to add up a round. Moving a
megabyte costs a small server about 3 ms of processor time, so at 500 steps a second the closer would need
nearly two cores in its event loop alone, and a 28 MB trunk would hold any cluster to about 12 steps a
second. Each version also goes to every server: with 64 servers and rounds of 32, that is two more
transfers for each step.

**The decision.** Servers form groups, and each sends one of its gradient's copies to the same server in
its group, the *summer*. Summers add up what they hold, and the closer fetches only their subtotals
(e1e8f5d). The groups have since become [teams of three](gradients.md).

## Options

| | transfers into the closer, a round | more transfers a step | |
|---|---|---|---|
| the closer fetches all (add3cfc) | one a step | nearly 1 | |
| each granting server sums its own | one a server | about 0.5 | built as part of [57f21ec](replication.md) |
| a group of √*N* servers gives one copy to the same summer | √*N* | √*N* / round | chosen |
| a slice of the tensors for each server | none | 1, in *N* messages | not built: a conversation costs 0.5 to 1 ms |
| sums in fixed point, so that any grouping gives the same bits | | | not built: twice the bytes |

A gradient has to reach two other servers anyway, so making one of them the summer costs nothing. The
summer is the first of the three holders that the step's `Save` names, so the log fixes the order of every
addition, and servers may disagree about who is alive without changing a bit. Summers keep nothing between
requests.

With it came rounds of twice the servers (32 at least), versions that spread while the ledger takes
their round, and timeouts that grow with the trunk's bytes.

## Measured

`python -m benchmarks.rounds --servers 64 --hospitals 100 --blocks 3 --steps 6000`, at 9e9f30f, one run, with
all 167 nodes on 32 cores: 134 steps/s, of whose 194 ms of processor time rounds took 7.3. The busiest
server used 0.53 of a core and the median 0.23. But rounds averaged 240 steps and 1.8 s, and the median
staleness was 850. So the rounds' *latency* limited that run, though no server's processor did.

A trunk of 28 MB: `python -m benchmarks.rounds --servers 16 --hospitals 8 --in-flight 1 --steps 240`, one run
each. The machine was overloaded by other work, more so in the second, and the commits differ in much
else. So compare the servers within a column, not the columns' speeds.

| | before e1e8f5d | 96cd7ea |
|---|---|---|
| cores used by the busiest server, and by the median | 1.01, 0.27 | 0.49, 0.36 |
| processor time a step: replication, rounds, ledger, in ms | 114, 40, 52 | 183, 36, 65 |
| steps a second | 11.4 | 9.1 |
| steps a round, and median staleness | 30, 37 | 30, 37 |
| peak RSS of a server | 1,734 MiB | 1,663 MiB |

Rounds kept their least size, so the closer kept up. With 160 steps in flight on 32 cores, at 9e9f30f, 800
steps were not done after 90 s. That was before both of the mends below, and was not run again on one
machine.

## What we got wrong

- **A late summer was given up on,** and shunned for 10 s. Under load that hands all its work back to the
  closer, which is the likely cause of those slow rounds. A summer is now raced, and reads a small
  trunk's gradients in one batch (2eee30b).
- **A turn of 1.5 s,** after which the next server takes over from the closer, is shorter than a round of
  a 28 MB trunk. On an overloaded machine one server after another took over, and all summed the same
  round. A turn now grows with the trunk, and with the time that the last round took (bca0d5c).

## On 119 virtual machines

400 hospitals on 64 servers of 2 cores made 290 steps a second, with every round at its largest, 255 steps,
and the processors not half busy. So the summers' being given up on had not been the whole cause. A trace
of the closer showed two more:

- Most subtotals came in 80 to 140 ms, but the slowest of eight took 400 to 1,200, and the next round's sum
  began only after it. Up to three rounds are now summed at once.
- The slowest were often [the hubs](hubs.md), which were summers too, being at the end of the ring. A
  hub's event loop was 92% busy telling every server every hospital's memo. It now tells of 40 at a time,
  and the summers are in the middle of the ring.

With both (0bc54a0) it made 342 to 351, in rounds of 175, as much for each server as 16 do. We did not
measure the two apart.

## What is left

One server still takes each optimiser step, on all its threads, and sends the version to four others.
