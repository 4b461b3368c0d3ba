"""An operator's key can add only so many jobs to the queue, and pushes out no other job."""

import asyncio
import contextlib
import shutil
from pathlib import Path
from unittest import mock

import pytest

from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.errors import BadInputError
from splitledger.identity.authorities import Authorities
from splitledger.identity.certificates import Certificate
from splitledger.identity.credentials import Credentials, read_key
from splitledger.installation import commands
from splitledger.installation import copy as copies
from splitledger.installation.contacts import Contacts
from splitledger.installation.desk import Desk
from splitledger.installation.duties import Duty
from splitledger.protocol.notices import Answer, Began, Notice, Offer, Plan, Removed, signed
from splitledger.protocol.ports import DeclinedError
from tests.clusters import write_job
from tests.installation.test_duties import SITE, Lonelies, Lonely, alliance, lonely, played
from tests.installation.test_stolen_keys import compares, revoking

__all__ = ["alliance", "lonely"]  # fixtures

MOST = 5


@pytest.fixture(autouse=True)
def few_offers(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(copies, "MOST_OFFERS", MOST)


def offer(who: Credentials, first: str, name: str, attempt: int = 1) -> Notice:
    plan = Plan(first, name, "studies = [64]", "stand-in", {}, {})
    certificate = Certificate.read(who.certificate).der
    return signed(Offer(plan.run, attempt, plan), certificate, read_key(who.key))


async def taken(server: Lonely, *notices: Notice) -> int:
    """How many the server confirms, if the operator hands it all of them at once."""
    desk, channel = Desk(server.copy), mock.AsyncMock(peer=OPERATOR)

    async def hand(notice: Notice) -> None:
        with contextlib.suppress(DeclinedError):
            await desk.answer(channel, notice)

    await asyncio.gather(*map(hand, notices))
    return channel.send.call_count


def test_a_flood_of_offers_is_cut_off_and_costs_no_real_job(
    lonely: Lonelies, alliance: RunFolder, tmp_path: Path
) -> None:
    @played
    async def _() -> None:
        server, other = lonely("trunk-0"), lonely("trunk-1")
        stolen, first = Credentials(alliance.credentials(OPERATOR)), server.first
        assert await taken(other, offer(stolen, first, "real"))
        assert await taken(server, *(offer(stolen, first, f"junk-{n}") for n in range(50))) == MOST

        handing = mock.AsyncMock(peer="trunk-1")
        await Desk(server.copy).answer(handing, offer(stolen, first, "real"))
        await compares(other, server)
        assert server.copy.held == other.copy.held and server.copy.queue.named("real")
        assert await taken(server, offer(stolen, first, "real", attempt=2))  # as by `retry`

        authorities = Authorities(shutil.copytree(alliance.authorities, tmp_path / "authorities"))
        renewed = authorities.issue(OPERATOR, tmp_path / "renewed")
        assert await taken(server, offer(renewed, first, "next"))

        assert not await taken(server, offer(stolen, first, "more"))
        for name in "junk-0", "junk-1":
            await server.hears(OPERATOR, Removed(server.copy.queue.named(name)[0].run, 1))
        assert await taken(server, offer(stolen, first, "more"))


async def floods(node: Lonely, alliance: RunFolder, count: int) -> list[str]:
    """As a thief can who also has a server's key. Returns the runs."""
    stolen = Credentials(alliance.credentials(OPERATOR))
    offers = [offer(stolen, node.first, f"job-{n}") for n in range(count)]
    await node.copy.take(offers)
    return [each.statement.run for each in offers]


def revokes(node: Lonely, alliance: RunFolder, home: Path) -> None:
    for name in OPERATOR, "trunk-1":
        node.copy.take_lists(revoking(name, alliance, home / f"{node.copy.config.name}-{name}"))


def test_a_flood_of_offers_is_set_aside_with_the_key_that_signed_it(
    lonely: Lonelies, alliance: RunFolder, tmp_path: Path
) -> None:
    @played
    async def _() -> None:
        node = lonely("trunk-0")
        approved, declined, begun, later, *_ = await floods(node, alliance, 50)
        await node.hears(SITE, Answer(approved, "approved", bytes(16)))
        await node.hears(SITE, Answer(declined, "declined", bytes(16)))
        await node.hears("trunk-1", Began(begun, 1, 1))
        revokes(node, alliance, tmp_path)
        assert node.copy.queue.by_run.keys() == {node.first, approved}
        assert node.as_server()._job(Duty(begun, 1)).is_waiting  # whose process is yet to end

        await node.hears(SITE, Answer(later, "approved", bytes(16)))
        assert node.copy.queue.by_run.keys() == {node.first, approved, later}
        assert commands.job_named(node.copy, "job-49").unanswered == [SITE]


def test_no_offer_is_set_aside_if_an_operator_could_have_made_them_all(
    lonely: Lonelies, alliance: RunFolder, tmp_path: Path
) -> None:
    @played
    async def _() -> None:
        runs = await floods(node := lonely("trunk-0"), alliance, MOST)
        revokes(node, alliance, tmp_path)
        assert node.copy.queue.by_run.keys() == {node.first, *runs}


@pytest.mark.xfail(strict=True, reason="No node can tell which of the offers are real.")
def test_a_flood_of_offers_leaves_the_disk(
    lonely: Lonelies, alliance: RunFolder, tmp_path: Path
) -> None:
    @played
    async def _() -> None:
        await floods(node := lonely("trunk-0"), alliance, 50)
        revokes(node, alliance, tmp_path)
        assert len([*node.copy.kit.queue.glob("*.notice")]) < 50


def test_submit_refuses_a_job_for_which_the_queue_has_no_room(
    alliance: RunFolder, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    copy = commands.open_copy(shutil.copytree(alliance.root, tmp_path / "own"))
    monkeypatch.setattr(Contacts, "with_each", mock.AsyncMock(return_value=[*copy.servers]))
    own, first = copy.credentials, copy.config.run
    asyncio.run(copy.take([offer(own, first, f"job-{n}") for n in range(MOST - 1)]))
    write_job(tmp_path, "studies = [64]")
    for _ in range(2):  # a command may be given again
        commands.submit(copy, tmp_path / "job.toml", "last")
    with pytest.raises(BadInputError, match="Remove some"):
        commands.submit(copy, tmp_path / "job.toml", "more")
    assert not copy.queue.named("more")
