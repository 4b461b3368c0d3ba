"""Several stolen keys, or a liar, meet a kept job, a full disk, an old disk or a lost one."""

import asyncio
import contextlib
import errno
import io
import shutil
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger import cli
from splitledger.concurrency import Waits
from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.config.policy import Policy
from splitledger.errors import BadInputError, FatalError
from splitledger.identity.authorities import Authorities
from splitledger.installation import children, commands, consent, duties, serving
from splitledger.installation.contacts import Contacts
from splitledger.installation.copy import Copy
from splitledger.installation.duties import Duty
from splitledger.protocol.notices import Answer, Began, Inheritance, Offer, Plan, Removed
from splitledger.protocol.queue import Queued
from splitledger.protocol.steps import Blob
from splitledger.storage.files import make_folder
from splitledger.storage.ownership import own_records
from tests.installation.test_duties import SERVERS, SITE, Lonelies, Lonely, alliance, lonely, played
from tests.installation.test_stolen_keys import compares, revoking

__all__ = ["alliance", "lonely"]  # fixtures


@pytest.mark.parametrize("has_heard_of_the_retry", [True, False])
def test_two_stolen_keys_make_no_server_delete_a_job_that_is_kept(
    lonely: Lonelies, alliance: RunFolder, tmp_path: Path, has_heard_of_the_retry: bool
) -> None:
    """The server has heard either that the removal came too late, or that a key is revoked."""

    @played
    async def _() -> None:
        node, *others = nodes = [*map(lonely, SERVERS)]
        async with own_records(node.state, f"a trunk server of run {node.first}", Waits()):
            (model := make_folder(node.state / "snapshots") / "0.safetensors").touch()
        for each in nodes:
            await each.hears(OPERATOR, Removed(node.first, 0))
        if has_heard_of_the_retry:
            await node.hears(OPERATOR, Offer(node.first, 1, None))
            await node.hears("trunk-3", Began(node.first, 1, 1))
            for each in others:
                await compares(node, each)
        else:
            node.copy.take_lists(revoking("trunk-1", alliance, tmp_path))
        for stolen in "trunk-1", "trunk-2":
            await node.hears(stolen, Removed(node.first, 0, is_final=True))
        await node.as_server()._settle_removals()
        await duties.Node(node.copy, node.contacts, "text")._see_to_duties()
        assert model.exists() and "trunk-0" not in node.copy.queue.jobs[0].settled_by


def test_a_server_calls_a_removal_final_again_once_a_key_that_did_so_is_revoked(
    lonely: Lonelies, alliance: RunFolder, tmp_path: Path
) -> None:
    @played
    async def _() -> None:
        node, *others = nodes = [*map(lonely, SERVERS)]
        for each in nodes:
            await each.hears(OPERATOR, Removed(node.first, 0))
        for each in others:
            await compares(node, each)
        for server in "trunk-1", "trunk-2":
            await node.hears(server, Removed(node.first, 0, is_final=True))
        node.copy.take_lists(revoking("trunk-1", alliance, tmp_path))
        await node.as_server()._settle_removals()
        assert node.copy.queue.jobs[0].settled_by == {"trunk-0", "trunk-2"}


@pytest.mark.parametrize("has", ["deleted it", "called it final", "kept it"])
def test_a_removal_that_revoked_keys_called_final_stands_only_if_a_server_has_gone_by_it(
    lonely: Lonelies, alliance: RunFolder, tmp_path: Path, has: str
) -> None:
    @played
    async def _() -> None:
        node, *others = nodes = [*map(lonely, SERVERS)]

        async def hears_it_called_final() -> None:
            for server in "trunk-0", "trunk-1":  # which may be a thief, even in its own name
                await node.hears(server, Removed(node.first, 0, is_final=True))

        for each in nodes:
            await each.hears(OPERATOR, Removed(node.first, 0))
        if has == "deleted it":
            await hears_it_called_final()
            await duties.Node(node.copy, node.contacts, "text")._see_to_duties()
        elif has == "called it final":
            for each in others:
                await compares(node, each)
            await node.as_server()._settle_removals()
        await node.hears(OPERATOR, Offer(node.first, 1, None))
        await node.hears("trunk-3", Began(node.first, 1, 1))
        await hears_it_called_final()
        await duties.Node(node.copy, node.contacts, "text")._see_to_duties()

        node.copy.take_lists(revoking("trunk-0", alliance, tmp_path))
        authorities = Authorities(tmp_path / "authorities")
        authorities.revoke("trunk-1", authorities.issued("trunk-1"))
        node.copy.take_lists(authorities.revoked())
        authorities.issue("trunk-0", node.copy.credentials.folder)
        await node.as_server()._settle_removals()
        assert node.copy.queue.by_run[node.first].is_removed == (has != "kept it")


