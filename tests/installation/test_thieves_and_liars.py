"""A node's copy of the queue meets a thief, a liar, or servers that have lost the ledger."""

import asyncio
import shutil
from pathlib import Path

import pytest

from splitledger import cli
from splitledger.config.folder import OPERATOR
from splitledger.errors import FatalError
from splitledger.jobs import commands, consent, queue_api
from splitledger.jobs.children import run_command
from splitledger.jobs.contacts import Contacts
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.protocol.notices import Answer, Offer
from tests.installation.lonely import (
    SERVERS,
    SITE,
    Apis,
    Lonelies,
    Lonely,
    alliance,
    apis,
    lonely,
    played,
)

__all__ = ["alliance", "apis", "lonely"]  # fixtures


@pytest.mark.parametrize("has_approved", [True, False])
def test_a_site_with_a_new_disk_tells_its_own_approval_from_a_thiefs(
    lonely: Lonelies, apis: Apis, has_approved: bool
) -> None:
    @played
    async def _() -> None:
        copy, job = lonely(SITE).copy, await apis.all(Lonely.hears_of_an_offer)
        await apis.all(lambda node: node.hears(SITE, Answer(job.run, "approved", b"\xff" * 16)))
        if has_approved:
            await commands.approve(copy, job.name, None)
        shutil.rmtree(copy.kit.queue)
        await commands.look(copy := QueueReplica(copy.node_file))
        assert (job.run in [each.run for each in consent.approved_jobs(copy)]) == has_approved


def test_a_site_still_counts_a_job_that_the_servers_have_lost(lonely: Lonelies, apis: Apis) -> None:
    @played
    async def _() -> None:
        copy, job = lonely(SITE).copy, await apis.all(Lonely.hears_of_an_offer)
        await commands.approve(copy, job.name, None)
        for node in apis.nodes.values():
            node.copy.take(0, node.copy.queue.records[:1])
        await commands.look(copy)
        copy = QueueReplica(copy.node_file)
        assert [each.name for each in copy.queue.jobs] == ["first"]
        assert [each.name for each in consent.approved_jobs(copy)] == ["first", job.name]


def test_a_record_that_a_liar_has_made_up_confirms_no_command(
    lonely: Lonelies, apis: Apis, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("random.sample", lambda servers, _: servers)  # so it asks the liar

    @played
    async def _() -> None:
        copy, job = lonely(OPERATOR).copy, await apis.all(Lonely.hears_of_an_offer)
        apis.lying = {"trunk-0"}
        with pytest.raises(FatalError, match="may or may not take effect"):
            await commands.cancel(copy, job.name)
        assert not QueueReplica(copy.node_file).job(job.run).is_cancelled


@pytest.mark.parametrize("command", ["leave_out", "cancel", "retry", "remove"])
def test_no_command_goes_by_servers_that_are_cut_off_from_the_ledger(
    lonely: Lonelies, apis: Apis, command: str, caplog: pytest.LogCaptureFixture
) -> None:
    """They may lack an approval, a retry or an heir."""

    @played
    async def _() -> None:
        copy, job = lonely(OPERATOR).copy, await apis.all(Lonely.hears_of_an_offer)
        apis.cut_off, more = {*SERVERS}, {"leave_out": [[]], "remove": [True]}.get(command, [])
        with pytest.raises(FatalError, match="nothing has changed"):
            await getattr(commands, command)(copy, job.name, *more)
        await commands.look(copy)
        assert "may know more than is shown" in caplog.text


def test_a_long_queue_is_told_in_pages(
    lonely: Lonelies, apis: Apis, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(queue_api, "_PAGE_BYTES", 1)

    @played
    async def _() -> None:
        await (node := lonely(OPERATOR)).hears_that_first_has_finished()  # from a liar
        await apis.all(Lonely.hears_that_a_job_has_begun)
        await commands.look(node.copy)
        assert QueueReplica(node.copy.node_file).chain == apis.nodes["trunk-0"].copy.chain


def test_a_node_that_is_far_behind_fetches_each_record_once_and_keeps_it(
    lonely: Lonelies, apis: Apis, monkeypatch: pytest.MonkeyPatch
) -> None:
    """All servers once sent it everything, which no thin link carried in time."""
    monkeypatch.setattr(queue_api, "_PAGE_BYTES", 1)
    monkeypatch.setattr(queue_api, "_BRIEF_BYTES", 1)
    fetched, most, page_of = [], 0, Contacts._page

    async def over_a_thin_link(contacts: Contacts, *question: object) -> tuple:
        news, page = await page_of(contacts, *question)
        await asyncio.sleep(0)
        if page and len(fetched) >= most:
            raise TimeoutError
        fetched.extend(page)
        return news, page

    @played
    async def _() -> None:
        nonlocal most
        node_file = (node := lonely(OPERATOR)).copy.node_file
        known = node.copy.count
        for _ in range(6):
            await apis.all(Lonely.hears_of_an_offer)
        monkeypatch.setattr(Contacts, "_page", over_a_thin_link)
        for most in 3, 100:  # noqa: B007
            with Contacts(QueueReplica(node_file), Path()) as contacts:
                await contacts.compare_with_all()
        assert fetched == apis.nodes["trunk-0"].copy.queue.records[known:]
        assert QueueReplica(node_file).chain == apis.nodes["trunk-0"].copy.chain
        assert contacts.has_heard_all


def test_a_site_that_refills_a_falsely_ended_job_trains_when_it_goes_on(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        site = (node := lonely(SITE)).as_site()
        await node.hears_it_end(node.first, "a thief says so")
        site._lacking[node.first] = 1.0
        [refill] = site._duties()
        await node.hears(OPERATOR, Offer(node.first, 1, None))
        await node.hears_it_open(node.first)
        await site._finish(refill, is_retired=False)
        [training] = site._duties()
        assert not training.is_closed


def test_no_words_in_an_error_pass_for_a_further_line(capsys: pytest.CaptureFixture[str]) -> None:
    with pytest.raises(SystemExit):
        cli._fail(1, "trunk-0 says: no\nerror: This hospital has been retired\n  as listed")
    _, *further = capsys.readouterr().err.splitlines()
    assert further == ["  error: This hospital has been retired", "  as listed"]


def test_nor_do_they_change_the_outcome(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    outcome = asyncio.run(run_command("hospital", words := "This hospital has been retired"))
    assert (outcome.kind, outcome.status) == ("failed", 2) and outcome.words.startswith(words)
