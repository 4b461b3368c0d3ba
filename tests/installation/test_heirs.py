"""A hospital that has lost its disk gets back a job that starts from another."""

import asyncio
import contextlib
import shutil
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.cli.results.studies import held_out
from splitledger.config.folder import OPERATOR
from splitledger.config.job import Data
from splitledger.data import sides
from splitledger.errors import BadInputError, LostStartError
from splitledger.hospital.keeping import keep_model, records_of
from splitledger.hospital.mirror import Mirror
from splitledger.hospital.state import HospitalState
from splitledger.identity.credentials import Credentials
from splitledger.jobs import folders
from splitledger.jobs import site as sites
from splitledger.jobs.duties import Duty
from splitledger.jobs.folders import folder_of, is_mirrored, lay_out
from splitledger.jobs.models import Models
from splitledger.protocol.accounts import Batches
from splitledger.protocol.entries import encode
from splitledger.protocol.notices import Inheritance, Offer, Plan
from splitledger.protocol.queue import Queued
from splitledger.protocol.steps import Blob, private_digest
from splitledger.storage.blobs import blob_folder
from splitledger.storage.files import make_folder, part_path
from splitledger.system.concurrency import Waits, now_s, race
from tests.installation.lonely import SITE, Lonelies, Lonely, alliance, lonely, node, played

__all__ = ["alliance", "lonely", "node"]  # fixtures

JOB_RECORDS = {
    "start.safetensors": b"part",
    "start.sides": sides.Sides(frozenset([("name", b"earlier")])).encoded(),
    "studies.sides": sides.Sides(frozenset([("name", b"own")])).encoded(),
}


async def heir_of(node: Lonely, run: str, has_finished: bool = True) -> Queued:
    parts = {SITE: private_digest(node.copy.credentials.secret(), b"part")}
    start = Inheritance(run, 0, Blob("state", "1", bytes(16)), parts)
    attempt = node.copy.queue.next_attempt
    servers = {"trunk-0": node.copy.config.servers["trunk-0"]}
    text = "studies = [64]\ntrunk_servers = 1"
    plan = Plan(node.first, f"heir-{attempt}", text, "stand-in", {}, servers, start)
    heir = await node.hears(OPERATOR, Offer(plan.run, attempt, plan))
    await node.answers(heir, "approved")
    heir = await node.hears_it_open(heir.run)
    if has_finished:
        heir = await node.hears_it_end(heir.run, "", (SITE,))
    return heir


async def mirrored_heir(node: Lonely) -> tuple[Queued, Path]:
    """Of a job that the site was retired from. Also returns its folder of credentials."""
    await node.hears_it_end(node.first, "", ())
    config = lay_out(node.copy, heir := await heir_of(node, node.first))
    credentials = Path(config.credentials)
    make_folder(Path(config.state))
    for name, data in JOB_RECORDS.items():
        (credentials / name).write_bytes(data)
    parts = {0: private_digest(node.copy.credentials.secret(), b"model")}
    state = HospitalState(Batches(2), [b"model"], b"", heard=9, parts=parts, final_snapshot=0)
    state.versions[0] = 1
    async with records_of(config, Waits()) as records:
        await records.write([("checkpoint", 0, encode(state)), ("snapshots", 0, encode(state))])
    assert await keep_model(config) and await is_mirrored(node.copy, heir)
    return heir, credentials


async def inherits(site: sites.Site, job: Queued) -> str:
    assert job.plan and job.plan.start
    heir = Credentials(Path(lay_out(site._copy, job).credentials))
    return await site._inherit(Duty(job.run, job.attempt, job.is_over), job.plan.start, heir)


def site_of(node: Lonely) -> sites.Site:
    return node.as_site()


@pytest.mark.parametrize("is_damaged", [False, True])
def test_a_jobs_own_mirror_has_all_that_it_starts_from(node: Lonely, is_damaged: bool) -> None:
    @played
    async def _() -> None:
        heir, credentials = await mirrored_heir(node)
        if is_damaged:
            for name in JOB_RECORDS:
                (credentials / name).write_bytes(b"rotten")
        else:
            shutil.rmtree(folder_of(node.copy, heir).root)
        site = site_of(node)
        assert await inherits(site, heir) == "" and not site._lacking
        assert await keep_model(lay_out(node.copy, heir))  # as the job's process then does
        assert {name: (credentials / name).read_bytes() for name in JOB_RECORDS} == JOB_RECORDS


