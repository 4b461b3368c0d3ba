# The pause of a renewal

**The problem.** The members [renew their cluster](etcds-database.md) after 100,000 of Raft's entries. We believed that this takes 2.5 to 3 s.
The whole main job on 60 machines reached that length after 9 minutes, with no fault, and every hospital stood still for 7.3 to 9.1 s. The target
is 4 s, and the promise is 5 s. The members' logs show where the time went:

| stage | time |
|---|---|
| each member decodes its whole write-ahead log, in Python | 3.9, 4.5, 4.7 and 5.9 s |
| from the third disk that is read to the bootstrap's last invitation | 0.8 s |
| the new etcds start, elect a leader and take the carried log | 1.3 to 1.6 s |
| a server replaces the sound coordinator | 0.3 s after the members vote |

Every other bootstrap waits for the same reading, as after the restart of two members.

## Reading the disk

Since 33fc8e4d, a running member's check of its log, every 30 s, has decoded only what is new. It threw the result away.

| option | verdict |
|---|---|
| Renew at fewer entries | Each pause is shorter, but there are more, and each has 2 s that do not shrink. Not built. |
| Keep the check's result in memory | It serves a renewal. But after two members restart, the bootstrap needs one of their disks, and that process has kept nothing. Not built. |
| Decode in C | It would need no checkpoint, but puts a second parser of damaged bytes under the ledger's safety. Not built. |
| **Keep the check's result in a file in that etcd's folder** | Built. It serves a restarted member too, and a member holds nothing in memory between checks. |
| Check once more just before the log is long enough | It would gain at most 0.12 s, by the table below. Not built. |

The *checkpoint* has the place that the check reached, a BLAKE3 digest of all bytes before that place, and what the entries lead to, without
those that are compacted. It has a checksum, and its name has the release. A reading still reads and hashes every byte of the log, so nothing rests
on the checkpoint but time. The result is that of a full reading, for these reasons:

- Decoding is a function of the bytes, and carries only the checksum and the count of entries past a place. If one earlier byte differs, as in a
  damaged log or another folder's, the digest differs, and the whole log is decoded.
- If a later record overwrites an entry that the checkpoint has applied, the whole log is decoded too. Only an entry that was not yet committed at
  the check can be overwritten, and the next check makes a new checkpoint.
- A torn end or a hole lies behind the place, where both readings run the same code.

The digest of 33fc8e4d covered the segments as one string. That is too little here, because the same bytes decode otherwise when a segment's end moves.
A place now names its segment, and the digest covers each segment's length.

`python -m benchmarks.renewal` gives the processor time of one reading, as the median and range of three turns. It ran on one core of an AMD EPYC
(Zen 5, AVX-512), while other work kept the load average near 40. The logs are synthetic, with entries of 600 bytes, and lie in the page cache.

| checkpoint | 10,000 entries | 100,000 entries |
|---|---|---|
| none | 0.33 s (0.27 to 0.50) | 2.86 s (2.30 to 3.09) |
| 5,700 entries old, which is 30 s of the main job | 0.19 s (0.18 to 0.22) | 0.29 s (0.27 to 0.40) |
| 1,000 entries old | 0.08 s (0.07 to 0.09) | 0.17 s (0.15 to 0.18) |
| new | 0.06 s (0.05 to 0.07) | 0.14 s (0.14 to 0.16) |

An earlier run of the benchmark had 0.33 s (0.27 to 0.49) in the second row, at 100,000 entries. The former reader took 3.3, 3.6 and 3.7 s for such a log,
in turns in which the new one took 0.27, 0.36 and 0.27 s. What still grows with the log is the reading and hashing of its files, by 0.1 s up to the limit.

**What it costs.** A member writes and syncs one more file every 30 s. It has 0.7 to 0.9 MB in the benchmark, and is as large as the untrimmed log. A reading is
as slow as before if there is no usable checkpoint: in the first 30 s after a member has joined a long log, after an upgrade, after damage, and after such an overwrite.

**A gap in our test.** We planted seven bugs, and the property test at first missed one: a digest without the segments' lengths. It now also
moves a segment's end, and finds all seven.

## Keeping the coordinator

A coordinator whose commit is 1.25 s late asks to be replaced. A candidate [first tries a commit of its own](bugs/a-slow-ledger-deposed-every-coordinator.md), and stood at once if that
was quick. But the first commit after a stall is quick too, and the coordinator's next heartbeat has not yet come. A shorter pause would not have helped, as the simulator showed with three seeds for each length:

