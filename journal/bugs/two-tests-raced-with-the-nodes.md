# Two tests raced with the nodes that they started

**Who found it.** CI, on a commit that had just passed the same suite.

**What happened.** The tutorial's test did not find "its work is done" in a hospital's log. And the job of `test_shared_best.py` never finished.

**The cause.** The tutorial printed the log's last two lines. But `start` checks the hospital's files after the job's process has ended, and
sometimes logs that. A reader then saw a last line that began with "waiting for", from a hospital that had exited.

The other test held a hospital's scoring inside the network's `forward`. A user's code runs one call at a time, so the hold also kept the hospital
from settling its final model, if scoring happened to begin first. On four cores that showed in the first run.

**The fix.** `start` ends with a line that says so, and the tutorial searches the log. The test holds the scoring before it calls the network,
and now also waits until the hospital is really held. Its checks and its limits are unchanged.

**The tests.** Those two.

We then ran the tests of real clusters on a few busy cores. `test_faulty_machines` failed once, because its server sat out a whole fault while it paused after the one before.
Each fault now lasts until both nodes have met it. By reading, we found three tests that read a node's words once too early or once too often. And two workers could draw
the same loopback addresses, in about one run of the suite in a hundred.
