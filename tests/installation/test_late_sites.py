"""A job that only hospitals on an earlier wire could advance gives the others their models."""

import math

import pytest

from splitledger.protocol.entries import TRUNK, Mark
from splitledger.protocol.messages import Sighting
from splitledger.protocol.notices import Answer
from splitledger.protocol.snapshots import Snapshot
from tests.installation.lonely import SITE, Lonelies, alliance, lonely, played
from tests.installation.test_lifecycle import training
from tests.installation.watching import Watcher

__all__ = ["alliance", "lonely"]  # fixtures

LATE = "hospital-1"


def left_to_the_late(sighting: Sighting, own_steps: int = 9, **more: object):
    status = training(SITE, LATE, saved=own_steps, steps_left=9, stopped=False, **more)
    status.saved_by_hospital[SITE], status.releases = own_steps, {LATE: sighting}
    return status


@pytest.mark.parametrize(
    ("sighting", "own_steps", "snapshot_at", "is_marked"),
    [
        (Sighting("", 5, shares_wire=False), 9, 4, True),
        (Sighting("", 5, shares_wire=False), 9, 9, False),
        (Sighting("", 5, shares_wire=False), 8, 4, False),
        (Sighting("", 500, shares_wire=False), 9, 4, False),  # and has since been upgraded
        (Sighting("", 5), 9, 4, False),
    ],
)
def test_a_snapshot_is_taken_once_the_others_have_trained_all_their_steps(
    lonely: Lonelies, sighting: Sighting, own_steps: int, snapshot_at: int, is_marked: bool
) -> None:
    @played
    async def _() -> None:
        watcher, earlier = Watcher(lonely("trunk-0")), [Snapshot(snapshot_at, False, 1, [])]
        await watcher.sees_for(20, lambda: left_to_the_late(sighting, own_steps, snapshots=earlier))
        assert {*watcher.orders} == ({Mark(1)} if is_marked else set())


@pytest.mark.parametrize("awaited", [[LATE], [LATE, SITE], [LATE, TRUNK]])
def test_the_job_keeps_its_turn_until_that_snapshot_has_the_others_parts(
    lonely: Lonelies, awaited: list[str]
) -> None:
    @played
    async def _() -> None:
        node = lonely("trunk-0")
        await node.hears(SITE, Answer((await node.hears_of_an_offer()).run, "approved", bytes(16)))
        watcher, snapshots = Watcher(node), [Snapshot(9, False, 1, awaited)]
        watcher.api.called_s[SITE] = math.inf
        status = left_to_the_late(Sighting("", shares_wire=False), snapshots=snapshots)
        assert bool(await watcher.sees_for(600, lambda: status)) == (awaited == [LATE])
