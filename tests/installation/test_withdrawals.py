"""A hospital trains in no job that it has declined, whatever its disk or the servers say."""

import asyncio
import shutil
from pathlib import Path
from unittest import mock

import pytest

from splitledger.config.folder import OPERATOR
from splitledger.config.policy import Policy
from splitledger.errors import BadInputError, FatalError
from splitledger.jobs import commands, consent, twins
from splitledger.jobs import site as sites
from splitledger.jobs.contacts import Contacts
from splitledger.jobs.duties import Duty
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.protocol.notices import Inheritance, Plan
from splitledger.protocol.queue import Queued
from splitledger.protocol.steps import Blob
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


async def awaited_by(node: Lonely) -> str:
    """Returns what a new start of `serve` waits for, before it trains in the first job."""
    node.copy = copy = QueueReplica(node.copy.node_file)
    with Contacts(copy, copy.config.answers_egress_path) as node.contacts:
        await (site := node.as_site())._start_up()
        with mock.patch.object(node.contacts, "say"), mock.patch.object(twins, "LOOK_S", 0):
            await site._twins.announce()
        return await site._prepare(Duty(node.first, 0))


@pytest.mark.parametrize(
    ("down", "cut_off", "awaited"),
    [
        (SERVERS[:1], SERVERS[:2], ""),
        (SERVERS[:2], (), "trunk-0, trunk-1"),
        ((), SERVERS[:3], "the ledger"),
    ],
)
def test_a_site_starts_no_job_until_it_would_have_heard_of_its_withdrawal(
    lonely: Lonelies, apis: Apis, down: tuple[str], cut_off: tuple[str], awaited: str
) -> None:
    apis.down, apis.cut_off = {*down}, {*cut_off}
    words = asyncio.run(awaited_by(lonely(SITE)))
    assert words.startswith(awaited) and bool(words) == bool(awaited)


@pytest.mark.parametrize("restored", ["a used kit", "a kit before any start"])
@pytest.mark.parametrize("liar", SERVERS[1:])
def test_a_lying_server_hides_no_withdrawal_from_a_site_with_an_old_disk(
    lonely: Lonelies, apis: Apis, tmp_path: Path, restored: str, liar: str
) -> None:
    """Only the liar and trunk-0 answer the command, and trunk-0 is down later."""

    @played
    async def _() -> None:
        kit = (node := lonely(SITE)).copy.kit.root
        assert restored != "a used kit" or not await awaited_by(node)
        backup = shutil.copytree(kit, tmp_path / "backup")
        apis.down = {*SERVERS[1:]} - {liar}
        await commands.decline(node.copy, "first")
        shutil.rmtree(kit)
        backup.rename(kit)
        lies = apis.nodes[liar].copy
        lies.take(0, lies.queue.records[:-1])
        apis.down, apis.lying = {"trunk-0"}, {liar}
        assert await awaited_by(node) and SITE in node.copy.queue.first.declined


@pytest.mark.parametrize("lies", [False, True])
def test_two_servers_hold_a_withdrawal_while_the_ledger_is_down(
    lonely: Lonelies, apis: Apis, lies: bool
) -> None:
    @played
    async def _() -> None:
        node, apis.cut_off, apis.down = lonely(SITE), {*SERVERS}, {*SERVERS[2:]}
        await commands.decline(node.copy, "first")
        await commands.look(operators := lonely(OPERATOR).copy)
        assert SITE in operators.queue.first.declined

        shutil.rmtree(node.copy.kit.queue)
        if lies:
            next(apis.nodes["trunk-1"].copy.kit.queue.glob("*.withdrawal")).unlink()
        apis.apis["trunk-1"] = api = apis.api_of("trunk-1")
        apis.cut_off, apis.down = {"trunk-1"}, {"trunk-0"}
        if lies:  # then it can only wait for the honest one
            assert (await awaited_by(node)).startswith("trunk-0")
            apis.cut_off, apis.down = {"trunk-0", "trunk-1"}, set()
            api = apis.apis["trunk-0"]
        assert await awaited_by(node) and SITE in node.copy.queue.first.declined
        apis.cut_off.clear()
        await api.withdrawals.hand_in()
        assert SITE in apis.nodes["trunk-2"].copy.queue.first.declined
        assert not apis.api_of("trunk-0" if lies else "trunk-1").withdrawals.held


OUT_OF_REACH = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Nothing that the site can reach shows the restore."
)


