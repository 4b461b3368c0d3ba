# Missed targets

We set these targets for this release or an earlier release, and did not reach them. The links lead to the measurements.

| Target | Result |
|---|---|
| ResNet-50 on 16 servers, and ViT-B/16 on one machine, reach 85% of their passes alone. | ResNet-50 reaches [68%](results-before-0.5.md#large-networks). ViT-B/16 reaches [64%](busy-cores.md#vit-b16): 7.6 of 11.8 studies a second, over 518 s on 32 cores of a virtual AMD Zen 3. That job had only 590 steps, 2 trunk servers and 3 hospitals, so that it fitted a disk of 78 GiB. |
| With shared sums, both reach that 85% on one machine. | They reach [71% and 55% on three cores](fast-rounds.md#real-networks-at-224-pixels-on-three-cores). On 32 cores, ViT-B/16 made [7.59 studies a second in one short run](fast-rounds.md#on-32-cores-with-the-history-pruned), and its passes had 78% of the cores. The passes alone were not timed beside it, so we have no share. We have no figure for ResNet-50 on 32 cores. |
| ViT-B/16's default job runs with three servers on a disk of 70 GiB. | `run` asks for [266 GiB, or 67 GiB if the history is pruned](fast-rounds.md#on-32-cores-the-default-jobs-did-not-fit-the-disk). With the history pruned, its first three rounds [ran on a disk of 78 GiB](fast-rounds.md#on-32-cores-with-the-history-pruned). |
| An epoch of the main job with ResNet-50 takes 25 minutes on 16 servers of 64 cores. | It has not been run. In [a simulation](fast-rounds.md#the-real-code-on-sixteen-simulated-servers), rounds carry 95 steps a second, and the job's first 2% make 73, which would be 23 minutes. |
| On one machine of 32 cores, the main job makes 1.5 times the steps a second of release 0.4. | It makes [1.00 to 1.03 times as many](release-0.5-figures.md#compared-with-040), on a Zen 3. |
| On separate machines, the main job is twice as quick as with release 0.4. | It is [1.12 to 1.18 times as quick](release-0.5-apart.md#in-turn-with-040) while all hospitals train, and no quicker to its end. |
| On separate machines, the epoch takes at most 1.25 times as long as its bytes, and no healthy hospital waits over 4 s. | Nine hospitals of ten took [1.8 times as long, and the longest gap was 6.8 s](release-0.5-apart.md#the-whole-job). The job took 3.9 times as long with a lost machine, and [3.0 times](where-the-time-goes.md#the-whole-job) in an earlier run without one. |
| The main job is twice as quick as the best alternative. | On one machine it has [1.3 times the speed of NVIDIA FLARE, and 0.6 times that of torch RPC](release-0.5-figures.md#beside-the-first-working-version-and-other-frameworks), which has no TLS. |
| The longest gap and the staleness are no worse than with release 0.4. | On one full machine [both are worse](full-machine.md#compared-with-040). |
| With 25, 100 and 1,000 Mbit/s in one job, each hospital gets 90% of plain TCP's speed. | The thinnest gets [88%](../docs/reference/measurements.md#speed). |
| Each open bug has a strict xfail. | Three have none: [a thin link at the ledger's leader](bugs/a-thin-link-at-the-leader.md), [a small site's wait on a full machine](bugs/a-small-site-waits-on-a-full-machine.md), and a memory budget of under 128 MiB. |
| The step's code is shorter than in release 0.4. | It is longer. |
| `run` serves a trial as `serve` does. | That was [built, but not merged](unmerged.md). |
| A server's memory stays level through the drill of a long job. | It [rises by some 25 MiB](bugs/a-servers-memory-rises-as-it-warms-up.md). |
| The slowest command for a study is made quick. | `evaluate` [takes about 100 s of processor time](scoring-speed.md) for 180,000 studies, which is a quarter less than before. |
| The largest hospital's step takes 170 ms at 4.6 Gbit/s, 200 ms beside its neighbours, and 140 ms at 10 Gbit/s. | It takes [207 to 243, 267 to 273, and 169 to 184 ms](one-step.md). |
| A step's news comes within 20 ms of its vote, beyond the round trip. | It took [60 ms at the median](vote-to-news.md) on 60 machines, before the members' load was cut. |
| Without its pass, a step costs the servers 4 ms of processor time for each MB of weights. | It costs [5 to 14 ms](gradients.md#a-running-subtotal), depending on the machine. |
| ResNet-18 and a ViT at 8 hospitals come within 0.01 AUROC of pooled training. | ResNet-18 is [0.014 lower, and the ViT 0.013 to 0.026 lower](results-before-0.5.md#real-networks). |
| The main job takes at most 5 minutes on fast links, and no healthy hospital waits over 4 s while machines fail. | It took [16 min 46 s, and the longest gap was 5.4 s](results-before-0.5.md#the-main-job-on-separate-machines). |
| The largest hospital makes 6.8 steps a second at 1 Gbit/s and 20 ms, and 6.0 at 80 ms. | [Only some runs do](results-before-0.5.md#the-largest-hospital-on-long-links). |
| The largest hospital makes 19 steps a second at 4.6 Gbit/s, and 28 with 8 steps in flight. | It makes [12 to 15, and 14 to 16](results-before-0.5.md#the-largest-hospital-on-long-links). |
| The main job takes at most 5% longer on 8 trunk servers than on 16. | An older commit took [29% longer](results-before-0.2.md#the-main-job-on-separate-machines). In [a quarter of the job](results-before-0.5.md#a-quarter-of-the-main-job-compared-with-release-02), the largest hospital is on average 14% slower with half the servers. |
| Without three of its modules in C, splitledger keeps 90% of its earlier speed on one machine. | It keeps [80% to 85%](results-before-0.2.md#against-0090297). |
| After all nodes lose power, steps are saved again within 5 s. | With 9 nodes, that takes 4 to 5 s. With 59 nodes on one busy machine, it takes [7 to 13 s](resuming.md). |
| A hospital that sends very slowly delays no other hospital by more than 2 s. | This holds, also for several such hospitals, unless [many become slow at the same moment](../docs/reference/known-issues.md#known-issues). With two servers that have memory for two steps each, three hospitals on 10 Mbit/s lengthened the longest gap of a fourth from 0.5 s to 1.1 s. |
| A trunk server uses at most 25% more memory than its budget, beyond its size when idle. | This holds for the built-in network with a budget of 128 MiB or more. It does not hold for a smaller budget. With a large trunk, a budget for which it would not hold is refused. |
| The estimate of a hospital's disk use is within 30% of the real use. | One hospital used 9 MiB, where the estimate was 6 MiB. |
| An idle node takes under 1% of a core. | Between jobs, [a hospital does, and a server only with few hospitals](idle-nodes.md). etcd alone takes 1.1% to 1.5%. In a paused job, only a hospital does. |
| After a loss beyond the fault model, the run stops with a clear error. | `run` stops if all trunk servers lose the log. On separate machines the servers wait for a disk to return, and `status` says why. |
| Scans can be protected from the trunk servers. | The noise that we offer [does not prevent their reconstruction](../docs/explanation/privacy.md#can-scans-be-reconstructed). |
| With `label_epsilon = 2`, the smallest hospital does better than by training alone. | This holds for the whole main job in simulation, but [not for PneumoniaMNIST](label-protection.md). |
| With `label_epsilon = 2`, the main job loses at most 0.012 AUROC. | It loses 0.009 to 0.013 over three seeds, in simulation. |
| The smallest hospital gains 0.05 AUROC over training alone. | This holds for equal numbers of epochs. Against ten epochs alone, the gain is [0.04 for two seeds of three](earlier-figures.md#the-main-job-simulated). |
| The built-in network passes the published AUROC of 0.944 on PneumoniaMNIST. | It does not do so [for every seed](earlier-figures.md#pneumoniamnist). |
| Revoking a certificate shuts its holder out at once. | A revoked trunk server can write to the log for [about 20 s more](../docs/how-to/machines.md#revoke-a-certificate). A hostile ledger member votes until it is replaced. |
| A run gives the same bits as plain PyTorch. | This holds only [with certain settings and the same CPU kernels](../docs/explanation/learning.md#train-exactly-as-plain-pytorch-does). |
| A run replays on a processor of another make. | We have shown this for earlier versions, but not for this release. |
| 100,000 new seeds of [the simulation](../docs/explanation/testing.md) pass. | On commit fdac1dd, 100,156 of 100,160 passed. [The other four](bugs.md#four-seeds-that-fail-on-fdac1dd) have been mended since, and the sweep has not been repeated. |
| The source is shorter than the 28,500 lines that it had before the new ledger. | It has about 98,000 lines, because of the features and fixes that were added since. |
| With any one slow node or partial cut, healthy hospitals keep 80% of their speed. | One of three strikes with a thin link at a server [kept 63%](results-before-0.5.md#what-a-fault-costs). Some splits of the servers into two groups [stop training](../docs/explanation/protocol.md#the-coordinator). |
| With the one ledger, the source is 1,500 lines shorter. | It is about 1,550 lines longer. [The decision](one-log.md) says why. |
| A lost zone costs a gap of at most 10 s, and leaves 60% of the speed. | This holds for a zone that crashes, pauses, is cut off or is destroyed. With thin links in a whole zone, three strikes [kept 33%, 67% and 96%](slow-nodes.md#strikes-on-a-quiet-machine), and the longest gap was 7.6 s. |
| The main job makes 1.5 times the steps a second of release 0.2 on one machine, or twice as many with AVX-512. | It makes [1.24 to 1.35 times as many](results-before-0.5.md#compared-with-release-02-on-one-machine) without AVX-512. With AVX-512, an earlier commit made [1.41 times as many](processor-time.md). |
| One model with BatchNorm has a calibration error of at most 0.05 at an unseen site. | The error is [0.063](results-before-0.5.md#one-model-at-an-unseen-site). |
| The glossary has about 40 terms. | It had [53](fewer-concepts.md#the-count) at the last count, and has gained some since. |
| Every difficulty that a newcomer met is fixed. | [Four are left](first-use.md#left-as-it-is). |

## Withdrawn targets

These targets were for 59 nodes on one machine. We withdrew them, because no alliance runs that way, and because they rewarded code that helped only the built-in
network. We had reached none of them. [The journal](results-before-0.2.md#one-machine-side-by-side) has the last figures.

- 1.4 times the speed of release 0.1.
- 85% of the speed of the same training without transactions, and 50% of the speed of the network without a split.
- 90% of the speed of torch RPC, 1.4 times the speed of NVIDIA FLARE's transport, and 3 times the speed of Flower.
- A median staleness of at most 64 steps.
- A trunk server that needs no more memory than in the first working version.
