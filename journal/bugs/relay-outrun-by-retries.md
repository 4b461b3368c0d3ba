# The members' retries outran the relay, and `run` hung

On a busy machine, `run` once hung for good after one member was isolated, one was wiped and one was killed. The relay
between the members had 12,467 open descriptors. For every connection it listed all the machine's processes, to find out
which member had dialled, and it did so even for a connection that had long been given up. The members dialled faster than
that. Connections that waited behind a one-way cut were never let go either.

etcd's members must all know a peer by one address, and TLS hides the dialler's name, so the relay still has to find the
other end among the members' descriptors. `cluster/diallers.py` now does that once for all the connections that wait, and
only in the processes that it knows. It lists the machine's processes only when a live connection belongs to none of those,
as after a new etcd has started. A connection whose dialler has gone is closed within a second.

`tests/cluster/test_relay.py` counts the looks and the descriptors. The hang itself was not reproduced.
