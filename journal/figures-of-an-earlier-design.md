# Figures of an earlier design

These figures stood in [the manual](../docs/reference/measurements.md) as if they were current. All were measured before hospitals had homes and lanes, and
before steps were saved in groups. Nobody has measured them again. [The older results](results-before-0.5.md) have the single runs.

## Speed

| Question | Result | Method | Commit |
|---|---|---|---|
| 400 hospitals on 64 servers | 486 steps a second, and an AUROC of 0.887 | `benchmarks.separate`, one run | 96c5a8e |
| One hospital at 1 Gbit/s and 20 ms | 6.7 to 7.1 steps a second, where plain TCP gives 7.3 | `benchmarks.separate`, three runs with CUBIC on Zen 5. A busy host gave 2.4 to 5.3. | afc88f53 |
| ResNet-50 at 224 pixels | 49 studies a second, where PyTorch's DDP gives 44 | `benchmarks.networks`, one run on 32 Zen 3 cores | 80e98ab |

With links of 1 Gbit/s, the main job on commit 839894f took 14 min 34 s, where the bytes alone need about 14 minutes.

For one hospital at 1 Gbit/s and 20 ms, torch RPC, NVIDIA FLARE and Flower were 4% to 10% quicker than commits 52ac581 to 0cee0fe.

## What a fault costs

`benchmarks.strikes` struck small alliances with three zones, three times for each fault, on commit 827c5ced and 32 Zen
3 cores. The table has the longest gap between two saved steps at any hospital.

| Fault | A trunk server | A ledger member | A whole zone |
|---|---|---|---|
| Crash | 0.7 s | 1.4 s | 0.7 s |
| Pause | 2.9 s | 1.9 s | 3.0 s |
| Cut link | 4.1 s | 3.1 s | 4.3 s |
| Slow processor or disk | 2.2 s | 2.4 s | 3.8 s |
| Link of 1 Mbit/s | 4.5 s | 2.3 s | 7.6 s |

Thin links miss our target of 5 s and 80% of the speed. In the worst strike, a zone's thin links left a third of the
speed.
