"""Faults of the servers' disks and memory that have no fix yet: see the known issues."""

import asyncio
import errno
from unittest import mock

import pytest

from splitledger.config.timing import ABSENT_S
from splitledger.protocol.budget import SMALL_BYTES
from splitledger.trunk import shared_memory
from tests.simulation.test_lost_servers import training_on
from tests.simulation.test_recoveries import run_for
from tests.trunk.lone import OPENING, T0, T1, T2, Lone, alone
from tests.trunk.test_replica_guards import close_rounds, repairing

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


def test_a_job_that_waits_for_room_leaves_its_reserve_alone() -> None:
    with training_on(*"ab") as alliance:
        (short := alliance.servers[1]).free_bytes = 1 << 20
        run_for(alliance, 5)
        rows = len(short.disk.records.visible)
        run_for(alliance, 5)
        assert len(short.disk.records.visible) == rows


def test_what_a_full_disk_cannot_take_stays_out_of_uncounted_memory(tmp_path) -> None:
    with (
        mock.patch.object(shared_memory, "_reserve", side_effect=OSError(errno.ENOSPC, "full")),
        mock.patch.object(shared_memory, "allocate") as in_memory,
    ):
        shared_memory.allocate_aside(str(tmp_path), SMALL_BYTES + 1)
    assert not in_memory.called


@alone
async def test_replicas_that_were_made_for_an_absent_server_go_once_it_is_back(server: Lone):
    server.reads(*OPENING)
    close_rounds(server, 8)
    await repairing(server)
    share = {*server.blobs.held()}
    for _ in range(2 * int(ABSENT_S)):
        server.hears_of(T0, T1, T2)
        await asyncio.sleep(1)
    for _ in range(2 * int(ABSENT_S)):
        server.hears_of(*server.job.servers)
        await asyncio.sleep(1)
    assert {*server.blobs.held()} == share
