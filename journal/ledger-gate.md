# No member votes on a disk that it found

**The problem.** etcd trusts its own disk. Stop member C, commit on A and B, kill both, empty or roll back
B's disk, and start B and C: plain etcd elects a leader and replaces the commit, with no error
(`test_plain_etcd_loses_an_acknowledged_commit`). Yet a member with a good disk must come back by itself,
also after a blackout or with another member gone for good, and it cannot know which kind of disk it has.

**The decision.** A *gate* in front of each etcd never lets it start on an old folder (a4f40d9). A
restarted member either joins the other two as a newcomer or, if they are not running, *founds* a new
cluster with one of them. For that the trunk servers *testify* how far they had read, which shows whose
copy of the log is whole.

**What we tried.** The gates that lost exist only as a model for the Spin checker, `spec/gate.pml`
(57ed833), where they are `BUG_NO_GATE`, `BUG_FORGOTTEN_ACKNOWLEDGEMENT` and `BUG_FORGOTTEN_VOTE`:

| a restarted member votes on its old disk… | Spin |
|---|---|
| always | fails; passes (141,790 states) if no disk is ever lost |
| once it holds all that every trunk server has read | fails after 13,533 states |
| the same, and the servers fence what was on its way to them | fails after 229,437 states |
| never: it joins afresh, or founds a new cluster | passes, 5,819,993 states |

The third was the plan, and looked sound. But what trunk servers have read is not all that a member
has promised. It may have voted for a leader, or acknowledged an entry, that nobody has heard from
since. Having forgotten, it helps the third member to a term or an entry that conflicts, and the
absent member comes back into the same cluster with a log that Raft takes to agree.

Two repairs were thought through and not built. Raising the member's term far above any that it may
have voted in needs a number that outlasts its disk, and we have only clocks, which may jump. etcd's
`--force-new-cluster` keeps the cluster's ID, so an old leader can still talk to it; it drops entries
not yet marked committed, which after a power cut may include acknowledged ones; and it passes through
a cluster of one, which can commit alone.

**What we chose** makes the argument short: an etcd identity lives for one process, so Raft never
meets a forgetful member. When a quorum is lost the cluster is over, and the members found another
with a new ID, from a copy of the log that they can show is whole. The price is that we read etcd's
files ourselves (`formats.py`), and that a founding takes about 5 s on a loaded machine. A single
restart costs no more than before: the others commit throughout, and it votes again after 1.5 s.

**Three things that the first sketch lacked.** Each is now a planted bug or a test.

- A position is not enough. A deposed leader's disk may hold as many entries as the servers have
  read, but other ones. So a server testifies with its hash chain (`BUG_POSITION_IS_ENOUGH`).
- Asking *every* server would hang for ever if one vanished just before a blackout, since retiring it
  needs the ledger. When all three members are there, Raft's own argument shows that the most recent
  disk is whole, and half of the servers are asked only to notice a loss beyond the model.
- Two clusters can be founded from one parent, if a member forgets the first founding. Counting
  generations then picks the wrong one (`BUG_RIVALS_IGNORED`). So each cluster records its whole
  lineage, and rivals are judged only by every server's testimony.

**On real etcd,** four seeds of 25 rounds, each round up to three overlapping kills, pauses and lost
disks under six writers, lost no entry (`pytest -m drill tests/ledger`).
