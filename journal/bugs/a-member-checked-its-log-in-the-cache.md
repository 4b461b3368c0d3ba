# A member checked its log in the page cache

**How it showed.** An independent test of the servers' disks found it. A bit flipped on the medium under each of three
members, 70 s apart. None noticed, and after a power cut all waited for `recover`.

**Cause.** The check read cached pages, and ignored a failed read for ever. Reading the code also showed that a member
which had lost its etcd's folder, but not its note of the epoch, counted as one that had forgotten nothing.

**Fix.** The check drops the cached pages first. Three readings in a row that the medium fails count as damage. A member
that has noted a position, and has no copy, has forgotten.

**Test.** `tests/ledger/test_member_guards.py`, and the last two tests of `tests/ledger/test_copies.py`.