@pytest.mark.parametrize("name", JOB_RECORDS)
def test_a_job_record_that_either_disk_has_lost_is_noticed_and_copied(
    node: Lonely, name: str
) -> None:
    @played
    async def _() -> None:
        heir, credentials = await mirrored_heir(node)
        for folder in Path(node.copy.config.mirror, f"{heir.run}.{SITE}"), credentials:
            (folder / name).unlink(missing_ok=True)
            assert not await is_mirrored(node.copy, heir)
            assert await keep_model(lay_out(node.copy, heir))
            assert await is_mirrored(node.copy, heir)
        assert (credentials / name).read_bytes() == JOB_RECORDS[name]


def test_the_plain_records_of_a_finished_job_are_keyed_in_its_mirror_too(node: Lonely) -> None:
    @played
    async def _() -> None:
        heir, _ = await mirrored_heir(node)
        mirror = Path(node.copy.config.mirror, f"{heir.run}.{SITE}")
        assert b"earlier" in (mirror / "start.sides").read_bytes()
        node.copy.credentials.note_joined()
        assert not await is_mirrored(node.copy, heir)
        assert await keep_model(lay_out(node.copy, heir)) and await is_mirrored(node.copy, heir)
        assert b"earlier" not in (mirror / "start.sides").read_bytes()


