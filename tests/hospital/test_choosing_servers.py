"""Which server a hospital asks next, when several are out of its reach."""

import asyncio
import random
from unittest import mock

from splitledger.config.timing import HEARTBEAT_S, timing
from splitledger.hospital.servers import Servers
from splitledger.protocol.ports import DeclinedError
from tests.trunk.lone import T0, T1, T2, T3, Lone, alone


@alone
async def test_a_hospital_finds_the_only_server_beside_its_silent_favourite(_: Lone) -> None:
    names, asked = [T0, T1, T2, T3], set[str]()
    servers = Servers(mock.Mock(servers=names), random.Random(0))
    servers.vacate(T3, (False, False))
    for _turn in range(30):
        servers.heard(names, together=[[T0, T3]])
        asked.add(server := servers.choose())
        await asyncio.sleep(timing().silence_s)
        servers.failed(server, "it is silent")
    assert T0 in asked


@alone
async def test_a_step_goes_where_it_is_sent_although_that_server_had_no_room(_: Lone) -> None:
    servers = Servers(mock.Mock(servers=[T0, T1, T2]), random.Random(0))
    servers.heard([T0, T1, T2], together=[])
    servers.failed(T0, DeclinedError("no-room"))
    servers.failed(T1, DeclinedError("not-durable"))
    assert servers.choose(T0) == T2  # as the scheduler may not know yet
    await asyncio.sleep(2 * HEARTBEAT_S)
    assert [servers.choose(named) for named in (T0, T1, None)] == [T0, T2, T2]