@pytest.mark.parametrize(
    "restored", ["all files", "changed files", pytest.param("an image", marks=OUT_OF_REACH)]
)
def test_a_restored_site_waits_for_the_only_honest_server_that_holds_its_withdrawal(
    lonely: Lonelies, apis: Apis, tmp_path: Path, restored: str
) -> None:
    @played
    async def _() -> None:
        kit = (node := lonely(SITE)).copy.kit.root
        assert not await awaited_by(node)
        backup = shutil.copytree(kit, tmp_path / "backup")
        apis.cut_off, apis.down = {*SERVERS}, {*SERVERS[2:]}
        await commands.decline(node.copy, "first")
        for path in [*filter(Path.is_file, kit.rglob("*"))]:
            if not (old := backup / path.relative_to(kit)).exists():
                path.unlink()
            elif restored != "changed files" or old.read_bytes() != path.read_bytes():
                shutil.copy2(old, path)
        if restored == "an image":  # in which the mark still fits its note
            node.copy.mark.make()
        next(apis.nodes["trunk-1"].copy.kit.queue.glob("*.withdrawal")).unlink()
        apis.apis["trunk-1"] = apis.api_of("trunk-1")
        apis.cut_off, apis.down = set(), {"trunk-0"}
        for _ in range(2):  # as a restart must not end the doubt
            assert (await awaited_by(node)).startswith("trunk-0")


@pytest.mark.parametrize("way_out", ["the server returns", "the site approves again"])
def test_a_restored_site_does_not_wait_for_ever(lonely: Lonelies, apis: Apis, way_out) -> None:
    @played
    async def _() -> None:
        node, apis.down = lonely(SITE), {"trunk-0"}
        for _ in range(2):
            assert not await awaited_by(node)
        shutil.rmtree(node.copy.kit.queue)
        assert "splitledger approve KIT first" in await awaited_by(node)
        if way_out == "the server returns":
            apis.down = set()
            assert not await awaited_by(node)
            apis.down = {"trunk-0"}
        else:
            await commands.approve(node.copy, "first", None)
        assert not await awaited_by(node)


@pytest.mark.parametrize("another_answers", [False, True])
def test_decline_does_not_take_one_servers_word_that_the_ledger_has_it(
    lonely: Lonelies, apis: Apis, caplog: pytest.LogCaptureFixture, another_answers: bool
) -> None:
    apis.lying, apis.cut_off = {"trunk-0"}, {"trunk-1"}
    apis.down = {*SERVERS[1 + another_answers :]}
    declining = commands.decline(lonely(SITE).copy, "first")
    if another_answers:
        asyncio.run(declining)
        assert apis.apis["trunk-1"].withdrawals.held and "ledger did not answer" in caplog.text
    else:
        with pytest.raises(FatalError, match="too few trunk servers"):
            asyncio.run(declining)


def test_decline_warns_of_nothing_if_the_ledger_has_it(
    lonely: Lonelies, apis: Apis, caplog: pytest.LogCaptureFixture
) -> None:
    apis.down = {*SERVERS[2:]}
    asyncio.run(commands.decline(lonely(SITE).copy, "first"))
    assert not caplog.text and SITE in apis.nodes["trunk-3"].copy.queue.first.declined


def test_a_command_in_a_servers_kit_gives_its_serve_no_records(
    lonely: Lonelies, apis: Apis
) -> None:
    shutil.rmtree((own := apis.nodes["trunk-0"].copy).kit.queue)
    asyncio.run(commands.look(commands_own := QueueReplica(own.node_file)))
    assert commands_own.count and not QueueReplica(own.node_file).count


@pytest.mark.parametrize("has_ended", [False, True])
def test_decline_stops_the_site_before_any_server_has_answered(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch, has_ended: bool
) -> None:
    async def hang(*_: object) -> None:
        is_hanging.set()
        await asyncio.Future()

    is_hanging = asyncio.Event()
    monkeypatch.setattr(Contacts, "compare_with_all", hang)

    @played
    async def _() -> None:
        site = (node := lonely(SITE)).as_site()
        if has_ended:  # by a liar's word
            await node.hears_that_first_has_finished()
            site._lacking[node.first] = 1.0
        with mock.patch.object(site, "_do", lambda _: asyncio.sleep(3600)):
            await site._see_to_duties()
            [process] = site._children.values()
            command = asyncio.create_task(
                commands.decline(QueueReplica(node.copy.node_file), "first")
            )
            await is_hanging.wait()
            await site._see_to_duties()
        assert process.cancelled() and not site._takes_part_in(node.copy.queue.first)
        command.cancel()