def test_a_server_that_was_too_full_to_store_an_offer_holds_up_no_removal_of_that_job(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch
) -> None:
    @played
    async def _() -> None:
        full, other = map(lonely, SERVERS[:2])
        no_room = mock.Mock(side_effect=OSError(errno.ENOSPC, "No space left on device"))
        kept, job = await other.hears_of_an_offer(), await other.hears_that_a_job_has_begun()
        await other.hears(OPERATOR, Removed(job.run, job.attempt))
        with monkeypatch.context() as meanwhile:
            meanwhile.setattr(full.copy, "_write", no_room)
            with pytest.raises(OSError, match="No space"):
                await compares(full, other)
            await compares(other, full)
        removal = other.copy.queue.by_run[job.run].removal
        assert "trunk-0" not in other.contacts.unaware_of(removal)
        assert kept.run not in full.copy.queue.by_run
        full.copy.read_again()
        assert Copy(full.copy.node_file).queue.by_run[job.run].is_removed


@pytest.mark.parametrize("has_begun", [True, False])
def test_a_site_with_a_new_disk_counts_a_job_whose_approval_a_thief_has_replaced(
    lonely: Lonelies, alliance: RunFolder, tmp_path: Path, has_begun: bool
) -> None:
    @played
    async def _() -> None:
        site, server = lonely(SITE), lonely("trunk-0")
        job = await (server.hears_that_a_job_has_begun if has_begun else server.hears_of_an_offer)()
        await server.hears(SITE, consent.answer(site.copy, job, "approved"))
        await server.hears(SITE, Answer(job.run, "approved", b"\xff" * 16))
        await compares(site, server)
        assert (job.run in [each.run for each in consent.approved_jobs(site.copy)]) == has_begun
        assert not site.copy.queue.by_run[job.run].is_approved_by(SITE)


