"""A hospital that was retired from a job rebuilds its part of the snapshot that it goes on from."""

import asyncio
import dataclasses
import shutil
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.concurrency import now_s
from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.config.job import Disks
from splitledger.config.policy import Policy
from splitledger.config.timing import FAILED_APART_S
from splitledger.errors import BadInputError
from splitledger.installation import commands, consent, serving
from splitledger.installation.contacts import Contacts
from splitledger.installation.duties import LostStartError
from splitledger.protocol.messages import Recompute
from splitledger.protocol.notices import Ended, LeftOut, Offer
from splitledger.protocol.ports import DeclinedError
from splitledger.protocol.queue import Queued
from splitledger.storage.files import part_path
from splitledger.trunk.passes.serving import Passes
from tests.clusters import splitledger, wait_until
from tests.installation.served import Served
from tests.installation.test_duties import SERVERS, SITE, Lonelies, Lonely, alliance, lonely, played
from tests.installation.test_heirs import heir_of, inherits, site_of

__all__ = ["alliance", "lonely"]  # fixtures


def test_a_retired_hospital_needs_only_its_secret_for_the_next_job(tmp_path: Path) -> None:
    endless = "studies = { charite = 64000, mercy = 64000 }", "epochs = 100"
    with Served(tmp_path, *endless, "trunk_servers = 2") as kits:
        mercy = RunFolder(kits.kit("mercy"))
        history = mercy.history("mercy")
        kits.serve()
        wait_until(lambda: history.exists() and '"saved"' in history.read_text())
        splitledger("snapshot", kits.root)
        saved = history.read_text().count('"saved"')
        wait_until(lambda: history.read_text().count('"saved"') > saved + 8)
        splitledger("retire", kits.root, "mercy")
        splitledger("stop", kits.root)
        kits.until("first", "finished")
        backup = shutil.copytree(mercy.credentials("mercy"), tmp_path / "backup")
        submitted = history.read_text().count('"submitted"')

        start = '[start]\nrun = "first"\nsnapshot = 0'
        two = "studies = { charite = 64, mercy = 64 }"
        kits.submit("heir", two, start, approved_by=("charite", "mercy"))
        kits.until("heir", "finished")
        part = part_path(RunFolder(kits.folder("heir", "mercy")).state("mercy"), 0)
        model = part.read_bytes()

        kits.kill("mercy")
        for folder in mercy.root / "nodes", mercy.root / "jobs", mercy.credentials("mercy"):
            shutil.rmtree(folder)
        shutil.copytree(backup, mercy.credentials("mercy"))
        kits.serve("mercy")
        wait_until(part.exists)
        assert part.read_bytes() == model
        assert history.read_text().count('"submitted"') == submitted


async def heir_of_a_job_that_it_left(node: Lonely, has_declined: bool) -> Queued:
    first = await node.hears("trunk-0", Ended(node.first, 0, "", (), final_position=9))
    if has_declined:
        await node.copy.say(consent.answer(node.copy, first, "declined"))
    return await heir_of(node, node.first)


