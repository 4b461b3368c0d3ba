# Idle lanes held a server's memory for good

**Who found it.** An independent test of the boundary, on release 0.5.0.

**How it showed.** One hospital wrote pieces of no pass on its 64 lanes. The server's sockets then held up to 385 MiB, with a budget of 256.

**The cause.** Each lane's window is opened at once, and no thread read a pool that had no payload.

**The fix.** Once a second, a pool asks the kernel how much is unread. If that is over a block, its thread drops the pieces of no pass, and
goes on for as long as more come. A sender can still fill the windows for up to a second, or for as long as a pass that it has been granted
may wait.

**The test.** `tests/contracts/test_pools.py`.

**The cost.** One system call a second for each idle lane.
