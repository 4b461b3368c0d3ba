# A reopened job could not reach the copies that had made it whole

**How it showed.** An independent test of the core found it. A job with two of three servers failed, and both lost their
disks in turn. After `retry`, they waited for ever for a sum that the third server held.

**Cause.** A closed job counts spare servers as holders. An open job fetched only from the servers that its log names.

**Fix.** `Replicas.fetch` ends by asking every other server that it has an address for. Adding the spares to the roster
would have changed which servers the job trains on.

**Test.** `test_a_sum_is_fetched_from_a_spare_that_the_log_does_not_name` in `tests/trunk/test_after_a_restore.py`.

**Cost.** A fetch that is late or fails also dials the spares, and waits out the silence of one that is down.
