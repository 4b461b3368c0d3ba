# Stripes and early grants: built, and not yet in the product

**The problem.** With Linux's default buffers, one TCP connection cannot fill a long or fast link, and a step holds its place
for 3.8 round trips. `python -m benchmarks.links` shows the first on one machine.

**What was built** is in da96bc5 and its two parents, which lie on e8c595b. A payload travels on up to eight connections, a
grant is asked for before its step, and a hospital is told each fact as it is decided. That commit's `journal/stripes.md` and
`journal/early-grants.md` have the roofline, each change's gain and the next steps. The design that lost, with stripes on a pool
of connections, is ce19185. Both commits are ancestors of this one, but none of their changes is in its tree.

These are saved steps a second at the largest hospital, on five virtual machines with a Zen 4. Each range is of three
alternating runs with CUBIC and three with BBR, but the last row has only CUBIC.

| path | 90df1a5 | with those changes | target |
|---|---|---|---|
| 1 Gbit/s, 20 ms | 4.0 to 5.8 | 6.3 to 7.0 | 6.8 |
| 1 Gbit/s, 80 ms | 2.9 to 3.9 | 4.6 to 5.2 | 6.0 |
| no limit, 20 ms, where plain TCP carried only 14 to 15 | 4.5 to 7.4 | 6.6 to 8.4 | 19 |
| the same, with 8 in flight | 5.7 to 6.5 | 8.2 to 9.7 | 28 |

**What binds** is about 200 ms of work in each step that overlaps nothing.

**Why it is not in the product yet.** The fault tests have not all run on its last commit, and its cost in the job of 40
hospitals has not been measured. An `Ask` no longer names a step, so it also changes the simulator's oracle, the independent
audit and promise B3, and nobody else has checked those changes.
