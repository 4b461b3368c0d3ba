# Testing every state of a job

**The problem.** Over twenty bugs of release 0.3.0 lay in the decisions of `serve`, which no simulation reached. Each fix
had a test of its own example. The next tester still found a state that nobody had thought of:
[an open later job under `start`](bugs/start-left-an-open-job-unkept.md).

| Option | What we found |
|---|---|
| Run `serve` in the simulator | It starts processes and reads folders throughout, so it would need a second set of ports. We did not try it. |
| More rows on real processes | The 20 rows of `tests/installation/test_lost_folders.py` took 22 minutes on four busy cores, and all passed. |
| Find the states by search, and ask the real decisions | Trying every kind of notice in every state gives over 200 states of a job, and takes 3 s. |

**We chose** the search, in `tests/installation/test_every_state.py`, and keep the rows as a drill. The steward's decisions
moved into `installation/rulings.py`, as pure functions. What a hospital or a server keeps and runs already followed from its
copy of the queue alone, so the test gives those classes each queue in turn.

The test's clock also stretches each phase of a job to ten times its longest timer. That showed that
[a slow evaluation was cut off](bugs/a-slow-evaluation-was-cut-off.md).

**What went wrong.** The first version passed, although the bug under `start` was there. Its rule for which job a hospital
trains had been copied from the code, and not from the manual. A search finds states, and cannot find a wrong expectation.
