"""The servers share the writing and the summing of gradients evenly."""

import collections
from unittest import mock

import pytest

from splitledger.concurrency import Waits
from splitledger.protocol.machines import Machines
from splitledger.protocol.messages import Health, Heartbeat
from splitledger.protocol.roster import Place, Roster
from splitledger.protocol.steps import Blob, digest
from splitledger.trunk.membership.peers import Peers
from splitledger.trunk.replicas.placement import Replicas
from tests.trunk.lone import Lone, alone

BLOB = Blob("gradient", "hospital-0_1_0", digest(b"1"))


@pytest.mark.parametrize(
    "hosts", ["abc", "abcd", "abcde", "abcdefgh", "aaabbbccc", "aaaabbbbccccdddd", "a" * 16]
)
@alone
async def test_no_server_writes_or_sums_much_more_than_another(lone: Lone, hosts: str) -> None:
    machines = Machines({f"trunk-{number}": host for number, host in enumerate(hosts)})
    roster = Roster({name: Place() for name in machines.hosts}, len(hosts), machines)
    shards = collections.defaultdict(list)  # by turn
    for name in roster.ring:
        peers = Peers(name, roster, lone.network)
        healths = dict.fromkeys(roster.ring, Health(0, True))
        peers.note("trunk-1", Heartbeat(True, healths, 0, b"", {}))
        replicas = Replicas(peers, mock.AsyncMock(), lone.network, Waits())
        for step in range(30):
            shards[step % 6].append(await replicas.keep_gradient(BLOB, b"1", turn=step % 6))
    every = [shard for of_turn in shards.values() for shard in of_turn]
    assert all(len(shard) == 3 and machines.are_enough(shard, 3, roster.ring) for shard in every)
    written = collections.Counter(server for shard in every for server in shard)
    assert max(written.values()) <= 1.3 * written.total() / len(hosts)
    summed = collections.Counter(shard[0] for shard in every)
    assert summed["trunk-1"] <= 30 and max(summed.values()) <= 2 * 30
    for of_turn in shards.values():
        assert len({shard[0] for shard in of_turn}) == -(-len(hosts) // 3)
