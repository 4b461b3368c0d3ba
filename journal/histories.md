# A log is known by its content

Release 0.3.0 could store a log whose entries were all empty, and took any log of the right length for a copy. We had to find
such logs among stored ones, and to decide which of two differing logs is the true one.

**We chose** to compare the two logs entry by entry. A server gives its log up only if every entry of it is empty or is in
the other log at the same position. So no content is ever given up, and the verdict needs no third party.

| Option | Why it lost |
|---|---|
| A chain hash in the queue's `Kept` | Stored queues have none, and the server that signs it may be the false one. |
| The majority | Repairs had copied the false log to two of three servers. |
| The longer log, or the one with more steps | After a restore, the log of the lost time is longer and has more. |
| The log that has an empty entry at the first difference is false | A server's first entry after any start is empty, so a true fork usually begins in the same way. |

These options were only reasoned through.

A review of the first version found that a lying server could fill an empty entry of a true log, and so have that log replaced.
A log is therefore replaced only if release 0.3.0 or an earlier one began the job, and never if it has finished after the
first difference. The replaced log stays on the disk.

## Generations of a lost time

A signature shows that a generation was once begun, but not that it is the present one. We needed a proof that a lost time cannot give.

| Option | Outcome |
|---|---|
| The sender withholds a generation while other servers object | Built, and broken three times. A sender that hears nobody cannot tell a restore from an outage. |
| The chain hash at each cut, alone | A restored log may be shorter than the cut, and the members have no log to check. It remains as a second guard. |
| Every server that took part must show the generation | It fails if `recover` went without all the servers that were later restored. |
| `recover` signs the generation with a nonce of each running process | Chosen. A restored node is a new process, so no clock and no count of servers is needed. |

A node that misses that summons follows once it sees the ledger commit in the new generation. At least two members were then summoned.

## Counting and reading

The servers' own counts go by each file's stamp. That shows all that another program can do to a file, but not a bit that decays on the medium.
So a count for an operator [causes a reading](bugs/whole-rested-on-an-old-reading.md). We did not shorten the hourly scrub instead. That would keep every
disk busy all the time, and would still leave a gap just before the one moment that matters.
