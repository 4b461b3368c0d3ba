# The console stated false things (open in part)

**Who found it.** An independent test of release 0.4.0 in a real browser, with three servers and four hospitals on one machine.

| How it showed | Cause | Fix |
|---|---|---|
| "Time left" was 13 s with 6.5 minutes to go, and "8 days" after a pause. The page said "All is well", and the epoch was one that the slowest hospital had not reached. | The page and the terminal divided all remaining steps by the recent rate of all hospitals together. | Both go by [each hospital's own pace](../time-left.md). The epoch is that of the hospital that is furthest behind. |
| While hospitals settled their models, the page advised retiring them. | The advice did not ask whether a hospital was in touch. | Such a hospital is "finishing". `retire` is advised only while some hospital is out of touch. |
| With two of three servers dead, "the other servers continue", and then every hospital was blamed. | The console counted machines and zones, but not servers. It also took steps from before the outage as proof that the servers worked. | It counts as the servers do when they store a step. Only a step that is saved after the servers fell silent is proof. No hospital is blamed during an outage, for one lease afterwards, or while the console cannot read the log. |
| Members that no server could tell of were "stopped". | The page inferred that from the job's end. | They are "unknown". Only the nodes of a `run` whose folder is at rest are "stopped". |
| The page of `run --console` ended red, with an old score. | The console stopped with the nodes, before its last look. | It is served from a thread until the report is written, and 4 s longer if a page is open. The page then keeps that last overview. It waits for news at the console, as a hidden tab's timers fire only once a minute. |
| After Ctrl-C, `console --html` lacked saved steps. Its average speed differed from that of `run`. | The log was read from the folder only once the run had finished. The page made its own average. | The folder is read whenever nothing runs in it. A run's average is the report's. Under `serve`, the average leaves out the time that was not watched. |
| An absence of 11 s was "saving nothing 50 s". Finished hospitals got red bars of minutes. | Every trouble was dated from the last saved step. A server also remembered a call for 1.5 s, and the console looks every 2 s. | An idle hospital's absence is dated from when it was last seen, and no trouble includes the servers' absence. A server remembers a call for 3 s for the console. |
| The page froze for 29 s, and suggested a full disk. | A look waited up to 30 s for a page of the log. | The log is read beside the looks, and a page is given up when its server falls silent. |
| A killed member was "leaderless" for 8 s. | Its last call still counted, as members without a quorum stop their etcd. | Calls count only while no voter's etcd answers. |
| Killed servers "are opening this job". | What their `serve` had said was some seconds old. | That is said only until the job's servers have first answered. |
| Every start of `run` advised opening a firewall's port. | Any refused connection got that advice. | A refusal on the loopback address gets none, and the page says that `run` is starting the servers. |
| An event without a time was listed last. A long name cut off its state. A refresh took the keyboard's focus. Labels overlapped on a phone. | Slips in `page.js` and `page.css`. | Such an event follows the one before it in the log. Names wrap, buttons are reused, and the timeline has as many labels as fit. |
| The page of `evaluate` gave a threshold's interval with 17 digits. | The interval was printed in full, like the threshold itself. | The interval has the digits that show its width. |

**What we could not reproduce.** We saw neither the red bars without a fault nor the frozen page on real nodes. For each we found a way in
which it can happen, and the tests play that. If all four members are killed at once, they are still "leaderless" for up to 8 s, because a
server cannot then tell them from members that have stopped their etcd. `test_nor_are_four_that_were_killed_at_once` in
`tests/console/test_verdicts.py` is expected to fail.

**Test.** `tests/console/test_time_left.py` and `tests/console/test_only_what_is_known.py` use made-up histories. `tests/console/test_live.py` keeps a
page open to the end of a real run, and `tests/console/test_later_jobs_and_resumes.py` interrupts one.
