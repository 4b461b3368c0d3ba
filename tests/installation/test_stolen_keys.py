"""After a revocation the alliance runs jobs and uses its models, whatever the thief has signed."""

import asyncio
import contextlib
import shutil
from pathlib import Path
from unittest import mock

import msgspec
import pytest

from splitledger.concurrency import Waits
from splitledger.config.folder import OPERATOR, RunFolder, node_file_in
from splitledger.errors import BadInputError
from splitledger.identity.authorities import Authorities
from splitledger.installation import commands, consent, desk, duties, leaving, serving, steward
from splitledger.installation.contacts import Contacts
from splitledger.installation.copy import Copy
from splitledger.protocol.entries import encode
from splitledger.protocol.messages import AskQueue, QueueNews, Revoked
from splitledger.protocol.notices import (
    Began,
    Ended,
    Grown,
    Offer,
    Reached,
    Removed,
    ServerReport,
    Statement,
)
from splitledger.protocol.steps import MOST_NUMBER
from splitledger.storage.files import make_folder
from splitledger.storage.ownership import own_records
from tests.clusters import splitledger, wait_until
from tests.installation.served import OWN_NETWORK, Served
from tests.installation.test_duties import SERVERS, SITE, Lonelies, Lonely, alliance, lonely, played

__all__ = ["alliance", "lonely"]  # fixtures


def says(kit: Path, *statements: Statement) -> None:
    async def say() -> None:
        with Contacts(copy, kit / "unused") as contacts:
            await contacts.compare_with_all()
            for statement in statements:
                while not await contacts.say(statement):
                    await asyncio.sleep(0.2)

    copy = Copy(node_file_in(kit))
    asyncio.run(say())


def test_jobs_run_and_models_are_used_once_a_thief_and_all_old_keys_are_revoked(tmp_path) -> None:
    with Served(tmp_path, "studies = [64]", "trunk_servers = 2", OWN_NETWORK) as kits:
        kits.serve()
        first = kits.until("first", "finished")["run"]
        kits.submit("next", "studies = [64]", OWN_NETWORK)
        later = kits.shown("next")["run"]
        says(
            shutil.copytree(kits.kit("trunk-1"), tmp_path / "stolen"),
            Began(first, MOST_NUMBER, MOST_NUMBER),
            Ended(first, MOST_NUMBER, "", (), MOST_NUMBER),
            Reached(first, MOST_NUMBER, MOST_NUMBER, MOST_NUMBER),
            Ended(later, 1, "", (), MOST_NUMBER),
            Grown(later, 1000),
            ServerReport(later, 1, MOST_NUMBER, "broken"),
        )
        for server in kits.job.servers:  # so that only the logs can say how the jobs stand
            kits.enrol(server)
            splitledger("certificate", "revoke", kits.root, server, "--keep-newest")

        wait_until(lambda: kits.shown("next").get("state") == "waiting")
        splitledger("approve", kits.kit(SITE), "next")
        assert kits.until("next", "finished")["hospitals"] == [SITE]
        wait_until(lambda: kits.shown("first").get("hospitals") == [SITE])
        assert kits.shown("first")["saved_steps"] == 2
        splitledger("evaluate", kits.kit(SITE))


def revoking(name: str, alliance: RunFolder, home: Path) -> Revoked:
    authorities = Authorities(shutil.copytree(alliance.authorities, home / "authorities"))
    authorities.revoke(name, authorities.issued(name))
    return authorities.revoked()


async def compares(node: Lonely, server: Lonely) -> None:
    """Without a network. The server is handed nothing."""

    @contextlib.asynccontextmanager
    async def opened(_: str, asked: AskQueue, longest_s: float):
        await answering._tell(sent := mock.AsyncMock(), asked)
        news, payload = sent.send.call_args.args
        assert len(payload) < desk._PAGE_BYTES + 2000
        yield mock.AsyncMock(
            **{"receive.return_value": news, "receive_payload.return_value": payload}
        )

    answering, contacts = desk.Desk(server.copy), node.contacts
    contacts.opened, contacts._hand = opened, mock.AsyncMock()
    contacts.revoked = mock.AsyncMock(return_value=server.contacts.network.trust.revocations.lists)
    await contacts._compare(server.copy.config.name)


