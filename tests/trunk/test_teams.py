"""The servers share the writing and the summing of gradients evenly."""

import collections
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.protocol.entries import Saved
from splitledger.protocol.machines import Machines
from splitledger.protocol.messages import Health, Heartbeat
from splitledger.protocol.roster import Place, Roster
from splitledger.protocol.rounds import by_first_of_shard
from splitledger.protocol.steps import Blob, digest
from splitledger.system.concurrency import Waits
from splitledger.trunk.aggregation.sides import held_by_each, sides_of
from splitledger.trunk.membership.peers import Peers
from splitledger.trunk.replicas.placement import Replicas
from tests.protocol.scripts import prepare, step
from tests.trunk.lone import Lone, alone

BLOB = Blob("gradient", "hospital-0_1_0", digest(b"1"))


@pytest.mark.parametrize(
    "hosts", ["abc", "abcd", "abcde", "abcdefgh", "aaabbbccc", "aaaabbbbccccdddd", "a" * 16]
)
@alone
async def test_no_server_writes_or_sums_much_more_than_another(lone: Lone, hosts: str) -> None:
    machines = Machines({f"trunk-{number}": host for number, host in enumerate(hosts)})
    roster = Roster({name: Place() for name in machines.hosts}, len(hosts), machines)
    shards = []
    for name in roster.ring:
        peers = Peers(name, roster, lone.network)
        healths = dict.fromkeys(roster.ring, Health(0, True))
        peers.note("trunk-1", Heartbeat(True, healths, 0, b"", {}))
        replicas = Replicas(peers, mock.AsyncMock(), lone.network, Waits())
        shards += [await replicas.keep_gradient(BLOB, b"1") for _ in range(30)]
    assert all(len(shard) == 3 and machines.are_enough(shard, 3, roster.ring) for shard in shards)
    written = collections.Counter(server for shard in shards for server in shard)
    assert max(written.values()) <= 1.3 * written.total() / len(hosts)
    assert len({shard[0] for shard in shards}) == (teams := -(-len(hosts) // 3))

    steps = [Saved(replace(prepare(step(0)), shard=each), 0, 1.0, 0.0) for each in shards]
    appliers = ["trunk-1", *peers.successors("trunk-1")[:2]]
    for turn in range(6):
        sides = sides_of(steps, appliers, lambda _: True, machines, turn)
        adders = [each for side in sides.values() for each in side]
        assert len({*adders, *appliers}) == len(adders) + 3
        assert all(len(side) <= teams for side in sides.values())
        summed = collections.Counter[str]()
        for applier, side in sides.items():
            for share in by_first_of_shard(steps):
                summed[max([applier, *side], key=held_by_each(share).__getitem__)] += len(share)
            if len(hosts) % 3 == 0:
                assert all({applier, *side} & {*shard} for shard in shards)
                assert len(hosts) == 3 or machines.count_zones([applier, *side]) == 1
        usual = summed.total() / len(hosts)
        assert summed["trunk-1"] <= usual and max(summed.values()) <= 2 * usual
