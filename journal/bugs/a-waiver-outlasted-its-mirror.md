# The servers pruned on the word of a mirror that the hospital no longer had

**How it showed.** A hospital waived its steps, and was started again with another mirror, which was empty. The
coordinator could still prune those steps, although the new mirror did not have them yet.

**Cause.** A `Join` withdrew what the hospital had said of its mirror's snapshots, but not what it had said of its steps.

**Fix.** After a `Join`, the coordinator prunes nothing until the hospital has waived all the steps that it had saved by
then. What was pruned before the restart stays pruned, so keep an old mirror until the new one has been written.

**Test.** `tests/protocol/test_pruning.py`, `test_a_waiver_does_not_outlast_the_process_whose_mirror_it_spoke_of`.

**Cost.** Automatic pruning pauses for some seconds after each start of a hospital, and for as long as that hospital's
mirror does not answer. The rule for `Prune` has changed.
