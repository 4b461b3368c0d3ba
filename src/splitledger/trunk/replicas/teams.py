"""Chooses the servers that keep a server's gradients.

The ready servers form *teams* of three, in three zones if they can. A team keeps all the gradients
of its members. So every server writes as much as any other, and any member can add up the team's
steps without fetching one (`aggregation/sums.py`).

A team that is short of members gives its further copies to all the other servers in turn. The
coordinator is the last to join a team, as it has the most to send.

Servers need not agree on the teams, because each `Save` names the servers that have its gradient.
"""

from splitledger.protocol.machines import Machines

REPLICAS = 3


def team_of(server: str, ready: list[str], coordinator: str, machines: Machines) -> list[str]:
    """Returns the members of a server's team, with that server among them."""
    left = sorted(ready, key=lambda each: each == coordinator)
    while server in left:
        # Where those that are left lack a zone, a server of another team will have that copy.
        keepers = machines.spread(dict.fromkeys([*left, *ready]))[:REPLICAS]
        if server in (team := [each for each in keepers if each in left] or left[:1]):
            return team
        left = [each for each in left if each not in team]
    return [server]
