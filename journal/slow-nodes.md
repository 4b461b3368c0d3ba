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

## Stragglers

**The decision.** The coordinator compares chores that all peers do, and that go on while a node has no work: waking at a timer, writing
the log, and transfers between servers (`protocol/stragglers.py`). One verdict in the heartbeat then takes away credits, the place in a
team, replicas, children in the tree of versions, hospitals, the coordinator's role and, from a member, the servers' writes and watches.

| option, only thought through | why not |
|---|---|
| Time the work: passes, sums and rounds | Only the coordinator computes rounds, so a ResNet-50's round has no peer. A server without work could never show that it has recovered. |
| Time the coordinator's answers at each server | It finds no slow disk, and takes distance for slowness. |
| Each server probes every member | A probe is a commit, so 16 servers would add a fifth to the ledger's writes. Members now speak only when they have a delay. |

These are single strikes of 12 s by `python -m benchmarks.strikes`, on a busy Zen 5. Each cell has the longest gap, and the speed from
the fifth second as a share of the speed just before. That calm speed was noisy, which explains the shares above 100%.

| fault | 34a1f385 | first version of the stragglers |
|---|---|---|
| slow processor, server | 3.0 s, 66% | 1.6 s, 104% |
| slow processor, coordinator | 6.6 s, 49% | 2.0 s, 137% |
| slow processor, follower | 1.0 s, 83% | 0.6 s, 103% |
| slow processor, leader | 1.5 s, 63% | 1.1 s, 93% |
| slow processor, zone | 3.3 s, 22% | 3.1 s, 85% |
| slow disk, server | 2.2 s, 64% | 1.1 s, 115% |
| slow disk, coordinator | 1.2 s, 74% | 1.1 s, 90% |
| slow disk, zone | 3.1 s, 32% | 1.1 s, 109% |
| leader cut from one follower | 2.1 s, 103% | 0.9 s, 105% |
| a zone's servers cut from the other servers | 3.7 s, 54%, 8 elections | 4.2 s, 86%, 1 election |

The cut follower gains from a separate change. A heartbeat tells each server a position that exists, so its watch counts as stuck after
0.5 s, without first being quiet for 1.5 s. The members bootstrapped anew in none of the first version's strikes whose logs were read.

**The cost.** Timed by themselves, a verdict takes 0.12 ms for 16 servers and 0.44 ms for 64, four times a second. The timer takes 1.6 ms a second
in an idle process, and timing a transfer takes 3 µs. No whole job was timed with and without them. A trunk of 48 MiB with short passes,
on three crowded cores, had no straggler and no election. A real ResNet-50 was not tried.

### What failed

- **Blaming one end of a single slow link.** With a thin link at the coordinator, the first slow transfer was a healthy server's, and that
  server lost its work. A server is now blamed only for slow transfers with two others.
- **Giving a straggler no new steps, and no more.** A step that was already there took its whole lease, for a gap of 9.8 s in the simulator.
  Hospitals therefore gave up their steps at a server with a thin link. A real thin link then cost 5.4 s, as it silenced the server towards
  the coordinator while keepalives reached the hospital. And the check of the promises saw 5.1 s at a slow processor, at a load of 160. That
  last gap was not traced. Hospitals now take their steps from every straggler, and from every server that the coordinator misses.
- **Judging only servers that are heard.** A thin server was silent and live in turn, and was found after 9 s. Doubt now grows during silence.
- **Comparing the coordinator with the median server.** With 20 nodes and 8 to 12 spinning processes on two cores, the coordinator woke
  63 ms late, the median server 11 ms and the slowest 31 ms. It handed its role on three times in two calm runs. It is now compared with the
  slowest quick server. Three alternating pairs of such runs then had 0, 0 and 0 elections, against 0, 0 and 1 on 90df1a5.
- **Sixteen alliances on 32 cores of a Zen 3.** The load was 200, the calm speed was 12 steps a second instead of 28, and even no fault
  showed gaps of up to 5.3 s. The longest gap in 137 strikes was 6.4 s, and the speeds were between 28% and 321%, which says nothing.

## Two groups of servers

Each group's pre-vote counted only the servers that answered, so the groups unseated each other about 40 times a minute. A majority of
all servers would stop that, but a job must go on when most servers are dead. Both groups read the log, so a coordinator that misses two
servers writes `Preside` there, and only a stronger group elects. A challenge and an answer in the log would have done the same, but would
add a wait to every failover in which many servers die.

The servers that were left behind took steps for 2.5 s after the election, which made the gap of 4.2 s above. They now give up 1.25 s after
they have read of a coordinator that does not call, and the same strike took 2.9 s.

## What is left

- If each group has all three replicas of a gradient that is in no round yet, no round can close until the split ends. The simulator then
  has 5 elections in a minute, where it had 39, and each takes twice as long to come. Only a way through a third machine could mend that.
- The simulator's Raft has no hand-over, and its members do not check in. Only real processes cover those two.
- A leader that is cut from some servers, or a server whose link is thin only towards the hospitals, is not named.
- A processor that computes slowly but wakes on time is left to the scheduler's shares, and is not named either.
