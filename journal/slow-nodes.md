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

## Strikes on a busy machine

We first ran `python -m benchmarks.strikes --repeats 2 --seconds 10 --alliances 2` on 9318026f. Two alliances shared five cores of a busy Zen 5, and both
passed `verify`. Each cell has the worse of two strikes. Even no fault kept only 72%, so these speeds say little.

| Fault | Server | Coordinator | Follower | Leader | Zone |
|---|---|---|---|---|---|
| Crash | 0.7 s, 96% | 0.7 s, 102% | 0.7 s, 96% | 1.1 s, 92% | 0.9 s, 99% |
| Pause | 2.4 s, 89% | 3.0 s, 99% | 1.7 s, 95% | 2.1 s, 93% | 2.7 s, 99% |
| Silent cut | 2.3 s, 81% | 2.1 s, 87% | 2.4 s, 93% | 2.3 s, 99% | 3.4 s, 93% |
| One-way cut | 3.4 s, 89% | 3.5 s, 90% | 1.7 s, 103% | 3.1 s, 89% | 2.8 s, 88% |
| Partial cut | 2.4 s, 93% | 2.7 s, 95% | 0.7 s, 98% | 0.6 s, 106% | 2.3 s, 84% |
| Slow processor | 3.1 s, 100% | 2.3 s, 90% | 1.0 s, 113% | 1.5 s, 84% | 3.1 s, 111% |
| Slow disk | 1.0 s, 62% | 1.6 s, 105% | 1.7 s, 91% | 2.2 s, 85% | 2.2 s, 80% |
| Stalled disk | 1.3 s, 99% | 2.2 s, 105% | 0.7 s, 111% | 2.4 s, 89% | 2.6 s, 92% |
| Thin link | 3.7 s, 85% | 4.3 s, 92% | 0.8 s, 94% | 0.7 s, 92% | 4.4 s, 57% |
| Destroyed |  |  |  |  | 2.7 s, 108% |
| No fault |  |  |  |  | 0.9 s, 72% |

The last two rows below are each from only 10 s, while the machine was busier still. A quiet machine later showed no such cost.

| Round trip between zones | Steps a second | Median time of a step |
|---|---|---|
| None | 25.3 | 0.61 s |
| 2 ms | 22.6 | 0.68 s |
| 20 ms | 20.8 | 0.75 s |

## Strikes on a quiet machine

We then made [each strike three times on 827c5ced](results-before-0.5.md#what-a-fault-costs), on 32 cores of a Zen 3. The calm speed was 28 steps a second, and no fault
kept 99%. A server with a slow disk kept 99%, and not 62%. Three of the 141 strikes had a gap over 5 s or kept under 80%, all with thin links. The fault lasted for the first 10 s.

| thin link at | run | gap | speed | elections | steps saved in each second from the fault's start |
|---|---|---|---|---|---|
| a server | 1 | 4.5 s | 63% | 0 | 10, 8, 19, 20, 23, 28, 28, 24, 3, 0, 0, 14, 29, 27, 30 |
| the coordinator's zone | 1 | 7.6 s | 33% | 1 | 4, 4, 20, 22, 14, 15, 7, 7, 8, 5, 17, 28, 27, 26, 30 |
| the coordinator's zone | 2 | 2.9 s | 67% | 1 | 3, 2, 16, 24, 20, 22, 17, 20, 27, 7, 35, 28, 27, 28, 29 |

The server's other two strikes kept 99%, with gaps of 2.9 and 1.6 s. The zone's third kept 96%, with a gap of 4.1 s.

**What this shows.** With one thin server, the alliance was back at full speed in the sixth second. Then no hospital saved a step for over two seconds, with no election, until
the link was restored. So the miss comes from a second stall, and not from a slow first reaction. In the zone's strikes too, the speed rose and then fell again, and there was only
one election. Ten seconds do not show what a thin link costs if it lasts.

**What is a guess.** We did not keep the nodes' logs, so we have not traced the cause.

- The server may have been trusted again too soon. An idle thin link looks well, so `protocol/stragglers.py` gives its server work again after a quiet time. Or a round may
  have waited for a gradient or a sum behind that link, until the bound on staleness stopped all new steps. That would explain why all hospitals stopped together.
- The same may hold for the zone. Besides, only two zones then have quick servers, so transfers may still have crossed the thin links.
- The host was busier in the first run, which has the two worst strikes. The virtual cores waited 62 s in all for it, against 3 and 4 s in the other runs. That is under
  1% of their time, and that run's other cells are like the later runs', so we doubt that it is the cause.

## What is left

- If each group has all three replicas of a gradient that is in no round yet, no round can close until the split ends. The simulator then
  has 5 elections in a minute, where it had 39, and each takes twice as long to come. [Detours](detours.md) have since mended that.
- The simulator's Raft has no hand-over, and its members do not check in. Only real processes cover those two.
- A leader that is cut from some servers, or a server whose link is thin only towards the hospitals, is not named.
- A processor that computes slowly but wakes on time is left to the scheduler's shares, and is not named either.
