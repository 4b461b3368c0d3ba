"""A job that only absent hospitals could advance lets the next job run, and loses nothing."""

import asyncio
import contextlib
from pathlib import Path
from unittest import mock

import pytest

from splitledger.concurrency import Waits
from splitledger.installation import steward
from splitledger.installation.desk import Desk
from splitledger.protocol.notices import Answer, Close
from tests.installation.lonely import SITE, Lonelies, alliance, lonely, played
from tests.installation.served import Served
from tests.installation.test_steward import training

__all__ = ["alliance", "lonely"]  # fixtures


def test_a_job_gives_up_its_turn_and_goes_on_when_its_hospital_returns(tmp_path: Path) -> None:
    with Served(tmp_path, "studies = [32, 640]", "trunk_servers = 2") as served:
        present, away = served.job.hospitals
        served.serve()
        served.until_more_saved(away)
        served.kill(away)
        served.submit("second", "studies = [32]", approved_by=(present,))
        served.until("second", "finished")
        assert any("gives up its turn" in served.said_by(name) for name in served.job.servers)
        served.serve(away)
        first = served.until("first", "finished")
        assert (first["hospitals"], first["saved_steps"]) == ([present, away], 21)
        served.check("first", away)


@pytest.mark.parametrize("why", ["", "its serve calls", "it is paused"])
def test_a_job_keeps_its_turn_unless_its_hospital_is_absent(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch, why: str
) -> None:
    monkeypatch.setattr(steward, "LOOK_S", 0.001)
    monkeypatch.setattr(Desk, "has_called_since", lambda *_: why == "its serve calls")

    @played
    async def _() -> None:
        node = lonely("trunk-0")
        second = await node.hears_of_an_offer()
        await node.hears(SITE, Answer(second.run, "approved", bytes(16)))
        watch = steward._Watch(node.copy, mock.Mock(), node.first)
        watch.now = training(SITE)
        watch.now.paused = why == "it is paused"
        desk, close = Desk(node.copy, mock.Mock(), Waits(), bool), None
        own = steward.Steward(node.copy, mock.Mock(), desk, node.contacts, False)
        with contextlib.suppress(TimeoutError):
            close = await asyncio.wait_for(own._until_stalled(watch, 0), 0.3 if why else 30)
        assert close == (None if why else Close(node.first, 0, gives_way=True))
