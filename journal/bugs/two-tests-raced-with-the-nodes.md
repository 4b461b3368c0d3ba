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
