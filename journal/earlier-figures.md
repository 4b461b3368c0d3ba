# Figures that the guides once gave

The guides now give only the figures that a reader needs for a decision, so that each can be measured again for every release.
The figures below were in the guides until bb34697, and have not been measured on later code. Each section names the commit that first
printed them. [Earlier results](earlier-results.md) has the speeds of whole jobs.

## The main job, simulated

From 1230b6f.

Mean AUROC over 14 findings and 40 sites, on `examples/alliance.toml` with three seeds. The aim is a mean
within 0.01 of pooled training, every site within 0.02 of its pooled score, and a gain of 0.05 at the
smallest site. Results has seed 123 on real clusters. Here they are simulated, with the
nodes' own models and a median staleness of 59 steps.

| | seed 123 | seed 1 | seed 2 |
|---|---|---|---|
| all studies pooled | 0.906 | 0.904 | 0.908 |
| **split** | **0.905** | **0.904** | **0.907** |
| … the furthest that a site is below its pooled score | 0.012 | 0.008 | 0.008 |

| the smallest site, with 20,000 studies | seed 123 | seed 1 | seed 2 |
|---|---|---|---|
| **in the alliance** | **0.911** | **0.900** | **0.915** |
| the same, always 5,000 steps late, as on a thin link | 0.912 | | |
| alone, for the job's one epoch | 0.828 | 0.787 | 0.844 |
| alone, for ten epochs | 0.864 | 0.824 | 0.865 |

