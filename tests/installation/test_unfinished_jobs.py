"""A hospital keeps two copies of its weights in a job that has stopped, and may go on."""

import asyncio
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from splitledger.config.folder import OPERATOR
from splitledger.config.policy import Policy
from splitledger.config.scans import Scans
from splitledger.hospital.keeping import keep_model, keep_unfinished, records_of
from splitledger.hospital.state import HospitalState
from splitledger.jobs import duties
from splitledger.jobs import site as sites
from splitledger.protocol.accounts import Batches
from splitledger.protocol.entries import encode
from splitledger.protocol.notices import Offer, SiteReport
from splitledger.protocol.queue import CANCELLED
from splitledger.protocol.steps import private_digest
from splitledger.storage.files import part_path
from splitledger.system.concurrency import Waits
from tests.installation.lonely import SITE, Lonely, alliance, lonely, node, played

__all__ = ["alliance", "lonely", "node"]  # fixtures


async def stops(node: Lonely, is_retried: bool) -> None:
    await node.hears_it_end(node.first, CANCELLED, (SITE,))
    if is_retried:
        await node.hears(OPERATOR, Offer(node.first, 1, None))


async def checked(node: Lonely) -> sites.Site:
    """A `serve` that has just started."""
    site = node.as_site()
    await site._scrub()
    return site


@pytest.mark.parametrize("is_retried", [False, True])
def test_the_weights_outlast_the_loss_of_each_disk_in_turn(node: Lonely, is_retried: bool) -> None:
    config = node.copy.config
    parts = {0: private_digest(node.copy.credentials.secret(), b"part")}
    last = encode(HospitalState(Batches(2), [b"weights"], b"", heard=9, parts=parts))
    marked = encode(HospitalState(Batches(2), [b"part"], b"", heard=5, parts=parts))

    @played
    async def _() -> None:
        async with records_of(config, Waits()) as records:
            await records.write([("checkpoint", 0, last), ("snapshots", 0, marked)])
        await stops(node, is_retried)
        mirror = Path(config.mirror, f"{node.first}.{SITE}")
        for lost in None, mirror, node.state:
            if lost:
                shutil.rmtree(lost)
            site = await checked(node)
            assert "checked and repaired: first" in site._describe_repairs()
            await site._do(*site._duties())
            assert not (site._describe_repairs() or site._duties())
        async with records_of(config, Waits()) as records:
            assert records.read("checkpoint", 0) == last
        assert part_path(node.state, 0).read_bytes() == b"part"
        assert not node.copy.queue.jobs[0].sites


def test_a_site_that_is_done_tells_an_open_job_of_its_new_terms(node: Lonely, monkeypatch) -> None:
    monkeypatch.setattr(sites, "LOOK_S", 0)

    @played
    async def _() -> None:
        await node.says(SiteReport(node.first, 0, 0, "done"))
        site = node.as_site()
        for allows, is_new in (True, True), (True, False), (False, True):
            policy = Policy(allow_pruning_without_mirror=allows)
            monkeypatch.setattr(sites, "policy_of", lambda _, policy=policy: policy)
            site._lacking.clear()
            await site._renew_waivers()
            assert [site._arguments(duty)[0] for duty in site._duties()] == ["--served"] * is_new


def test_a_mirror_that_is_away_is_not_called_whole_and_fails_no_job(node: Lonely) -> None:
    @played
    async def _() -> None:
        shutil.rmtree(node.copy.config.mirror)
        await stops(node, is_retried=True)
        [duty] = (site := await checked(node))._duties()
        outcome = await site._run_once(duty)
        assert outcome.status == 1 and "cannot use its mirror" in outcome.words
        await site._report(duty, outcome.words)
        assert not node.copy.queue.jobs[0].sites


def test_a_job_that_was_kept_unfinished_is_completed_once_it_has_finished(node: Lonely) -> None:
    @played
    async def _() -> None:
        await stops(node, is_retried=False)
        site = await checked(node)
        await site._finish(*site._duties(), is_retired=False)
        await node.hears(OPERATOR, Offer(node.first, 1, None))
        await node.hears_that_first_has_finished()
        await site._scrub()
        assert site._arguments(*site._duties()) == ["--ended"]


def test_a_site_that_is_done_keeps_its_mirror_while_the_job_waits_for_another(node: Lonely) -> None:
    @played
    async def _() -> None:
        await node.says(SiteReport(node.first, 0, 0, "done"))
        site = node.as_site()
        assert not site._duties()
        await site._check_mirrors()
        assert site._duties() == [duties.Duty(node.first, 0, is_closed=True)]


def test_an_admitted_site_keeps_a_failed_job_whose_end_names_only_founders(node: Lonely) -> None:
    @played
    async def _() -> None:
        job = await node.hears_it_end(node.first, "a library is missing", ())
        job.job = replace(job.job, studies={"founder": 64}).grown({SITE: 64})
        site = await checked(node)
        assert site._arguments(*site._duties()) == ["--unfinished"]


def test_scans_for_a_later_job_do_not_end_the_keeping_of_the_first(node: Lonely) -> None:
    config = replace(node.copy.config, scans=Scans(folder="scans"))
    asyncio.run(keep_unfinished(config))
    assert not asyncio.run(keep_model(config))  # as it has trained nothing