@pytest.mark.parametrize("has_begun", [False, True])
def test_a_job_is_deleted_only_once_no_server_can_begin_it_again(
    lonely: Lonelies, has_begun: bool
) -> None:
    @played
    async def _() -> None:
        node, *others, cut_off = map(lonely, SERVERS)

        async def is_kept() -> bool:
            await node.as_server()._settle_removals()
            await duties.Node(node.copy, node.contacts, "text")._see_to_duties()
            return model.exists()

        async with own_records(node.state, f"a trunk server of run {node.first}", Waits()):
            (model := make_folder(node.state / "snapshots") / "0.safetensors").touch()
        for each in others:
            await each.hears("trunk-0", Ended(node.first, 0, "broken", (SITE,)))
            await each.hears(OPERATOR, Removed(node.first, 0))
            await each.hears("trunk-1", Removed(node.first, 0, is_final=True))
            await compares(node, each)
        await compares(node, cut_off)
        assert await is_kept()

        await cut_off.hears(OPERATOR, Offer(node.first, 1, None))
        if has_begun:
            await cut_off.hears("trunk-3", Began(node.first, 1, 1))
            await cut_off.hears("trunk-3", Ended(node.first, 1, "", (SITE,), final_position=9))
        await cut_off.hears(OPERATOR, Removed(node.first, 0))
        await compares(node, cut_off)
        assert await is_kept() == has_begun
        late = await node.hears("trunk-3", Began(node.first, 1, 2))  # from a disk that was lost
        assert late.is_removed != has_begun


def test_a_server_begins_no_job_while_it_stores_the_removal(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        node, other = lonely("trunk-0"), lonely("trunk-1")
        job = await node.hears(OPERATOR, Offer(node.first, 1, None))
        await other.hears(OPERATOR, Removed(node.first, 0))
        storing = node.copy.take([*other.copy.held.values()])
        await asyncio.gather(storing, steward._begin(node.copy, node.contacts, job))
        assert node.copy.queue.by_run[node.first].is_removed


def test_a_site_that_refills_a_falsely_ended_job_trains_when_it_goes_on(
    lonely: Lonelies, alliance: RunFolder, tmp_path: Path
) -> None:
    @played
    async def _() -> None:
        node = lonely(SITE)
        site = serving._Site(node.copy, node.contacts, "text", None)
        await node.hears_that_first_has_finished()
        site._lacking[node.first] = 1.0
        [refill] = site._duties()
        node.copy.take_lists(revoking("trunk-0", alliance, tmp_path))
        await node.hears("trunk-1", node.copy.queue.jobs[0].denial)
        await site._finish(refill, is_retired=False)
        [training] = site._duties()
        assert training != refill


def test_a_site_signs_its_answers_again_once_its_old_key_is_revoked(
    lonely: Lonelies, alliance: RunFolder, tmp_path: Path
) -> None:
    @played
    async def _() -> None:
        node = lonely(SITE)
        job = await node.hears_that_a_job_has_begun()
        await node.copy.say(answer := consent.answer(node.copy, job, "approved"))
        node.copy.take_lists(revoking(SITE, alliance, tmp_path))
        Authorities(tmp_path / "authorities").issue(SITE, node.copy.credentials.folder)
        await serving._Site(node.copy, node.contacts, "text", None)._answer()
        assert [each.statement for each in node.copy.held.values()].count(answer) == 2
        assert not node.copy.queue.by_run[job.run].doubted_answers


def test_an_operator_without_the_authority_removes_nothing(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        copy = lonely(SITE).copy
        for command in (
            commands.remove(copy, "first", is_confirmed=True),
            leaving.retire(copy, "trunk-0"),
            leaving.drain(copy, "trunk-0", 0, lambda: None),
        ):
            with pytest.raises(BadInputError, match="lacks the keys in authorities/"):
                await command


def test_a_long_queue_is_told_in_pages_and_after_the_revocations(
    lonely: Lonelies, alliance: RunFolder, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(desk, "_PAGE_BYTES", 1)

    @played
    async def _() -> None:
        node, server = lonely("trunk-1"), lonely("trunk-2")
        job = await server.hears_that_a_job_has_begun()
        await server.hears("trunk-0", Ended(job.run, 1, "", (), MOST_NUMBER))
        await server.hears(OPERATOR, Offer(job.run, 2, job.plan))
        await server.contacts.network.trust.revocations.take(
            revoking("trunk-0", alliance, tmp_path)
        )
        server.copy.read_again()
        await compares(node, server)
        assert node.copy.held == server.copy.held
        assert Copy(node.copy.node_file).queue.by_run[job.run].doubted_ends


def test_a_notice_that_cannot_be_read_is_never_kept_and_hides_no_other(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        node, server, channel = lonely("trunk-0"), lonely("trunk-1"), mock.AsyncMock()
        with pytest.raises(BadInputError, match="No node could read"):
            await server.copy.say(Grown(node.first, 1001))
        await server.hears_that_first_has_finished()
        [sound] = server.copy.held.values()
        odd = msgspec.structs.replace(sound, statement=Grown(node.first, 1001))
        channel.receive.return_value = QueueNews(bytes(8), 0, {}, 0, "")
        channel.receive_payload.return_value = encode([odd, sound])
        node.contacts.opened = lambda *_: contextlib.nullcontext(channel)
        await node.contacts._compare("trunk-1")
        assert node.copy.held == server.copy.held
