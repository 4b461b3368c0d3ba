"""A leader that is slow beside the other members hands over, and nothing is lost by that."""

import asyncio
import itertools
import signal
from pathlib import Path

import pytest

from splitledger.concurrency import stop
from splitledger.ledger.member.slow_leader import is_far_slower
from tests.ledger.rig import MEMBERS, running_rig, waited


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

        stuttering = asyncio.create_task(stutter())
        for number in itertools.count():
            entries.append(b"entry %d" % number)
            await rig.commit(entries[-1])
            if any(f"taken the lead from {slow}," in rig.output(name) for name in MEMBERS):
                break
            if number % 20 == 19:  # on a busy machine, Raft may have replaced it after all
                slow = await rig.leader()
        await stop(stuttering)
        assert await rig.leader() != slow
        await rig.assert_log(*entries)
