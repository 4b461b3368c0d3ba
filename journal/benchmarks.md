# Measuring against references

**The problem.** A speed means little alone, so we compare ours with other ways of doing the same step.
But it is easy to write a slow reference without meaning to, and then the ratio flatters us.

**The decision.** Each reference runs in the fastest way that we could find for it, even where that makes
us miss a target (bb6f215, d51f0d4). [The method](../benchmarks/README.md) says what each one is; this file
says how it came to be so.

Unless said otherwise, a figure is one run on a quiet virtual machine with 32 cores, with 40 hospitals
and 16 servers: `python -m benchmarks NAME --repeats 1 --seconds 12` at 64c640e. Single runs chose
between ways that differ by tens of per cent; they are not the results. The words
`few-threads` and `mapped` exist only at that commit.

## The frameworks' best shot

| | steps/s | CPU ms a step | |
|---|---|---|---|
| `torch-rpc`, 16 threads a server | 171.5 | 185 | |
| `torch-rpc:few-threads`, 2 | **182.3** | 172 | now its default, and the others' |
| `torch-rpc:mapped` | 157.7 | 192 | large buffers go back to the kernel |
| `flower` | **49.7** | 547 | |
| `flower:tls` | 45.6 | 659 | |
| `flare`, whole messages on TLS sockets | **100.4** | 312 | |
| `flare:streamed` | 72.5 | 470 | in chunks of 1 MiB, as a job's messages go |
| `flare:mapped` | 61.8 | 491 | |
| `flare:satcp` | 52.7 | 580 | its asyncio driver |
| *splitledger at that commit* | 85.0 | 287 | |
| *`bare`* | 117.9 | 250 | |
| *`unsplit`, `unsplit:free`* | 307.7, 311.1 | 103, 103 | |

**We had expected FLARE to be the slowest by far,** and set out to be five times as fast. But FLARE's
cell network can be used without its jobs, and passes bare bytes through untouched. Used so, it
was twice as fast as Flower and faster than we were. Five times its speed would be more than the
unsplit network's, which nothing that does the same arithmetic can reach. We kept the fast one as
`flare`, and added `flare:shareable` to show what the wrapping of a job's messages costs. Even that
leaves out a real job's runners and filters. FLARE's HTTP driver gave no step within a minute, and we
did not pursue it.

**Flower** copies a tensor several times on its way into and out of a protocol buffer, and its
public interface offers no way round that. We use its older streaming interface, on which a request
is answered at once. On the newer one a client polls for messages, and starts a process for each;
we did not measure it.

**torch RPC** sends a tensor from its own memory. Its sockets cost 39 ms a step, nearly all in the
kernel, against 134 for our event loops in `bare` at that commit.

**The allocator matters as much as the framework.** Mapping each large buffer afresh cost FLARE 38% of
its speed. All references keep freed memory, as our nodes now do.

Three things favour the frameworks on purpose. Each server trains a trunk of its own, so no weights
travel. Hospitals never run out of studies, so there is no tail. Nothing is written to a disk.

**Do they train?** Both ends assert that 16 MiB arrived, loopback carried 32 to 33 MiB a step, and in
every run above the loss fell, from 0.19–0.21 in the first fifth to 0.17–0.18 in the last.

## The pipeline without transactions

One way was to run the real nodes on ports that forget: records and blobs in memory, and a sequencer
in place of etcd. We did not build it. It would still order, digest, follow and witness, and all that
is the price of transactions, so it would have flattered us. `bare` takes the process that the product
sets up, with its sockets, threads and allocator, and replaces the two nodes in it by the least that
trains one trunk. When the transport gets faster, so does `bare`.

## Where the time goes

A profiler that samples from outside sees where threads are, but on a saturated machine not how much
processor they get. The kernel's account of each thread is exact and free. It cannot see inside an
event loop, which is half of our cost, so there we time one callback in sixteen with the thread's own
clock. At 64c640e, of 287 ms a step: arithmetic 112, moving 115, replication 24, rounds 5, ledger 14,
other 17. At 2ad6808 (`--steps 5000 --seconds 10`), of 236: 96, 81, 23, 5, 15 and 17. That made 114.0
steps a second and kept 27 cores busy, where `bare` made 157.0 at 198 ms and kept 31 busy.

