"""The ledger keeps working on slow disks. The clock is simulated."""

import asyncio
import itertools
from pathlib import Path
from unittest import mock

import pytest

from splitledger.config.job import MEMBERS
from splitledger.config.timing import MEMBER_PATIENCE_S
from splitledger.ledger.member import etcd, process
from splitledger.ledger.member.pace import Pace
from tests.trunk.lone import alone, started


def member_whose_commits_take(commit_s: float, raft_indices=None) -> process._Member:
    indices = raft_indices or itertools.repeat(7)
    own = mock.Mock(probe=lambda: asyncio.sleep(commit_s, "committed"))
    own.status = lambda: asyncio.sleep(0.01, mock.Mock(raft_index=next(indices)))
    member = object.__new__(process._Member)
    vars(member).update(_watched={}, _others_wait=False, _say_waiting=mock.Mock(), waiting_on=None)
    vars(member).update(_own=own, _patience_s=MEMBER_PATIENCE_S, _has_voted=True, _pace=Pace())
    return member


@alone
async def test_a_member_keeps_an_etcd_whose_commits_take_two_seconds(_) -> None:
    assert await member_whose_commits_take(2)._outlast_any_stall() is None


@alone
async def test_only_a_cluster_that_commits_nothing_is_given_up(_) -> None:
    assert await member_whose_commits_take(30, itertools.count())._outlast_any_stall() is None
    assert "not committed for 8 s" in await member_whose_commits_take(30)._outlast_any_stall()


@alone
async def test_a_member_keeps_a_busy_etcd_whose_late_answers_show_progress(_) -> None:
    member, indices = member_whose_commits_take(30), itertools.count()
    member._own.status = lambda: asyncio.sleep(2, mock.Mock(raft_index=next(indices)))
    assert await member._outlast_any_stall() is None


@alone
async def test_a_member_keeps_an_etcd_that_takes_a_minute_to_start_on_its_slow_disk(_) -> None:
    member = member_whose_commits_take(65)
    vars(member).update(_has_voted=False, _others_wait=True, _pace=Pace(1))
    assert await member._outlast_any_stall() is None


@alone
async def test_a_new_etcd_is_kept_for_as_long_as_the_others_commit_with_its_vote(_) -> None:
    async def verdict(raft_indices, others_wait: bool) -> str | None:
        member, other = member_whose_commits_take(600), member_whose_commits_take(2, raft_indices)
        vars(member).update(_has_voted=False, _others_wait=others_wait, _watched={"b": other._own})
        return await member._outlast_any_stall()

    assert await verdict(itertools.count(), others_wait=True) is None
    assert "not committed" in await verdict(itertools.repeat(7), others_wait=True)
    assert "not committed" in await verdict(itertools.count(), others_wait=False)


@pytest.mark.parametrize(
    ("syncs_s", "election_ms"),
    [
        ([0.001, 0.001, 0.001, 1], 700),  # as the other three commit without it
        ([0.001, 0.001, 1], 4000),
        ([0.001, 0.001, 1, 2], 4000),
        ([0.3] * 4, 700),
        ([99] * 4, 40_000),
    ],
)
def test_a_new_cluster_gives_its_quorum_the_time_to_vote(syncs_s, election_ms) -> None:
    config = mock.MagicMock(credentials="", listen="127.0.0.1:1", listen_peer="127.0.0.1:2")
    config.name, config.members = MEMBERS[0], dict.fromkeys(MEMBERS, mock.Mock())
    cluster = etcd.Cluster({config.name: "url"}, "token", Pace.of(syncs_s))
    assert etcd.flags(config, Path(), cluster)["election-timeout"] == election_ms


@alone
async def test_the_long_timeouts_end_once_the_disks_are_quick_again(_) -> None:
    member, usual = member_whose_commits_take(1), member_whose_commits_take(0)
    for each, sync_s in (member, 1), (usual, 0):
        each._pace, each._commits_s, each._config = (
            Pace(sync_s),
            [sync_s],
            mock.Mock(members=MEMBERS),
        )
        each._config.name = MEMBERS[0]
    never = await started(usual._until_quick_again())
    ending = await started(member._until_quick_again(), after_s=600)
    assert not ending.done()
    member._commits_s.append(0.01)
    member._watched["rejoining"] = other = mock.Mock(probe=asyncio.Event().wait)
    await asyncio.sleep(600)
    assert not ending.done()
    other.probe = mock.AsyncMock()
    assert "quick again" in await asyncio.wait_for(ending, 100) and not never.done()