def test_serve_hands_in_a_withdrawal_once_a_server_is_back(lonely: Lonelies, apis: Apis) -> None:
    @played
    async def _() -> None:
        node, apis.down = lonely(SITE), {*SERVERS}
        with pytest.raises(FatalError, match="recorded here"):
            await commands.decline(node.copy, "first")
        apis.down.clear()
        with Contacts(node.copy, node.copy.config.answers_egress_path) as node.contacts:
            await node.as_site()._hand_in_answers()
        assert SITE in apis.nodes["trunk-0"].copy.queue.first.declined


def test_a_site_scores_no_job_that_is_said_to_have_ended_before_it_has_heard_the_servers(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(sites, "policy_of", lambda _: Policy(share_scores=True))

    @played
    async def _() -> None:
        await (node := lonely(SITE)).hears_that_first_has_finished()
        site, refill = node.as_site(), Duty(node.first, 0, is_closed=True)
        node.contacts.waiting["trunk-0"], node.contacts.current = "", {"trunk-0"}
        assert "trunk-1, trunk-2, trunk-3" in await site._prepare(refill)
        node.contacts.current.add("trunk-1")
        node.contacts.waiting |= dict.fromkeys(SERVERS[:3], "")
        assert not await site._prepare(refill)


async def hears_of_an_heir(node: Lonely) -> Queued:
    await node.hears_that_first_has_finished()
    start = Inheritance(node.first, 0, Blob("state", "1", bytes(16)), {SITE: bytes(16)})
    return await node.hears_of(
        Plan(node.first, "heir", "studies = [64]", "stand-in", {}, {}, start)
    )


def test_a_site_that_declines_a_finished_job_approves_none_that_starts_from_it(
    lonely: Lonelies, apis: Apis
) -> None:
    @played
    async def _() -> None:
        node, heir = lonely(SITE), await apis.all(hears_of_an_heir)
        await commands.decline(node.copy, "first")
        with pytest.raises(BadInputError, match="has declined"):
            consent.require_acceptable(node.copy, heir, Policy())
        site = node.as_site()
        assert [site._keeping(job).is_unfinished for job in site._kept()] == [True]


@pytest.mark.parametrize("first_is", ["the command", "the command, unfinished", "the policy"])
def test_nor_does_the_policy_approve_such_a_job_while_the_command_declines(
    lonely: Lonelies, apis: Apis, monkeypatch: pytest.MonkeyPatch, first_is: str
) -> None:
    policy = Policy(model_code=("stand-in",), answer_automatically=True)
    monkeypatch.setattr(sites, "policy_of", lambda _: policy)

    @played
    async def _() -> None:
        node, run = lonely(SITE), (await apis.all(hears_of_an_heir)).run
        await commands.look(node.copy)
        site, commands_own = node.as_site(), QueueReplica(node.copy.node_file)
        if first_is == "the policy":
            await site._answer()
            await commands.decline(commands_own, "first")  # which the heir no longer needs
            assert commands_own.job(run).takes_part(SITE)
            return
        if first_is == "the command":
            await commands.decline(commands_own, "first")
        else:
            with commands._in_touch(commands_own):
                await site._answer()
                commands_own.record(consent.answer(node.copy, node.copy.queue.first, "declined"))
        for _ in range(2):
            await site._answer()
        heir = node.copy.job(run)
        assert (heir.approved, heir.declined) == (set(), {SITE})


@pytest.mark.parametrize("has_the_ledger", [False, True])
def test_one_honest_server_tells_a_site_of_its_withdrawal_though_the_others_outvote_it(
    lonely: Lonelies, apis: Apis, has_the_ledger: bool
) -> None:
    """A liar has misled the other two as they caught up, and their queue has grown since."""

    @played
    async def _() -> None:
        await commands.decline((node := lonely(SITE)).copy, "first")
        shutil.rmtree(node.copy.kit.queue)
        for misled in (apis.nodes[name].copy for name in SERVERS[1:]):
            misled.take(0, misled.queue.records[:-1])
        await apis.all(lambda server: server.hears_of_an_offer())
        apis.down = {"trunk-0"}
        assert (await awaited_by(node)).startswith("trunk-0")
        apis.down, apis.cut_off = set(), set() if has_the_ledger else {"trunk-0"}
        assert await awaited_by(node) and SITE in node.copy.queue.first.declined
