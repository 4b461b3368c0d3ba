# Two operators on two sides of a split network could retire each other's servers

**How it showed.** Each operator had the authorities' keys, reached two of four machines, and retired the other two.

**Cause.** Nothing put the two commands in order, and each side saw what it would see if the other were gone for good.

**Fix.** [The queue is in the ledger](../one-log.md), which only one side can reach. A dismissal counts only if no other has
come since the command looked.

**Test.** `test_two_sides_of_a_split_network_do_not_retire_each_other` in `tests/installation/test_operators_slips.py`.

**Cost.** `retire` needs three ledger members, even between jobs.
