# One trunk server on a thin link makes every hospital wait

This bug cost time, and nothing was lost.

**How it showed.** The check of the promises gave one of four trunk servers a link of 1 Mbit/s. Healthy hospitals then
saved no step for 6.7, 4.2 and 10.9 s, in three such faults of one run. A server that stops altogether may cost them 5 s.
The machine was busy, but a slow ledger member under a like load cost 0.6 s. In the simulator, the longest gap in 30 s
was between 8.8 and 19.2 s in each of 22 runs, whichever server had the thin link. With a link 100 times as quick it was
0.4 s.

**Cause.** A server is live as long as its reports arrive, and they are small enough for a thin link. So the server is
called failed only while its link is crowded, and is given steps again soon after. In the one gap that was traced, a
hospital whose request had waited 0.1 s at a good server moved it to the thin one, which had just become live again. That
step took 6 s: 1.4 s for the grant, 1.5 s for the pass and 3.1 s from the vote until it was saved. Steps are decided in
order, so the three behind it waited too. A hospital leaves a slow path only after six slow steps in a row there.

**Fix.** The coordinator finds the server slow by its transfers, and gives it no work ([slow nodes](../slow-nodes.md)).
That alone left a gap of 9.8 s, because a step that was already there took its whole lease. So the hospitals are told too,
and give up their steps at that server.

**Test.** `tests/simulation/test_thin_servers.py`. Its longest gap was 15.9 s, against the limit of 5 s.