A wrong guess: that pinned numerics would cost the unsplit network a quarter of its speed, as they
did on an Intel machine. On this AMD one they cost 1%.

## Against release 0.1

We measured twice, each time alternately with d777db3 on a virtual machine of its own with 32 cores:
`python -m benchmarks splitledger --steps 7000 --repeats 1`, in a checkout of each commit.

| steps a second over the whole job, each turn | it | 0.1 | the medians' ratio |
|---|---|---|---|
| 0e34ae2 | 128.7, 135.7, 135.2 | 101.9, 114.5, 116.8 | 1.18 |
| aed3ac0 | 134.1, 135.4, 138.1 | 108.9, 116.3, 129.9 | 1.16 |

The target was 1.4. The 36 commits between the two changed the speed by nothing that we can see, and the median
staleness went from 66 or 67 to between 68 and 70. Release 0.1 was slowest in its first turn and quickest in its last both
times, so a single pair could have shown anything from 1.06 to 1.26.

In the second, the references followed each of our runs, with `--seconds 12`:

| aed3ac0, each turn | steady steps/s | CPU ms a step |
|---|---|---|
| release 0.1 | 115.6, 118.8, 131.3 | 247, 244, 222 |
| splitledger | 141.8, 143.0, 139.6 | 198, 198, 203 |
| `bare` | 194.7, 195.3, 188.2 | 156, 155, 161 |
| `unsplit` | 319.4, 348.9, 352.9 | 101, 93, 90 |
| `torch-rpc` | 215.0, 248.9, 240.3 | 143, 124, 128 |
| `flare` | 113.5, 123.8, 117.3 | 269, 248, 264 |

**Most of what we gained, the references gained too.** A step costs 46 ms less, of which 23 are
[arithmetic](arithmetic.md), which `bare` and the frameworks share, and 17 are moving, which `bare` shares. So the
steady ratios to `bare` and FLARE rose only from 0.68 and 1.09 to 0.73 and 1.19, and that to torch RPC stayed at 0.6.
Only `unsplit` shares neither, and there it rose from 0.32 to 0.41. The earlier ratios are from another machine.

## On a long link

For [one large site](results-before-0.2.md#compared-with-other-frameworks) the link is the limit, and not the processors. So the best ways on one machine
were not the best here. Each figure is one run of 18 s at 1 Gbit/s and 20 ms, in steps a second (8008d97). Several processes on the hospital's machine count as one site.

| processes × steps in flight | FLARE | Flower | torch RPC |
|---|---|---|---|
| 1 × 4 | 5.72 | 4.22 | 4.78, or 4.50 `multiplexed` |
| 1 × 8 | 4.39, or 5.16 with `grpcs` | 4.11 | 5.27, or 4.94 `multiplexed` |
| 1 × 8, with `turns` | 5.11 | 5.00 | 4.16 `multiplexed` |
| 2 × 4 | 6.72, 7.05, or 5.83 with `turns` | 6.00 | 6.39, 6.22, 5.16, or 5.72 with `turns` |
| 2 × 4, `streamed` | 6.66, 6.66, 5.66 | | |
| 2 × 6 | **7.16** | | 6.89 |
| 2 × 8 | 6.77 `streamed` | 6.77 | **7.05** |
| 4 × 1 | 5.16 | | 4.72 |
| 4 × 2 | 5.89 | 5.55 | 5.88 |
| 4 × 4 | 6.89 | 6.54, 7.05, or 6.44 with `turns` | 5.16 `multiplexed` |
| 4 × 6 | | **7.16** | |

We had expected that taking turns to upload would help them, as it helps `benchmarks/moving.py`. What helped was many steps in flight, over several
connections. All three then come within 6% of the link's limit, so further tuning could gain little. At 100 Mbit/s, 8 to 16 steps in flight gave
0.71 or 0.72 steps a second, of a possible 0.745. Four in flight gave 0.57 to 0.72.
