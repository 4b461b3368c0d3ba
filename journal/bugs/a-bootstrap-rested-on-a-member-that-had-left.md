# A bootstrap could rest on the disk of a member that did not take part

**How it showed.** Two reviews of the code suspected it. It has not been seen on real processes. A host that stalled
between reading two disks could hold one from before a later bootstrap, beside two of a zone that had since been lost,
and so miss a commit.

**Cause.** The decision needed four disks, but the invitation needed only three members. Only its acceptance shows that
a member's disk is still as it was shown.

**Fix.** The members that accept must be enough by themselves (`rules.awaited_beside`).

**Test.** `tests/ledger/test_member_guards.py`: `test_a_disk_that_a_bootstrap_needs_counts_only_if_its_member_accepts`.
