# Shared sums

A server adds up its voted steps, and stores one sum in three zones in place of their gradients. The log saves that
*group* whole, or voids it. The rule is in [`spec/entries.md`](../spec/entries.md#groups), and its model in
[`spec/groups.pml`](../spec/groups.pml).

**Status.** Only the model is released. The rest is on the branch `sums`, in three changes that can be taken in turn:
groups, a bound on what waits behind a round, and a check of each round in another zone. The last section says what must
be done first.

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

A lone gradient is stored before the vote, behind the download and the hospital's backward pass. A group's sum can only
be stored after the votes. So waiting costs a step one round of replicas, and must buy something.

| A step goes alone if | Why |
|---|---|
| its gradient has at most 6 MiB | The stand-in's job is bound by a step's latency. Its path is unchanged. |
| no other gradient is waiting or being stored, and none has come lately at a busy server | It would meet no other. |
| an earlier step of its hospital runs at another server | Steps that take turns between servers would each wait for a whole group. Groups thus need hospitals that keep to one server. |
| there is no free buffer | Nothing waits for memory, so a stalled hospital's buffers hold nobody up. |
| half of the rest of its lease has passed | Its hospital is slow to vote, or an earlier step is stuck. |
| a step of its hospital was refused within a group in the last 30 s | One hospital could otherwise void every group. |

A pure group commit, which takes what has gathered while the last sum was stored, makes groups of one or two on a quick
disk, and saves little. So a busy server lets a group grow, for up to 12 steps and 1 s for each 64 MiB. Each waiting step
makes the others staler, so all servers together wait for no more than a third of `staleness_steps`. By default that is
12 steps on three servers, and only 3 on sixteen. Three is enough there for 85 steps a second, but not for a quarter of
the bytes.

The buffers are cut out of the server's budget once, and only from what its credits could not use for passes. Two groups
and a sum are 25 gradients, which is 2.4 GB for ResNet-50. A budget that splitledger chooses has that much more, if it is
at most half of the machine's spare memory.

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

## What groups gain

`python -m benchmarks.networks resnet50 --side 32 --batch 4 --measure cluster --seconds 20 --set disks.history_mib=5390`,
on 32 cores of an AMD EPYC (family 25, AVX2) with one disk for all nodes. The same commit ran with `SMALL_BYTES` raised
and as it is, in turn. There was time for two runs of each, not three, and for none of 0.4.0.

| | without groups | with groups |
|---|---|---|
| steps a second | 2.7, 1.1 | 13.0, 11.5 |
| steps to a stored sum | 1 | 4.0, 2.8 |
| MB on the loopback for a saved step | 340, 318 | 64, 76 |
| MB that servers write for a saved step | 519, 511 | 83, 104 |
| steps refused in the whole run | 216, 130 | 0, 16 |
| longest gap | 29 s, 9.4 s | 2.2 s, 2.9 s |
| seconds for a round | 11.5, 12.9 | 2.3, 2.6 |
| median staleness | 59, 27 | 58, 65 |

Without groups this machine's disk seems to be swamped: most steps are refused as `not-ready`, and their bytes are in the
figures. By the table at the top, a run without refusals would move 209 MB and write 296 MB a step. Against those, groups
cost 30% to 37% of the bytes and 28% to 35% of the writes. So a quarter is met against what was measured, and not against
a run that goes well. Groups had 3 or 4 steps, not 12, presumably as eight hospitals have only 32 steps in flight.
`run` chooses `in_flight` without knowing that steps now wait. Nineteen cores stay idle, and a round of about 30 steps
takes 2.3 s, so rounds bind next.

## What waits behind a stalled round

A server stopped granting steps once `staleness_steps` of them were in no version, which is 144 gradients on each disk,
or 46 GiB of ViT-B/16. It now also stops once the stored gradients and sums fill 4 GiB, or are enough for the largest
round and the smallest if that is more: 71 by default. `disk_needs.py` counts the same. `run` states the size of a history
that nothing bounds, and the key that would. `submit` does not yet, as it has not built the network in its own process.
The ViT's default job still does not fit three servers on 70 GiB: 71 gradients are 22 GiB at each. For that, the bound
must count on groups, or rounds must store their sums before they are full. The effect on speed has not been measured.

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

- Run the whole suite. Of the planted bugs, all were caught with groups alone, and none has been tried with the two later
  changes. The full seeds, the slow-node tests and most tests on real processes have not been run.
- Raise the versions, if 0.5.0 has been released without groups: they are allowed from rules 4 on, in
  `State._prepare_group` and `usual_members`, and `Store` and `CheckRound` change the wire.
- Have someone else kill, pause and wipe servers in mid-group and mid-round, under load.
- Let `operations/sizing.py` raise `in_flight` for a job with groups, and measure again, in turn with 0.4.0.
- `operations/estimates.py` has not been checked against the memory that groups and checkers take.
- `tests/independent/` and `tests/promises/` do not know the two entries. Their jobs have the stand-in, which makes no
  groups. Whoever extends them should work from `spec/entries.md` alone.
- No accuracy has been measured with groups.
- Groups for the stand-in have not been timed. They could save its replicas' processor time on a busy machine.
  `SMALL_BYTES` in `protocol/groups.py` is all that keeps them off.
- A gradient is copied once, out of its pass's memory. A worker on a GPU would keep it there, and add there. The vote
  signs the gradient's digest, which such a worker must compute on the device.