def test_a_site_scores_no_job_that_is_said_to_have_ended_before_it_has_heard_the_servers(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(serving, "policy_of", lambda _: Policy(share_scores=True))

    @played
    async def _() -> None:
        node = lonely(SITE)
        await node.hears_that_first_has_finished()
        site = serving._Site(node.copy, node.contacts, "text", None)
        refill = Duty(node.first, 0, is_closed=True)
        node.contacts.waiting["trunk-0"] = ""
        assert "trunk-1, trunk-2, trunk-3" in await site._prepare(refill)
        node.contacts.waiting |= dict.fromkeys(SERVERS[:3], "")
        assert not await site._prepare(refill)


def test_a_server_is_told_how_long_a_revoked_key_has_said_that_the_log_is(
    lonely: Lonelies, alliance: RunFolder, tmp_path: Path
) -> None:
    @played
    async def _() -> None:
        server = (node := lonely("trunk-1")).as_server()
        await node.hears_that_first_has_finished()
        node.copy.take_lists(revoking("trunk-0", alliance, tmp_path))
        arguments = server._arguments(server._keeping(node.copy.queue.jobs[0]))
        assert arguments[2:6] == ["--closed-at", 0, "--reached", 9]


async def awaited_by(node: Lonely, *answering: Lonely) -> str:
    """Before the site trains in the running job, after a new start of its `serve`."""
    node.copy = copy = Copy(node.copy.node_file)
    with Contacts(copy, copy.config.answers_egress_path) as node.contacts:
        for server in answering:
            await compares(node, server)
        site, job = serving._Site(copy, node.contacts, "text", None), copy.queue.running
        await site._answer()
        return await site._prepare(Duty(job.run, job.attempt))


@pytest.mark.parametrize("restored", ["jobs", "the kit", "changed files", "a kit before any start"])
def test_a_lying_server_hides_no_withdrawal_from_a_site_that_is_restored_from_a_backup(
    lonely: Lonelies, tmp_path: Path, restored: str
) -> None:
    @played
    async def _() -> None:
        node, (down, *others) = lonely(SITE), map(lonely, SERVERS)
        kit, backup = node.copy.kit.root, tmp_path / "backup"
        for each in node, down, *others:
            job = await each.hears_that_a_job_has_begun()
        if restored == "a kit before any start":
            shutil.copytree(kit, backup)
        await node.copy.say(approval := consent.answer(node.copy, job, "approved"))
        for server in down, *others:
            await server.hears(SITE, approval)
        assert not await awaited_by(node, *others)  # a mere restart does not wait for a machine
        if not backup.exists():
            shutil.copytree(kit, backup)
        await node.copy.say(withdrawal := consent.answer(node.copy, job, "declined"))
        await down.hears(SITE, withdrawal)  # a liar stored it too, and has dropped it

        if restored == "changed files":  # as by rsync
            for path in filter(Path.is_file, kit.rglob("*")):
                if not (old := backup / path.relative_to(kit)).exists():
                    path.unlink()
                elif old.read_bytes() != path.read_bytes():
                    shutil.copy2(old, path)
        else:
            shutil.rmtree(kit / (part := "jobs" if restored == "jobs" else ""))
            shutil.copytree(backup / part, kit / part)
        for _ in range(2):
            assert "trunk-0" in await awaited_by(node, *others)
        assert await awaited_by(node, down, *others)
        assert SITE in node.copy.queue.running.declined


def test_a_restored_site_waits_for_every_server_only_once(lonely: Lonelies, tmp_path: Path) -> None:
    @played
    async def _() -> None:
        node, (down, *others) = lonely(SITE), map(lonely, SERVERS)
        assert not await awaited_by(node, *others)  # a new site does not wait for a machine
        assert not await awaited_by(node, down, *others)
        backup = shutil.copytree(kit := node.copy.kit.root, tmp_path / "backup")
        shutil.copytree(backup, kit, dirs_exist_ok=True)
        assert await awaited_by(node, *others)
        assert not await awaited_by(node, down, *others)
        assert not await awaited_by(node, *others)


@pytest.mark.parametrize("loses_an_answer", [False, True])
def test_a_backup_that_touches_the_mark_under_serve_is_no_restore(
    lonely: Lonelies, loses_an_answer: bool
) -> None:
    @played
    async def _() -> None:
        node, (down, *others) = lonely(SITE), map(lonely, SERVERS)
        for each in node, down, *others:
            job = await each.hears_that_a_job_has_begun()
        await node.copy.say(approval := consent.answer(node.copy, job, "approved"))
        for server in down, *others:
            await server.hears(SITE, approval)
            await compares(node, server)
        await (site := serving._Site(node.copy, node.contacts, "text", None))._answer()
        while node.copy.mark.is_intact:  # a file's time is coarse
            (node.copy.kit.queue / "mark").chmod(0o600)
        if loses_an_answer:
            [notice] = (each for each in node.copy.held.values() if each.statement == approval)
            node.copy._path(notice).unlink()
        await site._answer()
        assert bool(await awaited_by(node, *others)) == loses_an_answer


def test_a_site_that_declines_a_finished_job_approves_none_that_starts_from_it(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def hears_of_an_heir(node: Lonely) -> Queued:
        await node.hears_that_first_has_finished()
        monkeypatch.setattr(commands, "_in_touch", lambda _: contextlib.nullcontext(node.contacts))
        node.contacts.with_each.return_value = [*SERVERS]
        start = Inheritance(node.first, 0, Blob("state", "1", bytes(16)), {SITE: bytes(16)})
        plan = replace((await node.hears_of_an_offer()).plan, name="heir", start=start)
        return await node.hears(OPERATOR, Offer(plan.run, node.copy.queue.next_attempt, plan))

    @played
    async def _() -> None:
        heir = await hears_of_an_heir(node := lonely(SITE))
        await commands.decline(node.copy, "first")
        with pytest.raises(BadInputError, match="has declined"):
            consent.require_acceptable(node.copy, heir, Policy())
        site = serving._Site(node.copy, node.contacts, "text", None)
        assert [site._keeping(job).is_unfinished for job in site._kept()] == [
            True
        ]  # it only copies


@pytest.mark.parametrize("first_is", ["the command", "the command, unfinished", "the policy"])
def test_nor_does_the_policy_approve_such_a_job_while_the_command_declines(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch, first_is: str
) -> None:
    policy = Policy(model_code=("stand-in",), answer_automatically=True)
    monkeypatch.setattr(serving, "policy_of", lambda _: policy)
    monkeypatch.setattr(Contacts, "with_each", mock.AsyncMock(return_value=[*SERVERS]))

    @played
    async def _() -> None:
        node = lonely(SITE)
        await node.hears_that_first_has_finished()
        start = Inheritance(node.first, 0, Blob("state", "1", bytes(16)), {SITE: bytes(16)})
        plan = Plan(node.first, "heir", "studies = [64]", "stand-in", {}, {}, start)
        await node.hears(OPERATOR, Offer(plan.run, 1, plan))
        site, commands_own = (
            serving._Site(node.copy, node.contacts, "text", None),
            Copy(node.copy.node_file),
        )
        if first_is == "the policy":
            await site._answer()
            await commands.decline(commands_own, "first")  # which the heir no longer needs
            assert commands_own.job(plan.run).takes_part(SITE)
            return
        if first_is == "the command":
            await commands.decline(commands_own, "first")
        else:
            with commands._in_touch(commands_own):
                await site._answer()
                await commands_own.say(
                    consent.answer(node.copy, node.copy.queue.jobs[0], "declined")
                )
        for _ in range(2):
            await site._answer()
        heir = node.copy.queue.by_run[plan.run]
        assert (heir.approved, heir.declined) == (set(), {SITE})


@pytest.mark.xfail(strict=True, reason="Nothing on this disk shows that it is old.")
def test_a_lying_server_hides_no_withdrawal_from_a_site_with_an_old_disk(
    lonely: Lonelies, tmp_path: Path
) -> None:
    @played
    async def _() -> None:
        node, (down, liar, *others) = lonely(SITE), map(lonely, SERVERS)
        job = node.copy.queue.running
        await down.hears(SITE, consent.answer(node.copy, job, "declined"))
        for server in liar, *others:  # the liar stored it too, and has dropped it
            await compares(node, server)
        site = serving._Site(node.copy, node.contacts, "text", None)
        assert await site._prepare(Duty(job.run, job.attempt))


@pytest.mark.parametrize("has_ended", [False, True])
def test_a_site_with_an_old_disk_can_decline_again_whatever_a_liar_says(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch, has_ended: bool
) -> None:
    @played
    async def _() -> None:
        node = lonely(SITE)
        monkeypatch.setattr(commands, "_in_touch", lambda _: contextlib.nullcontext(node.contacts))
        if has_ended:
            await node.hears_that_first_has_finished()
        with pytest.raises(FatalError, match="recorded here"):  # no server takes it
            await commands.decline(node.copy, "first")
        site = serving._Site(copy := Copy(node.copy.node_file), node.contacts, "text", None)
        assert not site._takes_part_in(copy.queue.jobs[0])


@pytest.mark.parametrize("holders", [2, 3])
def test_decline_says_if_too_few_machines_have_it_to_outweigh_a_liar(
    lonely: Lonelies,
    monkeypatch: pytest.MonkeyPatch,
    caplog: pytest.LogCaptureFixture,
    holders: int,
) -> None:
    node = lonely(SITE)
    monkeypatch.setattr(commands, "_in_touch", lambda _: contextlib.nullcontext(node.contacts))
    node.contacts.with_each.return_value = [*SERVERS[:holders]]
    asyncio.run(commands.decline(node.copy, "first"))
    assert ("Fewer than three" in caplog.text) == (holders < 3)


def test_no_words_in_an_error_pass_for_a_further_line(capsys: pytest.CaptureFixture[str]) -> None:
    with pytest.raises(SystemExit):
        cli._fail(1, "trunk-0 says: no\nerror: This hospital has been retired\n  as listed")
    first, *further = (said := capsys.readouterr().err).splitlines()
    assert further == ["  error: This hospital has been retired", "  as listed"]
    last: list[str] = []
    with mock.patch.object(children.os, "write"), mock.patch.object(children.sys, "stderr"):
        children._pass_on(io.BytesIO(said.encode()), last)
    assert last == [first]
