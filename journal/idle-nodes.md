# An idle node

**The problem.** An idle node was to take under 1% of a core. Between jobs, a hospital took 1.3%, a server 2.8%, and a member 3.2% beside its etcd's 3.5%.
We timed every callback. None was dear: a node woke 100 to 300 times a second, mostly to find that nothing had changed.

**The decision.** After 30 s with no open job, no news and no wait, a node *rests* (`transport/resting.py`). Its loops then wake together, every 2.5 s. Anything that matters *stirs* it,
which wakes them at once. While a job is open no period has changed, so no failure is noticed later. A member has two signs of a job: a server's word, and its own log growing.

**The aim is met between jobs by a hospital, by a member without its etcd, and by a server with few hospitals. It is missed by etcd, by a server with more hospitals, and in a paused job.**

## What it gains

`python -m benchmarks.idle DIR`, with 3 servers and 1 hospital. All twelve processes shared one core of an AMD EPYC (Zen 5, AVX-512), whose other cores were busy. The figures are per cent of
that core, from the least to the most among the nodes of a role. The first six runs took turns, and lasted 20 s each. The last two lasted 30 s.

| run | hospital | server | member | its etcd |
|---|---|---|---|---|
| before | 1.39 | 2.82 to 3.02 | 3.20 to 3.71 | 3.47 to 4.00 |
| resting | 0.31 | 0.79 to 0.95 | 1.05 to 1.12 | 1.48 to 1.90 |
| before | 1.43 | 2.77 to 2.86 | 2.92 to 3.70 | 3.35 to 3.67 |
| resting | 0.29 | 0.77 to 0.93 | 1.02 to 1.27 | 1.39 to 1.75 |
| before | 1.19 | 2.76 to 2.81 | 2.89 to 3.58 | 3.06 to 3.30 |
| resting | 0.28 | 0.72 to 0.91 | 1.00 to 1.03 | 1.47 to 1.67 |
| **and reading its log back seldom** | 0.36 | 0.85 to 0.98 | 0.30 to 0.90 | 1.59 to 1.87 |
| the same again | 0.31 | 0.78 to 0.90 | 0.84 to 0.95 | 1.46 to 1.82 |

Earlier single runs had a server at up to 1.10%. With 8 hospitals a server took 1.55% to 1.57%, and with a console and 1 hospital 1.20% to 1.35%. The console took 0.55%.

**etcd's own floor is 1.1% to 1.5%,** in two runs with everything else paused (`--floor`). It is its heartbeat of 100 ms, we believe, which it takes only as it starts, and which bounds how soon a leader is replaced. We left it.

## What we got wrong

**A console kept the servers from ever being idle.** It asked for the revoked certificates in the name of a job that had ended. Each call started that job's process, about every 20 s at each server, for
as long as the console ran. It now dials no job that has ended, and no process started in 30 s.

**Resting first made a member's search for a slow leader worse.** All nodes woke on the same tick, their probes were slow, and the followers compared the leader 40 times a second. Each node now
has its own phase, and nobody compares at rest.

**A member's dearest chore was in a thread, where our timing did not look.** Every 30 s it reads Raft's whole log back. That takes 0.14 s with 548 entries and 0.26 s with 7,167, so we expect 2 s at the most
that a log holds, which probes alone reach. At rest it now does so every ten minutes. Damage to a resting member's disk is found that much later, and 30 s after a stir.
We take the figures of 0.9% above to hold one last check, and 0.3% to hold none.

The tick, the members' quiet offers of tunnels and the servers' unwatched idle connections were not timed one by one.

## What we did not build

| idea | why not |
|---|---|
| Longer periods at all times | Failures would be noticed later while a job trains. |
| Few keepalives while a hospital waits for the queue, as for tunnels | It is what each hospital costs a server, some 0.25%. But `transport/visits.py` tells a stopped hospital from a cut one by them, and a retirement rests on that. |
| Slower swaps of revocations, or slower gossip among the servers | A revoked server would keep the ledger longer, and a job could give way to a hospital that only seems late. |
| Resting in a paused job | Its processes would have to agree on slower heartbeats, and to leave them safely. [Their figures](event-loops.md#an-idle-node) stand. |

## What is left, and what has not been run

- Nothing was measured with 16 servers, or over hours.
- One run with real nodes killed a member and paused a server at rest. The next job finished, and passed `verify` and `replay`. No random faults have met resting nodes.
- A scenario that stays between jobs for over 30 s now meets resting nodes. Those of `tests/promises`, and most tests with real nodes in `tests/installation`, have not been run.
