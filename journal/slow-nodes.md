# Slow nodes

**The problem.** A node that is slow costs far more than one that is dead. With six servers and four hospitals on thin links, 90df1a5 made
about 20 steps a second. It made 3 for as long as the ledger's leader took 400 ms to sync, and 10 while that leader ran for a tenth of the time.

## The ledger's leader

**The decision.** A follower whose commits take over 80 ms compares all members for a second. It times their answers, and reads how long
their syncs take from etcd's metrics. If the leader needs 80 ms more than twice the slowest follower's time, the follower asks it to hand over.

| option, only thought through | why not |
|---|---|
| The leader judges itself | A process that is stopped nine tenths of the time measures everyone else as slow too. |
| The slow member gives its etcd up | Until it has joined again, one more failure stops the ledger. |
| Compare the leader with the quickest followers | Two pairs of members in distant zones would take the lead from each other for ever. |

These are single runs of 25 s with the fault on throughout, in the same layout, on a Zen 5 at a load of 50:

| | steps a second | longest gap |
|---|---|---|
| no fault | 23.5 to 25.0 | 0.7 s |
| the leader takes 400 ms to sync | 21.0 | 3.3 s |
| the leader runs 50 ms in 500 | 22.9 | 0.9 s |

## What is left

- A server keeps using a slow follower unless that is 0.4 s late.
- The simulator's Raft has no hand-over, so only a test with real members covers this.
- Only the follower's log names the slow member. `status`, the console and the alerts do not.
- A slow coordinator, a slow server that adds up gradients, and two groups of servers that cannot reach each other are not handled.
- A cut between the leader and one follower cost a gap of 3.3 s in one run. The members did not bootstrap anew, as they had in two of three runs of 90df1a5.