def test_it_tries_a_copy_and_then_the_servers_before_it_gives_up(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        heir = await heir_of_a_job_that_it_left(node := lonely(SITE), has_declined=False)
        site = site_of(node)
        for arguments in ["--unfinished"], ["--ended", "--remake=0"]:
            assert await inherits(site, heir)
            [duty] = site._duties()
            assert site._arguments(duty) == arguments
            is_held_back = "may know that this site has declined" in await site._prepare(duty)
            assert is_held_back == bool(duty.remakes)  # as no server has answered yet
            await site._finish(duty, is_retired=False)
        with pytest.raises(LostStartError):
            await inherits(site, heir)


@pytest.mark.parametrize("declined", ["the earlier job", "the heir"])
def test_nothing_is_computed_for_a_site_that_has_declined(lonely: Lonelies, declined: str) -> None:
    @played
    async def _() -> None:
        heir = await heir_of_a_job_that_it_left(node := lonely(SITE), has_declined=False)
        site = site_of(node)
        site._remaking.add(heir.run)
        first = node.copy.job(node.first)
        assert site._keeping(first).remakes == ((SITE, 0),)
        job = heir if declined == "the heir" else first
        await node.copy.say(consent.answer(node.copy, job, "declined"))
        first = node.copy.job(node.first)
        assert not node.copy.queue.retired_heirs_of(first)  # by which the servers go too
        assert not site._keeping(first).remakes


def test_a_site_that_declined_a_job_midway_needs_a_mirror_to_go_on_from_it(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Contacts, "compare_with_all", mock.AsyncMock(return_value=[*SERVERS]))
    monkeypatch.setattr(Contacts, "with_each", mock.AsyncMock(return_value=[*SERVERS]))

    @played
    async def _() -> None:
        approved = await heir_of_a_job_that_it_left(node := lonely(SITE), has_declined=True)
        plan, copy = replace(approved.plan, name="another"), node.copy
        heir = await node.hears(OPERATOR, Offer(plan.run, 9, plan))
        policy = Policy(answer_automatically=True, model_code=(plan.code,))
        assert not consent.may_approve(copy, heir, policy)
        with pytest.raises(BadInputError, match="Set `mirror`"):
            await commands.approve(copy, "another", None)
        copy.config = replace(copy.config, mirror="/mnt/share")
        assert consent.may_approve(copy, heir, policy)
        assert (await commands.approve(copy, "another", None)).is_approved_by(SITE)


def test_it_asks_the_servers_also_if_the_copying_has_failed(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        heir = await heir_of_a_job_that_it_left(node := lonely(SITE), has_declined=False)
        (site := site_of(node))._failed_s[node.first] = now_s()  # as its mirror is not mounted
        assert await inherits(site, heir)
        assert [duty.remakes for duty in site._duties()] == [((SITE, 0),)]


def test_a_job_is_needed_through_a_later_one_that_the_site_was_left_out_of(lonely) -> None:
    @played
    async def _() -> None:
        middle = await heir_of_a_job_that_it_left(node := lonely(SITE), has_declined=False)
        await node.hears(OPERATOR, LeftOut(middle.run, SITE))
        assert not node.copy.queue.retired_heirs_of(node.copy.job(node.first))
        await heir_of(node, middle.run)
        first = node.copy.job(node.first)
        assert node.copy.queue.retired_heirs_of(first) == [(SITE, 0)]
        assert site_of(node)._only_keeps(first)


def test_a_retired_site_gets_nothing_for_approving_a_job_of_other_sites(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        heir = await heir_of_a_job_that_it_left(node := lonely(SITE), has_declined=False)
        heir.job = replace(heir.job, studies={"another": 64})
        assert not node.copy.queue.retired_heirs_of(node.copy.job(node.first))


def test_it_needs_a_mirror_if_the_job_that_retired_it_prunes_by_itself(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        heir = await heir_of_a_job_that_it_left(node := lonely(SITE), has_declined=False)
        assert not consent.lacks_a_mirror_for(node.copy, heir)
        first = node.copy.job(node.first)
        first.job = replace(first.job, disks=Disks(history_mib=64))
        assert consent.lacks_a_mirror_for(node.copy, heir)


@pytest.mark.parametrize(
    ("hospital", "asked", "reason"),
    [
        ("mercy", Recompute(5, 32, backward=True), "not-ready"),  # which a later check says
        ("mercy", Recompute(6, 32, backward=True), "fenced"),
        ("mercy", Recompute(5, 32, backward=False), "fenced"),
        ("charite", Recompute(0, 32, backward=True), "fenced"),
    ],
)
def test_a_retired_hospital_gets_no_later_trunk_and_no_score(
    hospital: str, asked: Recompute, reason: str
) -> None:
    snapshots = [mock.Mock(version=5), mock.Mock(version=9)]
    state = mock.Mock(retired=["mercy", "charite"], batch_size=32, snapshots=snapshots)
    parts = {field.name: mock.Mock() for field in dataclasses.fields(Passes)}
    own = {"_log": mock.Mock(state=state), "_attachment": mock.Mock(is_in_touch=False)}
    passes = Passes(**parts | own | {"remakes": [("mercy", 0)]})
    with pytest.raises(DeclinedError, match=reason):
        asyncio.run(passes.recompute(mock.Mock(peer=hospital), asked))


def test_it_gives_up_a_rebuild_that_the_servers_keep_refusing(lonely, monkeypatch) -> None:
    @played
    async def _() -> None:
        heir = await heir_of_a_job_that_it_left(node := lonely(SITE), has_declined=False)
        (site := site_of(node))._remaking.add(heir.run)
        for waited_s in 0, FAILED_APART_S / 2, FAILED_APART_S + 1:  # they may only be behind
            assert await inherits(site, heir)
            [duty] = site._duties()
            assert duty.remakes and duty not in site._given_up
            monkeypatch.setattr(serving, "now_s", lambda ahead_s=waited_s: now_s() + ahead_s)
            await site._finish(duty, is_retired=True)
        with pytest.raises(LostStartError):
            await inherits(site, heir)
