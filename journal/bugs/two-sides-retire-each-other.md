# Open: two operators on two sides of a split network can retire each other's servers

**How it showed.** Whoever fixed [the case without a split](two-folders-dismissed-two-servers.md) found it. Each
operator has the authorities' keys, reaches two of four machines, and retires the other two.

**Cause.** Each sees exactly what it would see if the other two machines were gone for good, which is what `retire`
declares.

**Fix.** None is possible while `retire` must work with half of the machines gone, as only a majority could tell the two
cases apart.

**Test.** `test_two_sides_of_a_split_network_do_not_retire_each_other` in `tests/installation/test_operators_slips.py`,
which is expected to fail.

**Cost.** None.
