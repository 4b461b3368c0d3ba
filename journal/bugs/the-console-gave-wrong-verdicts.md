# The console gave wrong verdicts and figures

**Who found it.** An independent test in a real browser, on release 0.3.0.

**What happened.** It blamed all four members when two were down, and the hospitals when two of three servers were. It was green between jobs
whatever had died, and for 9 s after all servers had frozen. It showed an earlier job in place of a cancelled one, and missed a hospital that
died during a pause or after its last step. It gave a step's batch without its epoch, named the wrong first snapshot after 50, showed an epoch
that nobody had reached after a retirement, and drew a slope across an outage.

**The cause.** Each node was judged by itself, whatever stood in its way. [The alerts](no-alert-between-jobs.md) have the cause between jobs.
The wrong figures were separate slips in `overview.py` and `page.js`.

**The fix.** `overview.py` decides once whether too few servers or members work, and the notices, the events and the alerts go by that. No
connected hospital is blamed meanwhile, nor for one lease afterwards, and no server for lacking the ledger. `retire` is advised only while the
other servers are enough. The page is green only while some hospital saves at its usual pace, and its news is under 4 s old.

Our first fix was tested only on made-up histories, which hid three faults. On a real alliance, the hospitals were still blamed for dead
servers. `status` still called all four members silent, as a member without a quorum runs no etcd. And a dead member counted as running for
4 s for each server of the alliance. A server now goes by the members' calls with their revocation lists, which reach it every 2 s.

**The test.** `tests/console/test_outages.py` has a real alliance, browser and Prometheus. `tests/console/test_verdicts.py` has the rest.