| the ledger is away for | runs with an election, before | after |
|---|---|---|
| 1.4 to 2.3 s | 10 of 15 | 0 |
| 1.2 s, and 2.6 to 6.5 s | 0 of 21 | 0 |
| 7 and 7.5 s | 4 of 6 | 0 |

A candidate now waits until 0.75 s after the end of a stall that it has seen itself. To wait after every commit would be simpler, but would delay each replacement
that is needed. A coordinator that is cut off from a working ledger is replaced as before: the gaps of four seeds stayed at 1.69 to 2.54 s. In the simulator the
needless election had added up to about 0.4 s to the gap, and mostly nothing, so this gains little time.

The wait does delay one needed replacement, by 0.75 s at most: that of a coordinator which still sends heartbeats, and is cut off from the ledger just as that stands still. In six simulated runs the gap grew by 0 to 0.6 s,
to 4.5 s at most after a stall of 3 s. A coordinator that is silent is replaced exactly as before.

## The new cluster's election

We left it alone. Of its 1.3 to 1.6 s, 0.3 s are the distance between three etcds' starts, without which they wait a second for each other. The rest is etcd's start, its
election and the first writes, which we have not timed apart. etcd takes its election timeout only as it starts, so a shorter one would hold for the cluster's whole life.

## The hospitals' gap

We had thought that hospitals wait up to 2 s after the ledger is back, and looked for a back-off that oversleeps. There is none. **Those 2 s lie before the stall.** A small site is held back for up to
`LONGEST_SPACING_S` between its steps, so its last save may be that old when the ledger stops.

We ran small jobs on real processes, with the limit lowered to 500 entries, on two cores of a busy AMD EPYC. Each row has three renewals. In the second job, each reading of a disk was made 1.3 s longer, so that the servers
lose touch with the ledger, as they do after 2.5 s.

| job | from the second member's stop until the first votes again | from then until a hospital's next save | the hospitals' gaps |
|---|---|---|---|
| three equal hospitals, three servers | 1.4 to 1.7 s | 0.1 to 0.25 s | 1.6 to 2.0 s |
| 24,000, 6,000 and 400 studies, four servers | 2.9 to 3.2 s | 0.15 to 0.4 s, and once 0.8 s after a refusal | 3.3 to 4.2 s, but 3.5, 4.6 and 5.2 s at the smallest |

In the first job, about 0.5 s passed until the invitations, and 0.9 to 1.0 s from then on. In the simulator, the gap exceeded stalls of 1.6 to 4.5 s by 0.3 to 0.5 s, and once by 0.8 s. No renewal caused an election.

| option | verdict |
|---|---|
| Members look more often near the limit, and ask each other sooner | It would gain about 0.1 s each, by the logs. Not built. |
| Let every site take a step just before a renewal | It would gain up to 2 s, and is the way to the target. The servers would need notice of a renewal, which only the members foresee. Not built. |

[The spacing](bugs/a-small-sites-spacing-adds-to-a-renewal.md) is an open bug, whose file has the figures of the whole main job.

**[Another open bug](bugs/two-invitations-strand-a-member.md).** In one of the six renewals, two members invited at once. One guest accepted the invitation that failed, and waited for 16 s in a cluster that never began, because such an etcd does not say which cluster it is in.
The other three committed meanwhile, but could not have spared a member.

## What has and has not been run

These have been run:

- `tests/ledger/test_checkpoints.py` compares readings with and without a checkpoint, in 1,500 seeded states of logs. They have overwrites, compactions, stray writes, flipped bits,
  zeros, torn ends, and lost or moved segments. Each state is read with four checkpoints, which may be old, damaged or of another folder.
- Once, we compared the new reader with the former one on 7,500 such states. One differed, where a record's header lay across two segments and the new
  reader missed a hole. We mended that, and none differs now.
- Once, four real members with etcd 3.4.23 made checkpoints, and each folder read the same with and without its own. They then renewed their cluster at 1,500 entries, and the log was whole.

A second reader went through damage, an old or copied disk, a full disk, a crash while the checkpoint is written, an upgrade and `recover`, and found no way in which a checkpoint changes a reading.

These have not been run:

- The mutants of `copies.py`, and etcd 3.5.
- A stall of over 15 s, in which all three of a candidate's commits fail. By the code, the coordinator may then still be replaced.
