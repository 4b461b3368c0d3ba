# One cut link stopped the queue

**Found by.** An independent test of the network.

**How it showed.** Two servers were cut apart. Their job trained to its end by a detour, but was never closed, so the next job
waited for as long as the cut lasted.

**Cause.** A job is closed once a second zone says that it holds everything. `serve` asked that only over the direct link. The
ledger's trimming and the fetching of code had the same gap.

**Fix.** The members also offer tunnels to `serve`, which takes one while it reaches no second zone (`transport/bypass.py`). The
far `serve` hands a tunnel to a job's process as it hands any connection. In the same case, the next job now trained 21 s after
the first job's last step.

**Test.** `tests/installation/test_bypass.py`.

**Cost.** Each member keeps one more idle connection to each server.

**What is left.** A closed job's own process takes no detour, so its repair waits for the link.
