"""Which server a hospital asks next, when several are out of its reach."""

import asyncio
import random
from unittest import mock

from splitledger.config.timing import AVOID_S, timing
from splitledger.hospital.servers import Servers
from splitledger.protocol.messages import Redirect
from splitledger.protocol.ports import DeclinedError
from tests.trunk.lone import T0, T1, T2, T3, Lone, alone


@alone
async def test_a_hospital_finds_the_only_server_beside_its_silent_favourite(_: Lone) -> None:
    names, asked = [T0, T1, T2, T3], set[str]()
    servers = Servers(mock.Mock(servers=names), random.Random(0))
    servers.homes = [T3]
    for _turn in range(30):
        servers.heard(names, together=[[T0, T3]])
        asked.add(server := servers.choose())
        await asyncio.sleep(timing().silence_s)
        servers.failed(server, "it is silent")
    assert T0 in asked


@alone
async def test_steps_go_to_their_homes_in_turn_and_to_one_refuge_while_those_fail(_: Lone) -> None:
    servers = Servers(mock.Mock(servers=(names := [T0, T1, T2, T3])), random.Random(0))
    servers.heard(names, together=[])
    servers.homes = [T0, T1]
    assert [servers.choose() for _ in range(4)] == [T0, T1, T0, T1]
    servers.failed(T0, DeclinedError("not-durable"))
    assert {servers.choose() for _ in range(4)} == {T1}
    servers.failed(T1, DeclinedError("not-durable"))
    assert {servers.choose() for _ in range(20)} in ({T2}, {T3})
    servers.vacate(servers.choose(), (False, False))
    await asyncio.sleep(AVOID_S + 0.1)
    servers.heard(names, together=[])
    assert {servers.choose() for _ in range(4)} == {T0, T1}


@alone
async def test_a_hospital_that_cannot_go_home_leaves_a_refuge_that_takes_no_steps(_: Lone) -> None:
    servers, asked = Servers(mock.Mock(servers=(names := [T0, T1, T2])), random.Random(0)), []
    servers.heard(names, together=[])
    servers.failed(T0, "it is silent")
    for takes_steps in [True] * 10 + [False] * 10:
        asked.append(server := servers.choose())
        servers.sent_away(server, Redirect([T0], takes_steps))
    assert len({*asked[:10]}) == 1 and {*asked[10:]} == {T1, T2}
