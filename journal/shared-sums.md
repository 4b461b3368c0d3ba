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
planted in the groups' code are each caught. The simulator's gradients all have the norm 1, so only
`tests/protocol/test_groups.py` has groups that are void for a norm.

## What is left

- `tests/independent/` and `tests/promises/` do not know the two entries. Their jobs have the stand-in, which makes no
  groups. Whoever extends them should work from `spec/entries.md` alone.
- No accuracy has been measured with groups.
- Groups for the stand-in have not been timed. They could save its replicas' processor time on a busy machine.
  `SMALL_BYTES` in `protocol/groups.py` is all that keeps them off.
- Summers, teams and running subtotals stay. Lone steps still need them, and so would sixteen servers with small groups,
  or the coordinator would fetch every sum.
- A gradient is copied once, out of its pass's memory. A worker on a GPU would keep it there, and add there. The vote
  signs the gradient's digest, which such a worker must compute on the device.
