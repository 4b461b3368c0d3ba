# A last attempt to lose a step

**The problem.** Earlier reviews of [the ledger of four members](finality.md) had attacked its arithmetic. Nobody had read its last
change (009bc8a), or had looked at how `recover`, pruning, mirrors and changes of servers meet old disks and long outages.

**What was done.** An independent reviewer read that code at bd379ef with one aim: within the fault model, to lose a saved step, to get
a wrong weight, or to make the run wait for ever. The reviewer reproduced each finding on real processes, on one busy machine, and
then mended it. Each mend has a test that failed before it.

## What broke

| finding | cause | what changed | test |
|---|---|---|---|
| One member came back with its disk from an earlier run. The next bootstrap replaced this run's log with that run's. | A member's files named their generation, but not their run. The other run's epoch was higher. | The files name both, so the rules of a bootstrap never see another run. | `tests/ledger/test_disk.py` |
| `recover` lost all 307 saved steps of a run that had lost one disk. | It took its list of servers from the longest log that answered. That log was empty, so it did not name the two added servers, which were slow to return. | Every server that has an address must answer, unless a log shows that it has left. `status` now shows such servers too. | `tests/ledger/test_recover.py` |
| A hospital that had a mirror could never train again. | The mirror hung in one read. The hospital meanwhile rebuilt its weights, and the operator pruned. The mirror's old checkpoint then overwrote the new one. | The mirror's checkpoint is compared with where the hospital stands when it is written, and not with what the disk held before the read. | `tests/contracts/test_mirror.py` |
| With one of three trunk machines away, no step was saved in the 240 s after a blackout. | Nothing was trimmed, so the ledger had grown to 56 MB. No bootstrap could carry that in time over links of at most 100 Mbit/s. Even `retire` needs the ledger. | The ledger keeps at most 2,000 entries for a third machine. The same schedule then saved steps again after 35 s. | `tests/simulation/test_recoveries.py` |
| With one of two machines away, each hospital added 8 entries a second to a ledger that cannot then be trimmed. | The two servers of the other machine granted steps, and refused each as `not-durable`. Forty hospitals would reach the size above within an hour. | Such servers start no step until they hear of a second machine. | `tests/simulation/test_lost_servers.py` |
| The same happened while the disk of one of two machines took no write. | That server was live, so it counted as a second machine, but it stored none of the log. A server that is cut off from the ledger does the same. | A server no longer counts once the ledger holds 10,000 entries that it cannot trim. The nodes then name that server. | `tests/simulation/test_lost_servers.py` |
| A server that was behind never caught up on a slow link. | It had a fixed 5 s to read all the entries that a bootstrap had carried. | The time doubles with each try. | `tests/ledger/test_client.py`, which slows that read |
| After 199 snapshots of 400 hospitals, every command said that no server answers. | A status names every party of every snapshot, and had outgrown the 1 MiB of a message. | Operators and servers accept answers of 128 MiB. | `tests/contracts/test_network.py` |

One more was only read, and shown on a single simulated server. A coordinator that was making the trunk's part of a snapshot waited for ever for
pruned sums, if an earlier coordinator's part landed meanwhile. It now stops work on a part as soon as the log has one.

The table's first three findings have one shape: a decision trusted a record without asking whose it was, or how old.

## Bounding the ledger

The options were reasoned through, and only the chosen one was built.

| option | verdict |
|---|---|
| Let every deadline of a bootstrap grow with the log | There are several such deadlines, and etcd takes no request above 1 GiB. The ledger would still stop in the end. |
| Always trim what two machines have | It is the simplest, and enough for the fault model. But a server that restarts would more often have to copy from the others, and the third copy would be given up when nothing is wrong. |
| **Trim what two machines have, once the third is 2,000 entries behind** | Chosen. The sums of those rounds are on two machines too, so the third copy of the log could not have saved them. |

That rule needs two machines that store the log. Without them nothing may be trimmed, so the only bound is to stop writing. Our first mend did that
only for a machine that is silent, and missed one whose disk is full. Training now also stops where it could have gone on for some hours, when one of two
machines takes replicas but cannot reach the ledger. We prefer that wait, which names the server, to a ledger that never comes back from its next restart.
The servers' empty entries still add about 100,000 entries a day, but of only a few bytes each.

The simulator's oracle asked for three machines at every trim. It now accepts two for an entry that 2,000 others follow.

## What held

- **Two processes as one trunk server,** both of them the coordinator, as when a replaced machine wakes. Training kept its speed, and a snapshot,
  a drain of that server and `verify` all succeeded.
- **009bc8a** changes only how long a member stands back, and no decision rests on that time.
- Reading found nothing in the rules of a bootstrap, the changes of seats, `Waive` and `Prune`, repair, a drain's handover or `stop`.

## What was left

- **Damage to the last two writes of a member's log** goes unnoticed. That disk then counts as the one that may be lost, and the member's next start
  repairs it. No reader can tell such damage from a write that a power cut tore, or zeros at the end from an old disk, which the fault model allows anyway.
  With a second disk emptied, one member lagging and one away, which is beyond the model, a bootstrap did drop the damaged entry without a word.
- A hospital that waits for its mirror asks for no news, so it is retired after `retire_after_s` like any absent one. This was only read.
- A hospital salvages records from the folder `damaged-TIME` with the latest time. After a second damage and a clock that jumped back, that is
  the older folder, which costs a longer rebuild. This was only read, and [has since been fixed](bugs/damaged-records-not-taken-back.md).
- Nothing limits the operator's snapshots. A hospital takes part in 10,000 at most, and can list about 6,500 for `export`. This was only read.
