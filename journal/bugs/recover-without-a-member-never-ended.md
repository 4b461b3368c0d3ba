# `recover --without` a member began a ledger that waited for that member

**How it showed.** An independent test of the operator's tools found it. Two members shared a zone, a third was down,
and two had lost their disks. The members asked for `recover --without ledger-3`. That ended the old ledger, and the new
one waited for ledger-3.

**Cause.** Each generation begins with blank files and with no vote cast. The rule for two members of one zone could not
tell that from the loss of their zone.

**Fix.** `recover` notes the nonces of the running processes before it declares the generation, and signs them in its
summons. Such a process has lived through the whole generation, so it did not go down with a zone. It is not doubted if
it has run no etcd yet, or if its disk remembers. That is the argument of `has_voted`, from an earlier moment. Two
simpler ways are unsafe. A generation that names the absent member stays in force after that member has returned and
voted. And to trust any process that enters a generation while it runs would trust a replacement that was started from
an old kit.

**Test.** The test of a new generation in `tests/ledger/test_rules.py`, and the last test in
`tests/ledger/test_succession.py`.

**Cost.** If both members of the zone restart before they have voted, or `recover` is killed between its declaration and
its summons, the ledger still waits for the fourth member. A new machine under that name will do.
