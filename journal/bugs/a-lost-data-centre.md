# The loss of one data centre destroyed saved steps

Replicas went to servers with consecutive numbers, on different machines. Nothing told the servers which machines share a
data centre, so all three replicas of a gradient or a sum often lay in one. When it was destroyed, training never resumed.

The alliance file now names zones, and everything that counted machines counts them. [The journal](../zones.md) has the
design. `tests/installation/test_a_lost_zone.py` and `tests/cluster/test_events.py` destroy a zone under load.
