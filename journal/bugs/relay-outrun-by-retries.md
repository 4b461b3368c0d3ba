# The members' retries outran the relay, and `run` hung

On a busy machine, `run` once hung for good after one member was isolated, one was wiped and one was killed. The relay
between the members had 12,467 open descriptors. For every connection it listed all the machine's processes, to find out
which member had dialled, and it did so even for a connection that had long been given up. The members dialled faster than
that. Connections that waited behind a one-way cut were never let go either.

The relay now searches nothing. It [reads the dialler's name in its certificate](../relays.md). A connection whose dialler
has gone is closed within a second, and at most 128 connections from one dialler to one target wait at a time.

`tests/cluster/test_relay.py` counts the descriptors and the connections that wait. The hang itself was not reproduced.
