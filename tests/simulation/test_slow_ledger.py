"""A ledger that is slow for every server is no reason to elect another coordinator."""

import asyncio

import pytest

from splitledger.config.job import MEMBERS
from tests.simulation.ledger import FakeLedger
from tests.simulation.test_cut_links import between, cut, speed, training


def slow_the_ledger(monkeypatch, commit_s: float) -> None:
    append = FakeLedger.append

    async def slowly(ledger: FakeLedger, proposal: bytes) -> int:
        await asyncio.sleep(commit_s * ledger._log.world.chance.uniform(0.75, 1.25))
        return await append(ledger, proposal)

    monkeypatch.setattr(FakeLedger, "append", slowly)


@pytest.mark.parametrize("commit_s", [1.5, 3.0])
def test_the_coordinator_stays_while_every_commit_is_slow(monkeypatch, commit_s: float) -> None:
    with training("abc") as alliance:
        slow_the_ledger(monkeypatch, commit_s)
        assert speed(alliance, 60)
        assert not alliance.world.seen["coordinator elected"]


def test_one_that_is_cut_from_such_a_ledger_is_still_replaced(monkeypatch) -> None:
    with training("abc") as alliance:
        slow_the_ledger(monkeypatch, 1.5)
        cut(alliance, between(["trunk-0"], [*MEMBERS]))
        speed(alliance, 15)
        assert speed(alliance, 15)


@pytest.mark.parametrize("stall_s", [1.4, 1.6, 2.3, 7.5])
def test_the_coordinator_stays_when_the_ledger_has_stood_still(stall_s: float) -> None:
    """As in a renewal. A server whose next commit was quick once blamed the coordinator."""
    with training("abca") as alliance:
        alliance.log.outages += 1
        speed(alliance, stall_s)
        alliance.log.outages -= 1
        assert speed(alliance, 3)
        assert not alliance.world.seen["coordinator elected"]
