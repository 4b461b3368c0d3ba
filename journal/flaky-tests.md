# Tests that failed by chance

**The problem.** Runs of the whole suite kept failing in one or two of its 7,076 tests. Repeating the
suite cannot find a test that fails once in a hundred runs. So we read the tests that use real time, and then disturbed them on purpose.

## What we found

| Cause | Evidence | Fix |
|---|---|---|
| `killpg` returns before the threads have stopped. | This failed `test_two_members_commit_nothing_while_a_third_changes_its_id`. A paused etcd helped to commit 2 of 300 probes, and 0 of 300 once we waited for its threads. The member IDs were right. | `signal_group` waits until a pause or a kill has reached every thread of the group. |
| Python's collector stops a worker that has imported every test. | A full collection took 0.65 s over 891,000 objects. It also finalises one test's garbage inside another. We saw no test fail for it. | Each worker begins with `gc.collect` and `gc.freeze`. To freeze again for each file would keep for good whatever an earlier test's traceback held. |
| A flood of TLS hellos stayed within its share of the time on a busy machine. | It failed once on overloaded cores. | The test counts the processor's time. |
| A test needed two nodes to start again between a kill of 1 s and a blackout. | The blackout came 1.4 s after the kill on five cores, and comes sooner on more. | The kill ends within the election, before which no step can be saved. |
| The switching test took the first pending snapshot for the one after the ready site's last step. | It failed once in the whole suite, when the switch itself had led to a snapshot. | It waits for the first snapshot after the pause, and allows one before. It passes with and without that one. |
| The simulator's tasks share the test's context, and left a payload's purpose set in it. | A later test of the egress record failed once in that worker. Three tests of seeds were seen to leave a purpose. | Each test begins with the product's context variables at their defaults. |
| A job could end before a test's command or snapshot had arrived. | Reading, in several tests. | A hospital is held until then. |
| `submit` fails at once while no server listens. | Reading, in eight tests. | They wait until the queue answers. |
| Another test could take Orthanc's port while Orthanc was down. | Reading. | The port comes from `free_addresses`. |
| A simulated test drew from Python's global generator. | Its timers differed between two runs. It passed 150 of 150 runs. | It has a seed. |

## What found nothing

- Overloaded cores found only the flood, in about 1,700 tests. They slow the nodes more than the test, and so hide a job that ends too early.
- The tests of faults and of the audit passed when every wait returned 0.5 s late.
- The tests of connections and stores passed six times while their process was paused for up to 0.3 s more than once a second.
- The forgeries of `tests/audit` passed on five runs of different shapes, with either hospital first and with a refused step.
- All but one of 976 simulated tests set the same timers under two hash seeds. We compared the first 15,000 timers of each.
- 3,620 tests that start no cluster passed in reverse order.

## Holding a job at an exact step

A review named four kinds of failure that were left, and the tests that were likeliest to fail next.

| Kind | What we changed |
|---|---|
| A short job races the test. | `tests/barrier.py` holds each hospital's steps just before their votes, from a given step on. A fault then strikes steps in flight, and the job cannot end first. The tests of leases, of the coordinator's events and of nodes that die use it. |
| A sleep stands in for an acknowledgement. | A relay acknowledges each order, and the launcher waits for that. Five sleeps are gone, and a drill's cut now holds from the moment that it is fired. |
| State passes between tests. | The simulator runs each callback in its task's context, as asyncio does. The fixture that reset two variables by name is gone. |
| The test of hostile sites failed once. | Its poisoner swaps a gradient after the hospital has hashed it, so it disputed the receipt of every checked step. Each dispute had more steps checked, until one batch had met three of its NaNs. The poisoner now ignores receipts, so all of its poison gets a vote. |
| A planted bug is caught only by a lucky seed. | A change to the ledger's client shifted the seeds, and none of 100 then caught a bootstrap from the longest copy. That bug now has a scene of its own. |

We also weighed a barrier in the launcher, so that every `[[event]]` would fire at an exact step. A hospital would then wait for the launcher, or for a hospital that an earlier fault has stopped, and that would
change the gaps that a drill measures. So the barrier is the tests' own, and tests that use `run` with events still fire by polling.
