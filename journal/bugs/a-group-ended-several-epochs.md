# A group of steps ended several epochs

**How it showed.** It was found by reading, and then in the simulator. Three hospitals of 64 studies trained a trunk that is large enough for [groups](../shared-sums.md), with `keep_best` and 200 epochs.
Of the first 68 epochs, 19 had no snapshot, so they were not scored and could not be the best. It takes a hospital whose epoch has fewer batches than `in_flight`, and which is the last to end two epochs.

**Cause.** No snapshot can part steps that share a sum. So the log marks only the last epoch that a group ends.

**Fix.** If the job keeps its best epoch, a server puts at most one epoch of each hospital in a group. The last hospital then moves on by one epoch at most, whatever else is saved meanwhile. The log's rules are as they were.

**Test.** `test_a_group_ends_one_epoch_at_most_if_the_job_keeps_its_best` in `tests/trunk/test_gathering_groups.py`.

**Cost.** Such a job has smaller groups. The one above, which its disk binds, saved 279 steps in 100 s, where it had saved 415. One of 32 and 320 studies saved 221 and 236 with two seeds, against 227 and 238.
