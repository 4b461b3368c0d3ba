# Finding a thin link by the echoes of heartbeats

## The problem

In the simulator, six servers in three zones serve three hospitals, and the links of two servers fall to 1 Mbit/s. We played all 15 pairs with three seeds.
In 13 of the 45 scenes a hospital waited for more than the promised 5 s, and in one for 10.7 s. [Earlier mends](bugs/servers-on-thin-links-came-and-went.md) had
passed their tests by the luck of a seed. Traces of the worst scenes showed five causes.

1. **Silence is the wrong measure of a queue.** A thin server's reports come in bursts, and a queue towards the server silences no report at all.
2. **A thin link clears as soon as it has no work.** The server was then live again, and was made a home and a member of a team again.
3. **The word that a server is slow waited in that server's own queue,** if the hospital followed the log there.
4. **Two thin servers got a healthy one blamed,** as it had slow transfers with two others.
5. **A thin coordinator told hospitals that healthy servers were unable,** and so sent them to thin ones.

## The design

Heartbeats are numbered, and each report echoes the last number (`protocol/echoes.py`). A server whose echo is a second behind the quickest is *late*. It is no home, is
in no team and stays late for 5 s. Hospitals take their steps from it only if it was more than `failover_s` behind. If all other zones are behind together, the
coordinator keeps its plan and calls its heartbeats doubtful, and it asks to be replaced once one of those servers proves to be alive.

That replaces three patches: the coordinator's count of late reports, its rule about its predecessor, and the hospital's reading of `not-ready` refusals. Naming
stragglers, suspecting a replica's holder and giving up a silent server remain. A hospital whose news is half a second late asks a server of another zone too, and
then one more every half second. It allows for its own last payload's time, so a hospital on a thin link waits longer.

## What each change gains

The figures are the longest gap at any hospital, in simulated time, so the shared processor (AMD EPYC, Zen 5, AVX-512) does not matter. Each row includes those above it.
We did not measure the changes apart. The first four rows have the same 45 scenes.

| Change | Mean, s | Longest, s | Scenes over 4 s | Over 5 s |
|---|---|---|---|---|
| Before | 4.2 | 10.7 | 21 | 13 |
| Echoes (causes 1 and 2) | 3.1 | 6.5 | 5 | 2 |
| Asking a second server, blaming only the late end of a transfer, and counting a late first answer (causes 3 and 4) | 2.7 | 4.1 | 1 | 0 |
| Doubtful heartbeats (cause 5), leaving a late home, news as soon as a server is unable, and less patience after a wait | 2.5 | 4.0 | 0 | 0 |
| The same, with 20 seeds: 300 scenes | 2.6 | 4.8 | 6 | 0 |

The median of the 300 was 2.5 s, and the worst kept 89% of the speed. We had traced scenes of seeds 0 to 5, and none of the later seeds before the last change.
The first four rows were measured while other work landed, so their commits differ in more than these changes. The drills of `tests/simulation/test_thin_servers.py` play the 300 scenes.

## What failed, and what we did not build

- **Asking the second server half a second sooner after late news** changed nothing in the scenes that it was meant for. Their news took 1.3 s, which did not count as late.
- **Doubtful heartbeats made one scene worse,** from 2.3 s to 5.3 s. Its hospital followed the log at a thin server, which always answered just before the second server
  did, and with an old heartbeat's verdicts. So a hospital on a quick link now leaves a late home, whoever answers first.
- **Giving up a server for a late echo** would be simpler. We did not try it, as a network that is slow everywhere would then have no live server.
- **A hospital that leaves overdue steps by itself** was not built. It cannot tell a thin server from a slow model, or from a healthy server that waits for a thin replica.

## What is left

Six scenes of 300 miss the target of 4 s. In those that we traced, the hospital heard the verdict late, because it went from one thin server to the other for its news, or
because the verdict needed an election or more than `failover_s` of delay. Nothing here was measured on real processes. A healthy server that stalls for a second now
loses its hospitals for 5 s, and we have not measured what that costs on a crowded machine.
