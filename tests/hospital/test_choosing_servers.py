"""Which server a hospital asks next, when several are out of its reach."""

import asyncio
import random
from unittest import mock

from splitledger.config.timing import timing
from splitledger.hospital.servers import Servers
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