def test_the_running_job_waits_while_the_job_before_it_is_mended(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        await (node := lonely(SITE)).hears_that_first_has_finished()
        heir, site = await heir_of(node, node.first, has_finished=False), site_of(node)
        assert await inherits(site, heir)
        assert [each.run for each in site._to_refill()] == [node.first]
        make_folder((part := part_path(node.state, 0)).parent)
        part.write_bytes(b"part")
        assert await inherits(site, heir) == ""


def test_no_job_fails_while_a_job_further_back_can_be_mended(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        await (node := lonely(SITE)).hears_that_first_has_finished()
        second = await heir_of(node, node.first)
        third, site = await heir_of(node, second.run, has_finished=False), site_of(node)
        assert await inherits(site, third) and await inherits(site, second)
        assert await inherits(site, third)
        assert [each.run for each in site._to_refill()] == [node.first]
        make_folder((part := part_path(node.state, 0)).parent)
        part.write_bytes(b"part")
        await site._note_whole(Duty(node.first, 0))
        assert [each.run for each in site._to_refill()] == [second.run]
        assert await inherits(site, second) == ""


def test_a_repair_keeps_its_turn_only_while_it_gains_replicas(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        await (node := lonely(SITE)).hears_that_first_has_finished()
        heir, site = await heir_of(node, node.first), site_of(node)
        site._lacking = {node.first: 30.0, heir.run: 31.0}

        def repaired_after(passed_s: float) -> list[str]:
            later_s = now_s() + passed_s
            with mock.patch("splitledger.jobs.duties.now_s", return_value=later_s):
                return [each.run for each in site._to_refill()]

        assert repaired_after(0) == [node.first]
        (make_folder(blob_folder(node.state)) / "replica").touch()
        assert repaired_after(40) == [node.first]
        assert repaired_after(80) == [heir.run]


def test_a_closed_job_whose_start_is_lost_says_so_and_makes_way(
    lonely: Lonelies, caplog: pytest.LogCaptureFixture
) -> None:
    @played
    async def _() -> None:
        await (node := lonely(SITE)).hears_that_first_has_finished()
        heir, site = await heir_of(node, node.first), site_of(node)
        site._lacking[heir.run] = 30.0
        site._failed_s[node.first] = now_s()  # so that job is beyond help

        async def prepare(duty: Duty) -> str:
            return await inherits(site, heir)

        async def until_decided() -> None:
            while not (site._is_failing(heir.run) or node.first in site._lacking):
                await asyncio.sleep(0.01)

        with mock.patch.object(site, "_prepare", prepare):
            await race(site._do(Duty(heir.run, heir.attempt, is_closed=True)), until_decided())
        assert "cannot recreate it" in caplog.text and not site._to_refill()


def test_a_start_that_the_site_cannot_rebuild_outlasts_its_disk(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        node = lonely(SITE)
        await node.hears_it_end(node.first, "", ())  # without it
        heir = await heir_of(node, node.first)
        make_folder((part := part_path(node.state, 0)).parent)
        part.write_bytes(b"part")
        (record := sides.own_path(node.copy.credentials.folder)).write_bytes(
            JOB_RECORDS["start.sides"]
        )
        assert await inherits(site_of(node), heir) == ""
        record.unlink()
        for folder in node.state, folder_of(node.copy, heir).root:
            shutil.rmtree(folder)
        assert await inherits(site_of(node), heir) == ""
        own = Credentials(folder_of(node.copy, heir).credentials(SITE))
        keyed = sides.decoded(record, JOB_RECORDS["start.sides"]).keyed(own.secret())
        assert (own.starting_weights(), sides.past_in(own.folder).inherited) == (b"part", keyed)


async def heir_without_a_part(node: Lonely, has_trained: bool) -> tuple[Queued, Queued]:
    """Returns a job on real studies that has ended without the site, and one that goes on."""
    await node.hears_that_first_has_finished()
    servers = {"trunk-0": node.copy.config.servers["trunk-0"]}
    text = 'studies = [64]\ntrunk_servers = 1\n[data]\nfindings = ["mass"]'
    plan = Plan(node.first, "earlier", text, "stand-in", {}, servers)
    start = Inheritance(plan.run, 0, Blob("state", "1", bytes(16)), {}, (SITE,) * has_trained)
    jobs = []
    for each in plan, replace(plan, name="heir", start=start):
        attempt = node.copy.queue.next_attempt
        job = await node.hears(OPERATOR, Offer(each.run, attempt, each))
        await node.answers(job, "approved")
        job = await node.hears_it_open(job.run)
        if each is plan:
            job = await node.hears_it_end(job.run, "", ())
        jobs.append(job)
    return jobs[0], jobs[1]


@pytest.mark.parametrize("has_trained", [False, True])
def test_only_a_site_that_has_trained_needs_its_record(lonely: Lonelies, has_trained: bool) -> None:
    @played
    async def _() -> None:
        _, heir = await heir_without_a_part(node := lonely(SITE), has_trained)
        if has_trained:
            with pytest.raises(LostStartError, match="record of the studies that trained"):
                await inherits(site_of(node), heir)
        else:
            assert await inherits(site_of(node), heir) == ""
        record = sides.inherited_path(folder_of(node.copy, heir).credentials(SITE))
        assert record.exists() != has_trained


def test_a_finished_job_is_rebuilt_without_it_but_no_later_one_begins(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        _, heir = await heir_without_a_part(node := lonely(SITE), has_trained=True)
        heir = await node.hears_it_end(heir.run, "", (SITE,))
        assert await inherits(site_of(node), heir) == ""

        own = folder_of(node.copy, heir).credentials(SITE)
        sides.own_path(own).write_bytes(JOB_RECORDS["studies.sides"])
        make_folder(Path(lay_out(node.copy, heir).state))
        plan = replace(heir.plan, name="later", start=replace(heir.plan.start, run=heir.run))
        with pytest.raises(LostStartError):
            later, site = await node.hears_of(plan), site_of(node)
            while await inherits(site, later):
                await site._note_whole(Duty(heir.run, heir.attempt))


@pytest.mark.parametrize("has_trained", [False, True])
def test_nor_are_its_held_out_studies_listed(lonely: Lonelies, has_trained: bool) -> None:
    async def offered() -> Path:
        _, heir = await heir_without_a_part(node := lonely(SITE), has_trained)
        plan = replace(heir.plan, name="offered")
        lay_out(node.copy, job := await node.hears_of(plan))
        return folder_of(node.copy, job).root

    refusal = pytest.raises(BadInputError, match="has trained the weights")
    with (
        mock.patch("splitledger.results.held_out.held_out_in", return_value=[]),
        mock.patch("splitledger.learning.numerics.pin"),
        refusal if has_trained else contextlib.nullcontext(),
    ):
        held_out(asyncio.run(offered()), None)


def test_nor_are_those_of_a_job_whose_own_record_is_lost(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        for job in await heir_without_a_part(node := lonely(SITE), has_trained=False):
            lay_out(node.copy, job)
            with pytest.raises(BadInputError, match="has taken part in the job"):
                await asyncio.to_thread(folders.require_record, folder_of(node.copy, job).root)


def test_a_site_that_has_never_started_may_list_the_first_jobs_studies(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        node = lonely(SITE)
        await node.hears_it_open(node.first)
        with mock.patch.object(Data, "is_real", True):
            await asyncio.to_thread(folders.require_record, node.copy.kit.root)


def test_that_holds_however_the_jobs_folder_is_reached(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        _, job = await heir_without_a_part(node := lonely(SITE), has_trained=False)
        lay_out(node.copy, job)
        place = folder_of(node.copy, job).root
        (moved := place.parents[2] / "moved").mkdir()
        place.rename(moved / place.name)
        place.symlink_to(moved / place.name)
        for spelt in place, place / "credentials/..":
            with pytest.raises(BadInputError, match="has taken part in the job"):
                await asyncio.to_thread(folders.require_record, spelt)


def test_a_retired_site_takes_its_record_back_once_its_mirror_answers(node: Lonely) -> None:
    @played
    async def _() -> None:
        earlier, heir = await heir_without_a_part(node, has_trained=True)
        files, seals = folders.mirror_of(node.copy, lay_out(node.copy, earlier))
        await files.names()
        name, data = "studies.sides", JOB_RECORDS["studies.sides"]
        await files.write(name, seals.on(name, data) + data)
        share, site = Path(node.copy.config.mirror), site_of(node)
        shutil.move(share, away := share.with_name("away"))
        with mock.patch.object(site, "_run_process"):  # as the heir's own mirror has nothing yet
            with pytest.raises(LostStartError, match="mirror cannot be read just now"):
                await inherits(site, heir)
            shutil.move(away, share)
            assert await inherits(site, heir) == ""
        record = sides.inherited_path(folder_of(node.copy, heir).credentials(SITE))
        assert record.read_bytes() == data


@pytest.mark.parametrize("has_joined", [False, True])
def test_an_empty_record_never_replaces_the_mirrors(node: Lonely, has_joined: bool) -> None:
    @played
    async def _() -> None:
        heir, credentials = await mirrored_heir(node)
        (record := sides.inherited_path(credentials)).write_bytes(sides.Sides().encoded())
        if has_joined:  # and then takes nothing back
            with mock.patch.object(Mirror, "_lacking", return_value=[]):
                await keep_model(lay_out(node.copy, heir))
        await keep_model(lay_out(node.copy, heir))
        assert record.read_bytes() == JOB_RECORDS["start.sides"] and await is_mirrored(
            node.copy, heir
        )


@pytest.mark.parametrize("weights", [b"part", b"remade"])
def test_a_job_starts_from_a_part_that_was_rebuilt_past_a_wrong_step(node: Lonely, weights) -> None:
    @played
    async def _() -> None:
        config = lay_out(node.copy, await node.hears_it_end(node.first, "", (SITE,)))
        make_folder(Path(config.state))
        own, filed = (private_digest(node.copy.credentials.secret(), e) for e in (weights, b"part"))
        remade = {0: filed} if own != filed else {}
        state = HospitalState(Batches(2), [weights], b"", parts={0: own}, remade=remade)
        async with records_of(config, Waits()) as records:
            await records.write([("checkpoint", 0, encode(state))])
        make_folder((path := part_path(Path(config.state), 0)).parent)
        path.write_bytes(weights)

        heir = await heir_of(node, node.first, has_finished=False)
        start = Credentials(Path(lay_out(node.copy, heir).credentials)).start
        for _ in "from its state folder", "from the sealed model":
            assert await Models(node.copy, with_mirror=False).hand_to(heir, needs_record=False)
            assert start.read_bytes() == weights
            start.unlink()
            shutil.rmtree(config.state, ignore_errors=True)