All three aims are met. The smallest site gains 0.07 or more at equal epochs, but only 0.05 to 0.08 over
ten epochs of its own, and [less if those are tuned](update-rule.md#the-baselines). Synthetic
findings vary less than real ones, and 20,000 studies go a long way.

```sh
splitledger baseline examples/alliance.toml --pooled     # half an hour, on four cores
splitledger baseline examples/alliance.toml --alone hospital-0
python -m benchmarks.staleness examples/alliance.toml    # as long; --late-ticks 5000 for the late site
```

For the other figures, change the job's `seed`, or set `epochs = 10`. These commands give the same figures
every time.

## Many small sites

From 1230b6f.

These are simulated, on seed 123, with the jobs in `examples/growth/`.

| | median staleness | pooled | secret starts | common start | the rule of 0.1 |
|---|---|---|---|---|---|
| 100 sites, 0.8 million studies, 16 servers | 69 | 0.897 | **0.882** | **0.891** | 0.865 |
| 400 sites, 3.2 million studies, 64 servers | 246 | 0.905 | **0.891** | **0.897** | 0.880 |
| the same, on seed 1 | 246 | | 0.889 | 0.897 | |
| 400 sites, 32 million studies, 64 servers | 247 | | 0.910 | 0.911 | |

For the first row give `benchmarks.staleness` the option `--pass-ticks 46`, and for the others
`--pass-ticks 165 --round-ticks 50`. The last row is from [a quicker copy](many-sites.md) of it.

On a real cluster, on one machine at 7ff87b7, the first job scored **0.879** with secret starts, at the same staleness.

## PneumoniaMNIST

From 1230b6f.

`examples/pneumonia.toml` deals PneumoniaMNIST to 8 hospitals, 160 to 1,156 images each, for 10 epochs.
These are test AUROCs from real clusters with default settings, which were chosen on the validation
split. The data set's authors report 0.944 for ResNet-18.

| | seed 1 | seed 2 | seed 3 |
|---|---|---|---|
| **split**, mean of the sites | **0.941** | **0.933** | **0.938** |
| pooled | 0.949 | 0.945 | 0.952 |
| alone, mean of the sites | 0.923 | 0.926 | 0.924 |
| the smallest site, split / alone | 0.938 / 0.898 | 0.935 / 0.926 | 0.925 / 0.892 |
| *skewed labels:* **split** | **0.928** | **0.933** | **0.933** |
| *skewed labels:* pooled | 0.950 | 0.961 | 0.944 |
| *skewed labels:* alone | 0.924 | 0.916 | 0.910 |

With the plain deal every seed passes our bar of 0.93, but none passes the published figure, and release 0.1
averaged 0.005 more. In the skewed deal, three sites see 80 to 95% healthy children and the other five 86 to
95% pneumonia. That costs up to 0.013. In four of the six runs some site did better alone.

`python -m benchmarks.pneumonia FILE --seed 1 [--skewed]` makes a column, here once each on a busy machine.
Differences below 0.01 mean little: there are only 624 test images, and hospitals draw new secrets for
each run, so [the same seed varies by as much](update-rule.md#measured-again-for-01).

## Small sites that finish early

With `python -m benchmarks.staleness examples/alliance.toml --pacing 0`, on seed 123, every site runs at the same speed. The smallest site was
done a quarter of the way through the job, and the worst site ended 0.10 below its pooled AUROC.

## Rounded activations

From 2c0958b.

| the stand-in network, three runs each | `float32` | `bfloat16` | `int8` |
|---|---|---|---|
| MiB a step, each way | 16 | 8 | 4.01 |
| steps/s at 20 Mbit/s | 0.14 | 0.28 | 0.55 |
| AUROC on a tenth of the main job, simulated | 0.766 | 0.769 | 0.765 |
| AUROC on PneumoniaMNIST, simulated | 0.936 | 0.936 | 0.937 |

No cost in accuracy shows at that size; the full job has not been tried. The speeds are from
`splitledger run examples/thin-link.toml --dir DIR`, with its `cut` changed. The scores are the means of
seeds 1, 2 and 3 of `python -m benchmarks.compression JOB --cut int8 --seed 1`, with
`examples/pneumonia.toml` or `examples/alliance.toml --share 0.1`.
[The journal](compression.md) has each.

## Label protection for other tasks

From c0861f1. With 195 studies and ε = 3, one run of `series` had a balanced accuracy of
0.92 where it is 0.98 without protection. One run of `clips` had an error of 14 percentage points where it is 2 without
protection, and where guessing gives 16.

## A hospital that took no part

From ac7b618. This is the held-out AUROC of one new synthetic site, in one run each:

| training studies at the new site | alone, for 5 epochs | fitted to a trunk of 96,000 studies |
|---|---|---|
| 640 | 0.58 | 0.78 |
| 2,560 | 0.68 | 0.80 |

The four hospitals that trained that trunk scored 0.82.

## bfloat16 without its instructions

From 8f8b7c9. With kernels held to AVX2, a transformer's pass took 22.6 s in bfloat16, against 2.1 s in float32.

## What each fault cost

From 62a3428.

*Gap* is the longest that any healthy hospital went between saved steps around the fault.

- **Peak** is from `pytest -s -m drill tests/faults/test_fault_costs.py`: 40 equal hospitals and 16 servers
  saturating 30 cores, each fault lasting 6 s. Figures are the worst of three runs of 6454b8b. Without a fault
  the gap is 1.4 s. The servers struck were those that had been closing the rounds. The ledger had three members then, and has four now.
- **Apart** is from 16 virtual machines: see [the audit of release 0.1](audits.md#release-01).

| fault | what happens | cost | shown by |
|---|---|---|---|
| a hospital is killed | It joins as a new incarnation, which refuses its open steps. | gap 1.2 s at peak | `test_a_party_dies_at_every_point` |
| a hospital is paused or cut off | Its memory is reclaimed if others need it, and otherwise when its leases end. | gap 1.2 s, 1.1 s at peak | `test_others_train_on_wherever_a_hospital_stops` |
| a hospital's disk is empty, old or damaged | It computes its missing steps again through the trunk, while the others train on. | for it alone, [the time to compute them](checking-apart.md), `in_flight` at once | `test_empty_old_and_damaged_disks` |
| … and its scans have changed | It stops, and names the step. | | `test_a_rebuild_from_changed_studies_names_the_step` |
| a hospital never returns | It is retired, and the job and its snapshots finish without it. | its untrained studies | `test_nodes_that_never_return` |
| two copies of a hospital | The later fences the earlier, which stops. | its open steps | the audit's `twins` |
| a trunk server is killed | Its steps are refused through another, and the next in the ring closes the rounds. | gap 1.1 s at peak; 0.8 s apart | `test_a_server_dies_before_the_hospital_hears` |
| a trunk server is paused or cut off | The same, after 2 s of silence. | gap 2.1 s, 2.7 s at peak; 2.3 s, 3.1 s apart | `test_what_faults_cost` |
| a trunk server's disk is empty, old or damaged | It copies the log, serves again, and fetches its replicas meanwhile. | serving 2.8 to 4.2 s after its start, apart | `test_empty_old_and_damaged_disks` |
| a trunk server never returns | Its replicas are made again elsewhere after 60 s, or when it is retired. | as for a kill | `test_nodes_that_never_return` |
| the ledger's leader is killed | The others elect one. It rejoins as a learner. | gap 1.9 s at peak; 1.3 s apart | `test_what_faults_cost` |
| the leader is paused or cut off | The same. | gap 2.7 s, 2.5 s at peak; 2.1 s, 2.6 s apart | `test_what_faults_cost` |
| a member's disk is empty, old or damaged | Nothing special: no member votes on a disk that it found. | as for a kill | `test_each_member_in_turn_loses_its_disk_and_joins_again` |
| two members are down | Nothing is decided until one is back. | the outage, and about 5 s | `test_three_members_carry_on_when_the_fourth_is_gone_for_good` |
| everything dies, or loses power | The members bootstrap the ledger anew from their disks. | saving 6.7 s after the processes start, at peak; apart, a gap of 5.3 to 7.5 s, of which 2 s were without power | `test_what_faults_cost` |
| a one-way cut | An end that hears nothing stops its keepalives, so both ends notice. | not timed alone | `test_slow_and_cut_links` |
| a disk is full, failing or slow | Replicas go to other servers; the node waits for its disk, and says so. | not timed alone | `test_faulty_machines` |
| a node has no descriptors or memory, or a read fails | It deletes nothing, and tries again. | not timed alone | `test_nodes_that_can_open_no_file_lose_none` |
| a clock jumps | Nothing: leases use the monotonic clock. | none | `test_steps_are_saved_while_clocks_are_a_day_out` |
| a server's processors hang | Its steps run out their leases, and it is then avoided. | one lease | the simulation |
| a non-finite loss or gradient | The step is refused. The third time for one batch, its hospital stops, and says whether the batch's studies are the cause. | one step | `tests/faults/test_bad_studies.py` |
| a round that would make the trunk not finite | The trunk skips the round. The server logs that, and `verify` notes it. | that round's update of the trunk | `tests/learning/test_finite.py` |
| the trunk's code raises an exception | In a pass, the step is refused as `model-failed` and tried again; a hospital that gets nothing else says so. In a round, the server says so and tries again. No server stops. | one step, or the wait | `tests/faults/test_failing_trunk.py` |
| more disks are lost than the model allows | The run stops with an error, or waits and says what for. If only the ledger's disks were lost, `splitledger recover` makes a new ledger from the trunk servers' logs. | the wait, or the run | `test_the_loss_of_every_disk_is_noticed`, the audit's `no-disks` |
