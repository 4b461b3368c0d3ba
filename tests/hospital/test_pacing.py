"""When a hospital leaves a server whose path is slow."""

import asyncio
import itertools
import random
from types import SimpleNamespace

import pytest

from splitledger.hospital.servers import SLOW_LANE_STEPS, SLOW_STEPS, Servers


@pytest.mark.parametrize(("has_lanes", "slow"), [(False, SLOW_STEPS), (True, SLOW_LANE_STEPS)])
def test_a_server_is_not_left_because_its_lanes_are_new(has_lanes: bool, slow: int) -> None:
    async def steps_there() -> int:
        names = ["trunk-0", "trunk-1"]
        servers = Servers(SimpleNamespace(servers=names), random.Random(0))
        servers.heard(names, [])
        first, steps = servers.choose(), 0
        while not steps or servers.choose() == first:
            servers.vacate(first, (True, False), has_lanes)
            steps += 1
        return steps

    assert asyncio.run(steps_there()) == slow


def test_warm_lanes_are_not_given_up_on_a_path_that_is_slow_for_two_seconds_at_a_time() -> None:
    async def chosen() -> set[str]:
        names, used = ["trunk-0", "trunk-1"], set()
        servers = Servers(SimpleNamespace(servers=names), random.Random(0))
        servers.heard(names, [])
        for step in range(400):
            used.add(server := servers.choose())
            servers.vacate(server, (False, step % 40 >= 20), has_lanes=True)
        return used

    assert len(asyncio.run(chosen())) == 1


def test_a_link_that_is_slow_to_every_server_tries_each_only_once_a_minute(monkeypatch) -> None:
    names, used = ["trunk-0", "trunk-1", "trunk-2"], list[str]()
    monkeypatch.setattr("splitledger.hospital.servers.now_s", lambda: len(used) / 10)
    servers = Servers(SimpleNamespace(servers=names), random.Random(0))
    for _ in range(550):
        servers.heard(names, [])
        used.append(servers.choose())
        servers.vacate(used[-1], (True, False))
    assert sorted(server for server, _ in itertools.groupby(used)) == names


def test_steps_in_pieces_leave_a_failed_server_together() -> None:
    async def chosen() -> set[str]:
        names = [f"trunk-{number}" for number in range(16)]
        servers = Servers(SimpleNamespace(servers=names), random.Random(0))
        servers.heard(names, [])
        for _ in range(4):
            servers.vacate("trunk-0", (False, False), has_lanes=True)
        servers.failed("trunk-0", "it hung up")
        return {servers.choose() for _ in range(4)}

    [server] = asyncio.run(chosen())
    assert server != "trunk-0"
