# A second dispute left the faulty server unchecked

**Found by.** An independent test of sums, rounds and snapshots.

**How it showed.** Two servers had differed once. When they differed again, only the one that had asked had its passes checked, and the faulty one saved 20 and 48 more wrong steps.

**Cause.** A dispute that the log knew of cost no further entry, and a further entry would have changed nothing that the other server watched.

**Fix.** A dispute is logged unless one has been logged since that work began. The roster notes where each server last differed, and the 16 checks count from there. No fact changes,
so stored logs read as before.

**Test.** `test_a_second_dispute_has_the_passes_of_both_servers_checked`, in `tests/simulation/test_one_wrong_server.py`.

**Cost.** At most one entry for each step or round that is refused in a dispute.
