"""A hospital that asks about newcomers holds to that itself, although no queue has heard of it."""

import functools
from pathlib import Path

import pytest

from splitledger.config.policy import Policy
from splitledger.hospital.welcome import Welcome
from splitledger.protocol.entries import Admit, Retire, encode
from splitledger.system.concurrency import race
from tests.boundary import scene

NEW = "hospital-1"


@pytest.mark.parametrize("way_out", ["approve", "retire"])
def test_no_step_begins_beside_a_newcomer_who_is_not_approved(tmp_path: Path, way_out) -> None:
    async def story(stage: scene.Scene) -> None:
        welcome, told = Welcome(stage.credentials, scene.RUN), []

        def unwelcome(names: list[str]) -> list[str]:
            told.append(names)
            return welcome.lacking_for(Policy(ask_about_newcomers=True), names)

        async def meanwhile() -> None:
            await stage.until(lambda: stage.state.accounts[scene.SITE].incarnation)
            await stage.until(functools.partial(lambda heard: len(told) > heard + 1, len(told)))
            assert "Activations" not in stage.record.sent and welcome.awaited() == [NEW]
            assert not welcome.lacking_for(Policy(), [NEW])
            if way_out == "approve":
                welcome.approve(NEW)
            else:
                await stage.ledger.append(encode(Retire(NEW)))
            await stage.until(lambda: stage.state.saved)

        await stage.until(lambda: stage.state.terms)
        await stage.ledger.append(encode(Admit(NEW, 32)))
        await stage.until(lambda: NEW in stage.state.accounts)
        await race(stage.hospital(unwelcome=unwelcome), meanwhile())

    scene.play(tmp_path, story)
