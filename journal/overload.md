# Overload must not feed itself

**The problem.** With 400 hospitals on 64 servers, the ledger of 0.5.0 collapsed three times of three, at a cold start or after a blackout, for two to four
minutes. An independent test showed the same on one machine. Four members that shared half of a core carried 51 steps a second, and saved no step in the 91 s after a
pause of 3 s. They accepted 160 to 200 connections a second meanwhile, against 4 to 11 in training.

## The loops

Each of these made a late answer cause more work.

| Loop | What it did | What it does now |
|---|---|---|
| Hedged writes | A write went to a further member every 0.4 s, up to 13 times. The losers were cancelled, which closed their connections. | `ledger/attempts.py` repeats a write only at a member that has since shown a leader. No call is cut short, and a client has at most eight writes under way. |
| Reading back | An entry that was not read back within 1 s was appended again, although its position was known. | Its server waits for that position for as long as the log moves. |
| No-ops and probes | Each caller wrote its own. | Callers share the next one. |
| Watches | One that was 0.5 s late was replaced, which costs a handshake. | The patience doubles with each watch that was given up in the last 10 s. |
| Members' questions | Once a commit took 0.5 s, each member dialled the others afresh, some 30 times a second in all. | They keep those connections. Only bootstrapping and joining dial afresh, as safety rests on that. |
| Timing the leader | While commits took over 80 ms, every member fetched every etcd's metrics twice in about a second. | After a comparison that found nothing, a member rests for 50 of its own delays. |
| Giving up an etcd | A status that took over 1.3 s showed no progress, and the member's own pause counted against its etcd. | A late status counts, and the member counts its looks instead of time. |

## When to send a write again

| Option | For | Against |
|---|---|---|
| One attempt at each member, with hedges that double. This was the finder's trial. | It cut the collapse to 2 s in one run. | etcd drops the writes that were on their way to a dead leader, and answers them only after 7 s. By our reasoning, the attempts at all three followers can fall before the election, and the write then waits until it is given up after 5 s. |
| Give each attempt a deadline in etcd, by the header `Grpc-Timeout`. | A dropped write comes back as an error, on a connection that stays open. | A ledger that is slower than the deadline commits every attempt and confirms none. We only reasoned this through. |
| Ask for a member's status, which needs no commit, and send again only after an answer. | The ledger's own answers clock the questions. A new term shows that a write may have been dropped, so it is repeated at once. | A failover takes one more round trip. |

We chose the third. A write is late after 0.4 s, or after twice the quickest of the last three writes if that is longer. So a ledger that is always slow gets no
write twice, and one quick write ends that patience. A member that has failed is passed over only until some write succeeds.

## Measurements

These are single runs of the finder's two scripts, with 16 servers, 8 hospitals, and four members on half of one core of a Zen 5. The runs of 0.5.0 are the finder's. Ours shared the
machine with much other work, which is why their speeds before the pause differ.

| Code | Before a pause of 3 s | After it | New connections a second | etcds given up |
|---|---|---|---|---|
| 0.5.0 | 51 steps a second | no step in 91 s | 160 to 200 | 16 |
| The servers' four loops mended | 24 | back after 15 to 20 s | 32 | 0 |
| The members' three loops too | 40 | back after about 5 s, and 382 steps in 10 s | 45 for 5 s, and then 11 | 0 |

| Code | Training after a cold start | etcds given up | Copies of `Begin` |
|---|---|---|---|
| 0.5.0 | not within 100 s | 14 | none, as the log stayed empty |
| The servers' loops mended | after 60 s | 6 | 64 |
| The members' loops too | after 30 s | 3 | 35 |

**Our wrong guess** was that the servers' hedges were the whole storm. With those mended, the members still accepted over 30 connections a second, and nearly all were their own.

## The simulator

Its ledger had no costs, so no test saw any of this. A `Log` now has `call_s`, for which each call queues at its etcd. A call that finds no idle connection first pays eight times that for a handshake.
`tests/simulation/test_overload.py` strikes such a ledger. The code of 0.5.0 fails three of its six tests: after a cut, after a blackout, and by writing entries again. It passes the
pause, the crash and the slow spell, as the model charges nothing for watches or for Raft. The random seeds do not use these costs yet.

## What is left

- In the cold start, the members gave up their first three etcds after 4 s, before those had answered anything. Waiting members ask each other five times a second, on new connections, which starves a starting etcd on so small a processor.
- Each server still writes its own `Begin` and `Zoned`.
- The targets have not been measured with 400 hospitals on separate machines.
