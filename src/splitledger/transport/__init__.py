"""How bytes move between nodes: `protocol.ports.Network`, over mutual TLS.

A message goes down through these, and comes up through them at the other end:

    network.py  dials a server or answers as one, and keeps connections for reuse
    channel.py  one connection: frames, and noticing that the peer is gone
    tls.py      TLS with this node's credentials, and threads for large payloads
    session.py  TLS itself: compiled from session.c, or else by Python's `ssl`
    tuning.py   what the kernel's TCP is told about a connection that carries payloads

The two large payloads of a pass go around the channel, in pieces (`protocol/pieces.py`):

    pools.py    the lanes of one direction between a hospital and a server
    outgoing.py the end of those that sends, and incoming.py the end that receives
    link.py     how fast a node sends on each path, and whose piece goes next

And these decide who may be at the other end, and how it is reached:

    door.py     a server's one port, where `serve` hands each caller to the process of its job
    routes.py   TCP to a host, directly or through a proxy
    crowding.py keeping within the limit of a proxy that makes connections wait
    bypass.py   when the `serve` of a trunk server takes a tunnel
    tunnels.py  a connection between two servers, through a ledger member
    limits.py   limits on the connections that one caller may hold, and who was turned away
    trust.py    whether a peer's certificate still counts, and why ours is rejected
    upkeep.py   the background task that keeps that knowledge fresh
    resting.py  doing such things less often while no job is open
    renewals.py passing requests for new certificates to the operator, and the answers back
"""
