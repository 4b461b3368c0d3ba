"""Cuts a large payload into *pieces*, which travel on a *pool* of connections, its *lanes*.

One TCP connection carries at most a window in each round trip, and Linux's windows end at a few
MiB, or far sooner if packets are lost. So all passes between a hospital and a server share one pool
in each direction. A piece takes whichever lane is free, and the next payload follows without a gap
(journal/lanes.md). The hospital opens every lane:

    Lane                ------->    names the pool, and its direction
                        <-------    Done

From then on the lane carries only pieces and keepalives, in that direction. A piece's head is the
byte 2 and three numbers of 32 bits: the `ticket` of its pass's `Grant`, and where in the payload it
starts and ends. The pass's own conversation names the pool, and carries `Activations` and
`ActivationGradient` without a payload.

A payload travels whole, in its own conversation, if it is small, if no pool could be opened, if
both ends are on one machine, or if one end lacks the compiled part of TLS.
"""

MOST_LANES = 16
LANE_BYTES = 1 << 16  # a pool has a lane for so much of a full batch. Less travels whole.
BLOCK_BYTES = 1 << 14  # a piece is a run of blocks, so no peer can cut a payload finer
KEEPALIVE = b"\0"
