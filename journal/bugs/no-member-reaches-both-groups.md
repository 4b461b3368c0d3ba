# Training waits while no member reaches both groups of servers (open)

**Who found it.** The work on [detours](../detours.md).

**How it showed.** In the simulator, two servers in two zones were cut apart, and each was also cut from the two members that the other
still reached. That takes five cut links. Both servers could use the ledger, but training waited.

**Cause.** A step needs replicas in two zones, and a detour has only one member.

**Fix.** None, and we built none. Between the groups there are only two ways left, and neither may carry a replica:

| way | why not |
|---|---|
| From member to member | Members listen only on etcd's two ports. A tunnel needs a third, in every firewall. The alternative is to write each gradient into etcd, which has 100 MB for a ResNet-50. |
| Through a hospital | A hospital would send bytes that are not its own, which its boundary forbids. |

To save a step in one zone would break the promise that a saved step survives the loss of a zone. So training waits.

**Test.** `test_training_goes_on_although_no_member_reaches_both_zones` in `tests/simulation/test_cut_links.py`, which is expected to fail.
