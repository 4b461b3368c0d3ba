"""Faults of the ledger and of the servers' disks that are known, and have no fix yet."""

import asyncio
from unittest import mock

import pytest

from splitledger.cluster import launcher
from splitledger.config.timing import MEMBER_PATIENCE_S
from splitledger.errors import FatalError
from splitledger.ledger.member import process, slow_leader
from splitledger.protocol.disk_needs import reserve_bytes
from splitledger.protocol.generations import AWAITED_LOG
from tests.trunk.lone import JOB, alone, started

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


@alone
async def test_a_run_stops_if_every_server_has_lost_the_log(_) -> None:
    cluster = mock.Mock(
        job=JOB, nodes=dict.fromkeys(JOB.servers, mock.Mock(is_paused=False, is_gone=False))
    )
    with mock.patch.object(launcher, "waiting_for", lambda _: AWAITED_LOG):
        watching = await started(launcher.Cluster._stop_if_beyond_repair(cluster), after_s=600)
    assert watching.done() and isinstance(watching.exception(), FatalError)


def test_a_full_server_leaves_a_member_beside_it_the_room_for_a_new_etcd() -> None:
    assert reserve_bytes(1 << 20, 1 << 20, 0) >= 128 << 20


@alone
async def test_a_member_keeps_an_etcd_whose_commits_take_two_seconds(_) -> None:
    member = object.__new__(process._Member)
    member._own = mock.AsyncMock(probe=lambda: asyncio.sleep(2, "committed"))
    vars(member).update(_others={}, _others_wait=False, _say_waiting=mock.Mock(), waiting_on=None)
    member._patience_s = MEMBER_PATIENCE_S
    assert await member._outlast_any_stall() is None


def test_a_leader_that_is_too_slow_to_be_timed_is_relieved() -> None:
    members = {f"ledger-{number}": mock.AsyncMock() for number in range(4)}
    for number, member in enumerate(members.values(), 1):
        member.status.return_value = mock.Mock(leader=1, header=mock.Mock(member_id=number))
    paces = [None, *(slow_leader._Pace(number, 0.001) for number in (2, 3, 4))]
    with mock.patch.object(slow_leader, "_pace_of", side_effect=paces):
        assert asyncio.run(slow_leader._relieve_if_slow("ledger-1", members))
