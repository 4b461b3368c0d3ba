"""Faults of the ledger and of the servers' disks that are known, and have no fix yet."""

import asyncio
from unittest import mock

import pytest

from splitledger.config.timing import MEMBER_PATIENCE_S
from splitledger.ledger.member import process, slow_leader
from tests.trunk.lone import alone

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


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
