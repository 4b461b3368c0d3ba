# Shared sums

A server adds up its voted steps, and stores one sum in three zones in place of their gradients. The log saves that
*group* whole, or voids it. The rule is in [`spec/entries.md`](../spec/entries.md#groups), and its model in
[`spec/groups.pml`](../spec/groups.pml).

## The problem

Every step sent its trunk gradient to two other servers, and synced it at three. That is 1.1 MB for the stand-in, 94 MB
for ResNet-50 and 340 MB for ViT-B/16. With 10 Gbit/s and 1 GB/s of disk at each server, storage alone allows 11 steps a
second of ResNet-50 on three servers, and 56 on sixteen. The largest hospital's link would allow 85.

With W for the gradient's size, three servers, rounds of 24 steps and groups of g steps, a step costs about:

| | between servers | written |
|---|---|---|
| its share of a stored sum | 2 W ÷ g | 3 W ÷ g |
| its share of a round | 0.22 W | 0.15 W |
| g for a quarter of the cost at g = 1 | 6 | 5 |

## The rule, and what it replaced in the first sketch

A sketch of the rule had been simulated without signatures, snapshots, lost disks or slow replicas. Four things changed.

**One weight for the sum.** In the sketch the server multiplied each gradient by the factor that it expected, named the
count of saved steps from which it had worked those out, and the log voided the group if a factor differed. Then a lone
step's stored blob would not be its gradient, or would need a second rule, and the factors would be the server's choice.
Now the sum is plain, and the log gives it the least of its steps' factors. No step is heeded more than it would be
alone, and a group of one is exactly what `Save` and `Seal` always meant, with the same bits. The least factor alone
would let one enormous gradient keep eleven honest ones out of the trunk. So a group is void unless its least factor is
at least three quarters of its greatest. The price is that a step in a late group may weigh up to a quarter less than it
would alone. Within the bounds on staleness and norm, all factors are 1.

**A seal names a position.** The sketch numbered each server's groups, which a restarted server with an empty disk
cannot go on with. Now a group is prepared at the account of its first step, and its seal names the position at which
that happened. A `SaveGroup` that lands again after its group was void has another position, so no old seal counts for
it. The model's `BUG_SEAL_NAMES_NO_POSITION` shows a step saved after its lease without that.

**A sum is named after its first step.** The group can be saved only while that step is undecided. So the rules by which
`repair.py` deletes a gradient and `census.py` counts one that the log may yet name hold for sums as they stood.

**A group never waits.** Its steps are voted for, and are next in their hospitals' order. So its two entries go straight
to the ledger, and the coordinator's group commits know nothing of them.

A snapshot is marked between two entries, and a group is saved by one, so no mark falls within a group. A `Round` that
would end within one does not count. A group has at most `round_steps` steps, so a round of the usual size can always end
between two groups. Each step keeps its own digest, norm and signed vote in the log. A hospital's rebuild is therefore
unchanged, a sample of passes can be computed again elsewhere, and replay checks each step and then each sum. A sum is
offered to the replicas with the serial numbers of all its hospitals' certificates. If it is declined, each step goes
alone, and only a revoked hospital's is refused.

## When a step waits

[Large trunks on a busy disk](slow-disks.md) has later changes to these rules, and later figures.

A lone gradient is stored before the vote, behind the download and the hospital's backward pass. A group's sum can only
be stored after the votes. So waiting costs a step one round of replicas, and must buy something.

| A step goes alone if | Why |
|---|---|
| its gradient has at most 6 MiB | The stand-in's job is bound by a step's latency. Its path is unchanged. |
| no other gradient is waiting or being stored, and none has come lately at a busy server | It would meet no other. |
| an earlier step of its hospital runs at another server | Steps that take turns between servers would each wait for a whole group. Groups thus need hospitals that keep to one server. |
| there is no free buffer | Nothing waits for memory, so a stalled hospital's buffers hold nobody up. |
| it is not ready for a group by the middle of its lease | Its hospital is slow to vote, or an earlier step is stuck. |
| a step of its hospital was refused within a group in the last 30 s | One hospital could otherwise void every group. |

A pure group commit, which takes what has gathered while the last sum was stored, makes groups of one or two on a quick
disk, and saves little. So a busy server lets a group grow, for up to 12 steps and 1 s for each 64 MiB. Each waiting step
makes the others staler, so all servers together wait for no more than a third of `staleness_steps`. By default that is
12 steps on three servers, and only 3 on sixteen. Three is enough there for 85 steps a second, but not for a quarter of
the bytes.

The buffers are cut out of the server's budget once, from what its credits could not use for passes, or else one pass's
memory in sixteen. Two groups and a sum are 25 gradients, which is 2.4 GB for ResNet-50. A budget that splitledger chooses
has that much more, if it is at most half of the machine's spare memory.

A step that waits keeps its place in flight. So `operations/sizing.py` adds those steps to `in_flight`, but only one for
every 150 steps of the job: [in a job of 4,800 steps](busy-cores.md#what-staleness-costs), 32 steps at once cost no
accuracy, and 48 cost 0.01.

## What a second reading found

The rule in `State` held. The faults were all in how a server uses it, and cost only time. The simulator showed only the last.

| Fault | Mend |
|---|---|
| A step that had waited half of its lease went alone, even if it waited only for the disks. So a slow disk got up to twelve times the writes. ViT-B/16's groups grew for 5 s, where a lease of 10 s left them less. | A step that is ready waits for its group. While a group is under way, no more steps run than have buffers. |
| If one lease ended while a sum was being stored, all the group's steps went alone. One hospital with a short lease could do that to every group. | Only that step leaves. A step whose lease is too short for a sum to be stored joins no group. |
| With long passes, a site had a home on every server, so its steps took turns and went alone. That is every real network at 224 pixels. | A site keeps to one server where groups would have four steps or more. Below that, an even load is worth more. |
| A server that lacked memory for all its credits had no buffers. Large servers usually do. | It gives up one pass in sixteen. |
| A server that heard the ledger, but could not write to it, kept its groups' steps for as long as that lasted. | After 0.4 s it also has the coordinator propose the entry. |

Our first mend let the steps of a void group wait for the next one too. A fault test then lost two steps, as its ledger
was as slow with the second group. So after a void group, steps that are past the middle of their leases still go alone.
The mends for homes and for memory have been tested only as pure rules, as they need servers of about 32 cores each.

## One path, and the stand-in

A lone step is a group of one in the state, the rounds, the replicas, repair and replay. It is stored by the same function.
But it keeps its own two entries. A `Save` may be prepared while earlier steps are undecided, and travels in the
coordinator's group commit. A `SaveGroup` must wait for its hospital's earlier steps. With only the group's entries, a
hospital of the stand-in would pay two commits in turn for each step in flight. Stored jobs need `Save` and `Seal` in any case.

The stand-in forms no groups, by this reckoning and not by a measurement. Its replicas take 8 of a step's 130 ms of
processor time. Sixteen servers may let three steps wait, which saves 5 ms, less a copy, an addition and two entries of the
group's own that every server reads. That is under 4% on a busy machine. But a sum cannot be stored before the votes, so
each step would wait for its replicas, and on separate machines a step's latency binds the job.

## What was checked

Spin finds no error in 5,958,824 states, and finds each of nine planted bugs.
It showed no flaw in the rule as it was first written down.

In the simulator, a seed that is 2,000,000,000 higher is of the same kind, and has groups. The oracle has its own reading
of the rule. The nemesis holds up a group's entries, lands them twice, and strikes a party meanwhile. Seven bugs that are
planted in the groups' code are each caught. An eighth, a seal by the group's longest lease, was caught once, at the 143rd
seed, and after later changes not within a quarter of an hour. So `tests/trunk/test_gathering_groups.py` has that case. The simulator's gradients all have the norm 1, so only
`tests/protocol/test_groups.py` has groups that are void for a norm.

The first 200 such seeds passed, and about 250 more runs after later changes, with zones, mirrors, repairs and closed
jobs. Two failures on the way were the simulator's own. Its oracle wanted a hospital to hold the gradient of a step that
was refused already. And its operator did not retire the last two hospitals when a server asked in other words, in a run
with no group. On real processes, 72 steps in groups of up to six outlast a killed server and a wiped hospital, and pass
`verify` and `replay`. The 16 stored runs give the same facts and the same plan of replay as before.

A second pass found all 79 planted bugs caught with the bound and the check of rounds in place. Of 210 new seeds with
groups, among them pruning, repairs, stragglers, zones and running statistics, one failed on a7532801. In seed 2020007016,
after the last step, a hospital settles, files its part and scores while servers and members fail. Each wait is too short
to be reported, and the watchdog counts only applied steps as progress, so it reports `silence`. [That is mended](bugs/a-hospital-scored-in-silence.md). One
more run on real processes had bfloat16 and BatchNorm, a snapshot, a paused, a wiped and a killed server, and a paused and
a wiped hospital. It passed `verify` and `replay`.

## What groups gain

`python -m benchmarks.networks resnet50 --side 32 --batch 4 --measure cluster --seconds 20 --set disks.history_mib=5400`, and
the same with `vit-b16`, on 32 quiet cores of an AMD EPYC (family 25, AVX2), with one virtual disk for all nodes.

The first build, with 4 steps in flight, made 13.0 and 11.5 steps a second of ResNet-50, in groups of 4.0 and 2.8. A step cost 64
and 76 MB on the loopback, and 83 and 104 MB of writes. The same commit without groups made 2.7 and 1.1, and refused 216 and
130 steps, with gaps of up to 29 s.

Then fe978d10 ran in turn with beadade7, with `--warm-rounds 1`. **That comparison is incomplete.** Our limits on each run's
time, of 80 to 150 s with its start, cut all but one run short, and a leftover folder spoilt another. A run that was cut
short has only the last line of progress that `run` printed. The check of 0.4.0 for room on the disk was switched off.

| | steps saved | refused | steps a second |
|---|---|---|---|
| ResNet-50, 0.4.0, cut short | 66, 105 | 74, 110 | 2.4, 3.2 |
| ResNet-50 with groups, the one whole run | 288 in the timed part | 69 | **12.1** |
| ResNet-50 without groups, at most two stored at once, cut short | 75 | 46 | 2.8 |
| the same without that limit, cut short | 23 | 16 | 1.6 |
| ViT-B/16, 0.4.0, cut short | 8, 8 | 236, 196 | too few to tell |
| ViT-B/16 with groups, cut short | 27, 29 | 189, 141 | 0.3, 0.4 |

In the whole run, with 11 steps in flight, a group had 7.8 steps. A step cost 51 MB on the loopback and 79 MB of writes. By the
table at the top, a run without groups or refusals would move 209 MB and write 296 MB. So that is 24% of the bytes and 27% of
the writes. The median staleness was 146, which is the job's bound, and the longest gap was 5.2 s. The largest server took 6.0 GiB,
where `run` estimates up to 20 GiB. The estimate counts the groups' buffers, but also more passes than such a server runs.

Four times 0.4.0's speed is thus likely for ResNet-50, and not shown. More steps in flight made larger groups and staler steps,
but no more steps a second. The servers wrote about 950 MB a second, and 18 cores were idle, so we believe that the disk binds.
**ViT-B/16 was not usable with cheap passes on this disk,** with groups or without. [A later comparison](slow-disks.md#in-turn-with-040) is complete, and has both mended.

### Why steps are refused as `not-ready`

0.4.0 refuses as many steps, so homes are not the cause. A server is *ready* only while it hears from the ledger, and while its
own log's writes take under `timing.silence_s`, which is 2 s. Otherwise it drops every step that it is storing. Here the log and all
four ledger members share one disk with gigabytes of gradients, sums and checkpoints. So we infer that their syncs wait behind those
writes. We have read this from the code, and have not timed the syncs. The limit on lone gradients that are stored at once did not
end it, and neither did groups: 63 of the whole run's 69 refusals were `not-ready`. It can happen wherever a large trunk's blobs
fill the disk that holds the log. The next thing to try is to pace the writes of all large blobs by how long the log's last sync took.

## Accuracy

`python -m benchmarks.finetuning pneumoniamnist.npz resnet --batch 4 --group-steps 4 --seeds 1 2 3 4 5`, and the same with
`dino` and with `--group-steps 1`. With the usual batch this job has only 160 steps, and so would have no groups. With
1,280 steps a server waits for four. The training is in one process, and has the groups' waits and their one weight, but not
their order of additions. The median staleness rises from 9 to 12. The table has the hospitals' mean AUROC on the test split.

| | seed 1 | 2 | 3 | 4 | 5 | mean |
|---|---|---|---|---|---|---|
| ResNet-18, lone steps | 0.970 | 0.953 | 0.955 | 0.971 | 0.968 | 0.963 |
| ResNet-18, groups | 0.965 | 0.962 | 0.958 | 0.967 | 0.968 | 0.964 |
| DINOv2, lone steps | 0.956 | 0.959 | 0.961 | 0.953 | 0.951 | 0.956 |
| DINOv2, groups | 0.956 | 0.958 | 0.964 | 0.951 | 0.945 | 0.955 |

The differences are smaller than those between seeds. This says nothing of a staleness of 146, as in the run above.

## What waits behind a stalled round

A server stopped granting steps once `staleness_steps` of them were in no version, which is 144 gradients on each disk,
or 46 GiB of ViT-B/16. A first bound left room for the largest round and the smallest, which is 71 gradients, and the open
steps could add 32. Now no step starts, and nothing more is stored, once the saved gradients and sums fill 4 GiB of each disk,
or number 1.25 rounds if that is more. We did not count on groups for this bound, as three small servers with long passes
form none. Nor do rounds close early, which would change the training. Gradients that are stored, and whose hospitals then
stall, come on top of the bound. The servers' reserve is for those.

That was not enough for ViT-B/16, as the least history took 49 gradients' room. The rounds of a trunk of over 192 MiB take
seconds, so its hospitals mirror within a few of them. Its least limit is now 32 rounds, of which the last 8 are never pruned.

| In multiples of ViT-B/16's 340 MB, at each of three servers | 0.4.0 | now |
|---|---|---|
| history at its least limit | 49 | 30 |
| gradients, and the last snapshot | 182 | 33 |
| all nodes and one reserve on one disk, as `run` counts them | 238 GiB | 67.5 GiB |

These are the sizes that `run` asks for. No whole ViT job has run on such a disk. Without `history_mib`, the history of
4,800 steps alone is 76 GiB at each server, and `run`, `provision` and `submit` say so, with the least value of that key.

## A round is checked in another zone

`trunk/aggregation/checks.py` has the rule. The coordinator sends each round's sum to a *checker*, which applies it to a
state of its own. The round is proposed only if the digests of the weights and of the whole state agree.

- At first the checker fetched the stored sum. That put the disks before the check, and the simulator made 16 rounds in
  its first second, where a test wants 20. Now the sum goes with the request, and both servers compute at once.
- The standby is the last choice of checker. A check uses up its state, which it would lack if the coordinator died in
  mid-round. With three servers and a large trunk, all three thus apply every round.
- With a wrong number in the weights or in the optimiser, at the coordinator or the checker, once or always, no wrong round
  enters the simulator's log, and rounds go on.
- The check does not cover the sums: a group's, a subtotal or a round's. A wrong sum is stored, and so gives a version that
  every server can make again. Only a replay of the whole folder finds it.
- Its cost has not been measured, for the stand-in or for a real network. Nor has the checker's memory for a sum and a
  state, or the delay when a new checker must begin from a checkpoint. No status names a server that keeps differing.

That was the first check. [Fast rounds](fast-rounds.md) has the one that replaced it, which covers subtotals and rounds' sums.

## What is left

- Measure accuracy at the staleness that the larger `in_flight` brings, and lower it again if that costs any.
- Have someone who wrote none of this kill, pause and wipe servers in mid-group and mid-round, under load.
- `tests/independent/` and `tests/promises/` do not know the two entries. Their jobs have the stand-in, which makes no
  groups. Whoever extends them should work from `spec/entries.md` alone.
- Groups have not run on separate machines, or at 224 pixels.
- A gradient is copied once, out of its pass's memory. A worker on a GPU would keep it there, and add there. The vote
  signs the gradient's digest, which such a worker must compute on the device.
