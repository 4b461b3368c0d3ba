# Slow disks at two members stopped the ledger

**Who found it.** An independent test of the known bugs, on release 0.3.0.

**What happened.** With syncs of 1 s at two members, 16 to 39 steps were saved in 200 s, with gaps of up to 155 s.

**The cause.** A member ended each probe after 1.3 s, so it took slow commits for none. And etcd answers nothing while it syncs, so no
leader outlasted an election timeout of 0.7 s.

**The fix.** A probe now stays open, and a cluster whose commit index rises is kept. That alone cured syncs of 0.8 s at all four members,
but left a gap of 125 s with two slow ones, as no new cluster elected a leader.

So the members also time their disks while they wait, and a new cluster gets timeouts for the third quickest disk. The longest gap was then
41 s, once, of which 30 s went on starting etcd on such a disk. A minute after commits are quick again, the members rejoin one by one with
the usual timeouts.

**The second fix.** Five later runs on a busy machine had gaps of 10, 41, 48, 52 and 92 s. We did not keep the members' logs of the last. In another, a slow member gave its
new etcd up after 35 s, although the two quick ones already committed with its vote. So the ledger had to begin again. Where no other member was waiting, such a member had more patience, and voted after 57 to 65 s.
A start was allowed only 30 syncs, and is now allowed 90. Nor does that time run while a member waits and the others' commit index rises, as
they then commit with the new etcd's vote. In the next run, the longest gap was 36 s, and the slow member voted after 66 s.

**Cost.** If a member dies for good during such a start, the others begin again after 90 syncs instead of 30.

**What is left.** The one gap in which etcd starts on the slow disk. The other slow member needs several tries to join, each with more patience, but no step waits for it.

**The test.** `tests/ledger/test_slow_disks.py`.
