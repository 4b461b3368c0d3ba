# One engine for replay

**The problem.** A run's folder and an operator's kit were replayed as [a graph of small tasks](replay.md). A hospital's
kit had a loop of its own around the code that rebuilds a lost disk ([why](one-check.md)). Both had to know where
to begin, what each value is called and when a step may start.

**The decision.** The tasks are the only engine (d564731). At a hospital the trunk is simply a party that is *gone*, as the
hospitals are at an operator. A pass is then a task that the parent process sends through the boundary, so the egress
record keeps its one writer. After the first step that differs, the parent sends nothing more.

| option | |
|---|---|
| **Tasks for everyone** | Chosen. |
| The hospital's loop for everyone, with each version of the trunk made from its stored sum | Not built. Nothing would check that a sum is the sum of its gradients, and a pruned run has no sums. |
| One loop in the log's order, on threads | [Threads were three to five times slower](replay.md#threads-or-processes) than processes. |
| Two engines | The code until ba867d2. |

**What it costs.** Nothing that we could measure. The two commits ran alternately, on 32 cores with a load average of 70 to
125 from other work. The digests that `--json` printed for the run's folder were the same.

| `splitledger replay` of | two engines | one engine |
|---|---|---|
| a run's folder: 600 steps, `--workers 4` | 19.5, 21.9, 15.8 s | 23.6, 17.9, 20.0 s |
| the same, in CPU-seconds | 40.2, 43.8, 43.7 | 41.7, 42.3, 45.9 |
| a hospital's kit: 120 steps | 7.3, 7.4, 7.3 s | 6.1, 10.1, 6.4 s |
| an operator's kit: 120 steps | 2.7, 2.7, 2.5 s | 2.1, 1.9, 1.9 s |

**A wrong guess.** We expected less code, and `src/` grew by 57 lines: the engine now waits for the network as
well as for its workers. In return, a rebuild, a replay and the trial of a lease now share one
pass (`Recomputer`).

`leakage` still has a short loop of its own. It overhears a few hospitals in one process, and is no check of the weights.
