"""A leader that is slow beside the other members hands over, and nothing is lost by that."""

import asyncio
import itertools
import random
import signal
from pathlib import Path
from unittest import mock

import pytest

from splitledger.ledger.gateway import Syncs
from splitledger.ledger.member import slow_leader
from splitledger.ledger.member.slow_leader import is_far_slower, keep_relieving, until_out_of_reach
from splitledger.system.concurrency import now_s, stop
from tests.ledger.rig import MEMBERS, running_rig, waited
from tests.trunk.lone import Lone, alone, started


@pytest.mark.parametrize(
    ("leader_s", "followers_s", "is_relieved"),
    [
        (0.4, [0.001, 0.02, 0.02], True),
        (0.4, [0.001, 0.02], True),  # while one member is down
        (0.5, [0.3, 0.4, 0.001], False),  # on an overloaded machine
        (0.2, [0.001, 0.2, 0.2], False),  # where all the zones are far apart
        (0.2, [0.001], False),  # which could be only the distance
        (0.05, [0.001, 0.001, 0.001], False),
    ],
)
def test_only_a_leader_that_alone_is_slow_is_relieved(leader_s, followers_s, is_relieved) -> None:
    assert is_far_slower(leader_s, followers_s) == is_relieved


@alone
async def test_two_members_with_a_slow_link_take_the_lead_ever_less_often(_: Lone) -> None:
    """The clock is simulated. The members' IDs are 1 to 4, and the link from 1 to 2 is slow."""
    leaders, taken_s = [1], []

    def way_s(own: int, other: int) -> float:
        return 0.2 if {own, other} == {1, 2} else 0.001

    def gateway(own: int, other: int) -> mock.Mock:
        async def status() -> mock.Mock:
            await asyncio.sleep(way_s(own, other))
            return mock.Mock(leader=leaders[-1], header=mock.Mock(member_id=other))

        async def hand_over(to: int) -> None:
            leaders.append(to)
            taken_s.append(now_s())

        syncs = mock.AsyncMock(return_value=Syncs(0, 0))
        return mock.Mock(status=status, syncs=syncs, hand_over=hand_over)

    with mock.patch.object(slow_leader, "random", random.Random(0)):
        for own in range(1, 5):
            members = {str(other): gateway(own, other) for other in range(1, 5)}
            await started(keep_relieving(str(own), members, lambda o=own: way_s(o, leaders[-1])))
        await asyncio.sleep(600)
    assert taken_s and sum(at_s > now_s() - 200 for at_s in taken_s) <= 2


def test_a_leader_that_is_too_slow_to_be_timed_is_relieved() -> None:
    members = {f"ledger-{number}": mock.AsyncMock() for number in range(4)}
    for number, member in enumerate(members.values(), 1):
        member.status.return_value = mock.Mock(leader=1, header=mock.Mock(member_id=number))
    paces = [None, *(slow_leader._Pace(number, 0.001) for number in (2, 3, 4))]
    with mock.patch.object(slow_leader, "_pace_of", side_effect=paces):
        assert asyncio.run(slow_leader._relieve_if_slow("ledger-1", members))


QUICK, THIN = [0.001, 0.02, 0.02, 0.2], [0.001, 5, 5, 5]


@pytest.mark.parametrize(
    ("leader", "before_s", "after_s", "gives_up"),
    [
        (1, QUICK, THIN, True),
        (2, QUICK, THIN, False),  # as the others do not wait for a follower
        (1, THIN, THIN, False),  # as each leader would give up in turn
        (1, QUICK, [0.001, 0.02, 5, 5], False),
        (1, [0.001, 0.02, 0.02, 99], THIN, False),  # as two cannot do without it
        (1, QUICK, [5] * 4, False),  # as on an overloaded machine
    ],
)
@alone
async def test_only_a_leader_whose_own_link_turns_thin_gives_up(
    _: Lone, leader, before_s, after_s, gives_up
) -> None:
    """The first member asks the four, which take these times to answer."""
    answers_s = [*before_s]

    def gateway(number: int) -> mock.Mock:
        status = mock.Mock(leader=leader, header=mock.Mock(member_id=number))
        return mock.Mock(status=lambda: asyncio.sleep(answers_s[number - 1], status))

    members = {str(number): gateway(number) for number in range(1, 5)}
    watching = await started(until_out_of_reach("1", members), after_s=30)
    assert not watching.done()
    answers_s[:] = after_s
    await asyncio.sleep(1.5 if gives_up else 60)
    assert watching.done() == gives_up


@waited
async def test_a_leader_that_runs_in_bursts_is_relieved(tmp_path: Path) -> None:
    async with running_rig(tmp_path) as rig, asyncio.timeout(180):
        slow, entries = await rig.leader(), []

        async def stutter() -> None:
            """Its pauses are too short for Raft to replace it."""
            while True:
                rig.signal(signal.SIGSTOP, paused := slow)
                try:
                    await asyncio.sleep(0.4)
                finally:
                    rig.signal(signal.SIGCONT, paused)
                await asyncio.sleep(0.05)

        def times_relieved(member: str) -> int:
            return sum(rig.output(name).count(f"taken the lead from {member},") for name in MEMBERS)

        stuttering, before = asyncio.create_task(stutter()), times_relieved(slow)
        for number in itertools.count():
            entries.append(b"entry %d" % number)
            await rig.commit(entries[-1])
            if times_relieved(slow) > before:
                break
            if number % 20 == 19 and (leader := await rig.leader()) != slow:
                await asyncio.sleep(2)  # a hand-over is logged once the slow member has answered
                if times_relieved(slow) == before:  # on a busy machine, Raft has replaced it
                    slow, before = leader, times_relieved(leader)
        await stop(stuttering)
        assert await rig.leader() != slow
        await rig.assert_log(*entries)
