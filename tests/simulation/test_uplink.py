"""How one hospital's uploads follow each other, in the simulator's exact time."""

import asyncio
import itertools
import statistics
from typing import NamedTuple

import pytest

from splitledger.config.job import Job
from splitledger.hospital.boundary import Exchange, Outlet
from splitledger.hospital.lanes import Way
from splitledger.protocol.messages import Activations
from splitledger.system.concurrency import now_s
from tests.simulation.test_scheduling import training

ROUND_TRIP_S = 0.02  # of the simulated links


class Upload(NamedTuple):
    granted_s: float
    began_s: float
    ended_s: float


def uploads_of(length_s: float, patch: pytest.MonkeyPatch) -> list[Upload]:
    ask, send, granted_s, uploads = Exchange.ask, Outlet.send, {}, []

    note = Way.note

    async def noting_the_grant(self, request):
        answer = await ask(self, request)
        granted_s[self._outlet] = now_s()
        return answer

    async def slowly(self, message, parcel=None, turn=None):
        if not isinstance(message, Activations):
            await send(self, message, parcel, turn)
            return

        async def in_its_turn() -> None:
            await turn()
            began_s.append(now_s())
            await asyncio.sleep(length_s)

        began_s = []
        await send(self, message, parcel, in_its_turn)
        uploads.append(Upload(granted_s[self], *began_s, now_s()))

    patch.setattr(Exchange, "ask", noting_the_grant)
    patch.setattr(Way, "note", lambda way, _, is_in_pieces: note(way, length_s, is_in_pieces))
    patch.setattr(Outlet, "send", slowly)
    with training(Job(studies=(32_000,))) as alliance:
        alliance.world.run(lambda: len(uploads) >= 30)
    return uploads


def test_a_quick_link_waits_for_no_grant_and_carries_one_upload_at_a_time(monkeypatch) -> None:
    uploads = uploads_of(0.3, monkeypatch)
    pauses_s = [later.began_s - earlier.ended_s for earlier, later in itertools.pairwise(uploads)]
    assert min(pauses_s) >= 0
    assert statistics.median(pauses_s) < ROUND_TRIP_S / 10


def test_on_a_thin_link_no_lease_runs_while_an_earlier_step_goes_up(monkeypatch) -> None:
    uploads = uploads_of(3.0, monkeypatch)
    assert all(later.granted_s > earlier.ended_s for earlier, later in itertools.pairwise(uploads))
