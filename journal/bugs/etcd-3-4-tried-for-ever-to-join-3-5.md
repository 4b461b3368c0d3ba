# A member with etcd 3.4 tried for ever to join members with 3.5

**How it showed.** An independent test of the connectors found it. A member came back with 3.4, and gave up one etcd
after another without naming the cause. The next member's fault stopped training.

**Cause.** etcd refuses a cluster that has settled on a later line, and the manual allowed any mixture.

**Fix.** After a failed join, the member asks the others for their cluster's version. If that is later than its own
etcd, it exits 2 and names the version to install.

**Test.** `test_an_etcd_that_can_never_join_says_so` in `tests/ledger/test_rules.py`.

**Cost.** Such a member stays down until its etcd is replaced.

The question for the cluster's version was tried on real members with etcd 3.4. No etcd 3.5 was at hand, so the refusal
itself was tried only with a stand-in.
