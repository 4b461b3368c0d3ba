# A thin link at the ledger's leader stalled all hospitals

This bug is still open in part: a gap can exceed the promised 5 s by some tenths of a second.

**Who found it.** An independent test of the known bugs, on release 0.3.0.

**What happened.** At 64 kbit/s, four of nine strikes cost over 12 s.

**The cause.** Enough heartbeats arrived to keep Raft from electing another leader, but no follower could time the leader, or ask it to hand
over.

**The fix.** The leader asks its followers for their status four times a second. If none answers in time, although all just did and its own
etcd does, it gives that etcd up. With a limit of 0.8 s the gaps were 3.5 to 5.6 s, as the link's queue grows meanwhile and keeps delivering
old heartbeats. With 0.42 s they were 3.1 to 4.2 s. The cost is an election whenever the leader's link stalls for 0.4 to 0.7 s, which Raft
alone would outlast.

A leader whose link was thin from the start does not give up. The followers now ask it to hand over, although they cannot time it. We tried that
only with stand-ins.

**The test.** `tests/ledger/test_slow_leader.py`: `test_only_a_leader_whose_own_link_turns_thin_gives_up` and
`test_a_leader_that_is_too_slow_to_be_timed_is_relieved`.

**What is left.** These are the longest gaps in five strikes of 64 kbit/s, on an AMD EPYC. The two quiet runs were made side by side, on three cores each.

| Code | Cores | Gaps, s |
|---|---|---|
| 1f71acb0, shortly before 0.5 | overloaded | 3.9, 4.6, 4.8, **5.4**, 3.2 |
| 1f71acb0 | quiet | 3.9, **5.1**, 4.2, 2.2, 3.8 |
| 0.4.0 | quiet | 4.1, 4.0, 4.6, 3.1, 3.5 |

One etcd was given up in every strike, so the fix acts. The quiet runs have means of 3.8 and 3.9 s, and five strikes cannot tell whether 0.5 has the
longer tail. We did not trace where the time goes, and no test shows this miss.
