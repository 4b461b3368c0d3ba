# Numerics for each party

**The problem.** Every node computed with AVX2 kernels, so that any machine could repeat any step. With a real network nearly all
of a step is the trunk's arithmetic, and only trunk servers ever do that. They paid for a portability that an alliance with
identical servers does not need.

**The decision.** `[numerics] trunk` may be `"native"` or `"bfloat16"`. Hospitals stay portable, and so does the default.
[The results](results-before-0.2.md#real-networks-against-pytorchs-ddp) have the speeds on a running cluster.

| CPU seconds on one core of a busy AMD machine, single runs | portable | native | bfloat16 |
|---|---|---|---|
| a pass of 32 studies through DenseNet-121's trunk (`python -m benchmarks.sharing`) | 2.23 | 1.41 | 0.90 |
| a pass through the trunk of `examples/networks/vit.py` | 2.06 | 1.17 | 0.82 |
| a round of that trunk | 1.50 | 0.85 | 0.91 |

We expected MKL to be the best native choice for matrix products. With it the transformer's pass took 1.73 s, so native
products also [go through oneDNN](arithmetic.md#matrix-products). Lifting MKL's reproducible mode then gave 1.09 s against 1.17,
which was within the noise, so the mode stays on.

## Why the default is portable

Native kernels would make a user's first run quicker by a factor below two. In exchange a server of another kind could not
replace a lost one, and the run could be replayed only while such processors can be had. Replay is a promise, so a job must ask for that
exchange. bfloat16 changes what is learned, and an independent measurement found it slower than native kernels on an Intel
processor without instructions for it.

## Two profiles in one run

The libraries read their settings once, so a process has one profile. The trunk is therefore computed by
[other processes](workers.md#a-process-for-each-pass), which `replay` and `leakage` use just as a server does. Rounds are native too, since
a round is the one thing that cannot run in parallel. The price is that an operator's replay, which computes only rounds, also needs the servers' kind of processor.

## The fingerprint

Others have seen two processors agree for fourteen steps and part at the fifteenth, so no length of trial is proof. A native profile
therefore names what the libraries choose kernels by: the make, the vector instructions and a core's caches. These must be equal. That may turn away a machine that would have
agreed. The profile also has a digest of 16 steps and 4 rounds. One step has a full batch, because kernels are chosen by shape. It adds
8 s to the start of a server with DenseNet-121.

What this leaves open: a short last batch has a shape that no fingerprint has tried, and the cache that cores share is not compared.
The tests imitate a second kind of processor, and we have not tried a real one. The portable fingerprint is still one step, since every hospital takes it at every start.
