# A repair was assumed and never counted, so two losses with a repair between them lost saved steps

**How it showed.** In two ways, each of which stopped the run for good.

- Two machines had two servers each. One server's disk filled up, and its neighbour stored the replicas in its place. The
  neighbour lost its disk, fetched its own share, and waited for nothing. Then the other machine was lost, and with it
  the sums of 17 of 89 rounds.
- A step waited for its hospital's vote, with its gradient on two servers. One server lost its disk and repaired itself,
  but did not fetch that gradient. The step was then saved with its gradient on one disk.

Also, nothing told an operator when the repair of a running job was complete, `drain` did not wait for a repair, and a
server that was left alone on one machine called itself `settled`.

**Cause.** A server took itself for repaired when it had its own share of what the log names. A full server kept a share
that it could not store, a stand-in's copy was nobody's share, and the log names no gradient before the vote.

**Fix.** `trunk/replicas/census.py` asks every server what it holds, and counts. A job is *whole* when its log, and each
sum, checkpoint, part of a snapshot and gradient that the log names or may yet name, is on two machines that stay. Files
count only once their server has read them since it started. A server that does not answer may hold the last replica of
an open step, so the job is not whole until those steps have ended. `status` prints a fresh count, and `drain` waits for
a good one. Each server after its start, and the coordinator all the time, copy what is short to servers that have room.

**Test.** `tests/simulation/test_whole.py`, and `test_a_machine_that_is_left_alone_is_not_settled` in
`tests/trunk/test_replica_guards.py`. The simulator's seeds from 70,000,000 on lose a host as soon as the job is said to
be whole, and `tests/simulation/test_planted_bugs.py` shows that they find both bugs when the fix is taken out.

**Cost.** The protocol has a new request, `AskHoldings`. Every server lists its replicas at least every 30 s, and for each
`status`, which takes about half a second longer. Replicas that are made in place of a server that is briefly away stay
until they are pruned. While a server is down, a drain waits for at least a minute. In a paused run it waits for two
leases, which is two hours without `lease_s`, unless that server is started or retired.

Another fix was considered and not built. To give the share of a server that is not ready to the others leaves the first minute open. Without
that minute, every restart or outage of the ledger would have the servers copy each other's whole shares.
