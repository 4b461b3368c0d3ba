"""Of two copies of one hospital under `serve`, the newer goes on and the older stops."""

import asyncio
import contextlib
import shutil
import time
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import pytest

from splitledger.config.folder import RunFolder
from splitledger.errors import FatalError
from splitledger.identity.authorities import Authorities
from splitledger.jobs import duties
from splitledger.jobs import site as sites
from splitledger.jobs.contacts import Contacts
from splitledger.protocol.notices import Serving
from splitledger.storage.queue_log import notices_in
from splitledger.system.outcomes import Outcome
from tests.installation.lonely import SITE, Lonely, alliance, extend, played
from tests.installation.test_duties import SIGNER, fenced_by

__all__ = ["alliance"]  # a fixture

Twins = tuple[Lonely, Lonely]


@pytest.fixture
def twins(alliance: RunFolder, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Twins]:
    monkeypatch.setattr(Contacts, "has_heard_all", True)
    monkeypatch.setattr("splitledger.jobs.twins.LOOK_S", 0)
    old, new = (Lonely(alliance, tmp_path / machine, SITE) for machine in ("old", "new"))
    with old.contacts, new.contacts:
        yield old, new


async def started(node: Lonely) -> sites.Site:
    site = node.as_site()
    assert site._twins.announce in site._chores()
    await site._twins.announce()
    return site


async def tell(hearer: Lonely, teller: Lonely) -> None:
    for notice in notices_in(teller.copy.queue):
        await extend(hearer._alliance, hearer.copy, notice)


@pytest.mark.parametrize("starts", [1, 5])
@pytest.mark.parametrize("was_training", [True, False])
def test_an_older_copy_that_was_cut_off_joins_no_later_job(
    twins: Twins, monkeypatch: pytest.MonkeyPatch, was_training: bool, starts: int
) -> None:
    @played
    async def _() -> None:
        (old, new), has_joined = twins, asyncio.Event()

        async def process(duty: duties.Duty) -> Outcome:
            assert duty.run == old.first, "It throws the newer copy out of the next job."
            has_joined.set()
            return await asyncio.Future()

        older = await started(old)
        older_turn = older._twins.serving().turn
        monkeypatch.setattr(older, "_until_prepared", mock.AsyncMock())
        monkeypatch.setattr(older, "_run_process", process)
        if was_training:
            await older._see_to_duties()
            await has_joined.wait()
        await tell(new, old)
        for _ in range(starts):
            newer = await started(new)
        old.copy.credentials.note_joined()  # so it speaks again, while nobody can hear it
        await older._twins.announce()
        await new.hears_that_first_has_finished()
        job = await new.hears_that_a_job_has_begun()
        await new.answers(job, "approved")
        await tell(new, old)
        await tell(old, new)
        await newer._twins.announce()
        await older._see_to_duties()
        with pytest.raises(FatalError, match="has taken over"):
            await asyncio.gather(*older._children.values())
        with pytest.raises(FatalError, match="has taken over"):
            await older._twins.announce()
        assert older._twins._replaced_note.exists() and not newer._twins._replaced_note.exists()
        assert older_turn < newer._twins.serving().turn


def test_a_new_copy_that_starts_before_it_can_reach_a_server_still_takes_over(twins: Twins) -> None:
    @played
    async def _() -> None:
        old, new = twins
        older = await started(old)
        with mock.patch.object(Contacts, "has_heard_all", False):
            await started(new)
            newer = await started(new)
        await tell(new, old)
        await newer._twins.announce()
        await tell(old, new)
        with pytest.raises(FatalError, match="has taken over"):
            await older._twins.announce()


def test_an_old_copy_that_was_restarted_while_it_was_cut_off_stops_too(twins: Twins) -> None:
    @played
    async def _() -> None:
        old, new = twins
        with mock.patch.object(Contacts, "has_heard_all", False):
            older = await started(old)
        older._twins._began_s -= 60
        newer = await started(new)
        await tell(old, new)
        with pytest.raises(FatalError, match="has taken over"):
            await older._twins.announce()
        await tell(new, old)
        await newer._twins.announce()


@pytest.mark.parametrize("has_its_disk", [False, True])
def test_a_lone_copy_goes_on_after_its_clock_was_ahead(twins: Twins, has_its_disk: bool) -> None:
    @played
    async def _() -> None:
        with mock.patch("time.time", return_value=time.time() + (-10 if has_its_disk else 3600)):
            await started(twins[0])
        node = twins[0] if has_its_disk else twins[1]
        site = node.as_site()
        site._twins._began_s -= 60
        await tell(node, twins[0])
        await site._twins.announce()


def test_a_start_in_the_future_stops_no_copy_when_that_time_has_come(twins: Twins) -> None:
    @played
    async def _() -> None:
        old, new = twins
        with mock.patch("time.time", return_value=(ahead_s := time.time() + 3600)):
            await started(old)
        site = new.as_site()
        await tell(new, old)
        site._twins.stop_if_replaced()
        site._twins._began_s -= 7200
        with mock.patch("time.time", return_value=ahead_s + 3600):
            await site._twins.announce()


def test_a_renewed_certificate_signs_the_notice_again(twins: Twins, alliance: RunFolder) -> None:
    """So that `revoke` finds that certificate in the queue."""

    @played
    async def _() -> None:
        site, own = await started(node := twins[0]), node.copy.credentials
        issuers = shutil.copytree(alliance.authorities, node.copy.kit.root.with_name("issuers"))
        own.install(Authorities(issuers).sign(SITE, own.request(SITE)))
        for _ in range(2):
            await site._twins.announce()
        assert node.copy.count - 1 == len(node.copy.queue.servings) == 2


def test_one_of_two_copies_that_start_together_goes_on(twins: Twins) -> None:
    @played
    async def _() -> None:
        both = [await started(node) for node in twins]
        twins[1].copy.take(0, twins[0].copy.queue.records)  # whose notice came first
        for _ in range(3):
            await tell(*twins)
            await tell(*reversed(twins))
            for site in both:
                with contextlib.suppress(FatalError):
                    await site._twins.announce()
        assert sum(site._twins._replaced_note.exists() for site in both) == 1


def test_neither_a_notice_that_was_held_back_nor_a_thiefs_stops_the_only_copy(twins: Twins) -> None:
    @played
    async def _() -> None:
        old, restored = twins
        for _ in range(3):
            await started(old)
        site = await started(restored)
        await tell(restored, old)
        site._twins.stop_if_replaced()
        await restored.hears(
            SITE, Serving(old.first, 9, bytes(16), (site._twins._process,), True, bytes(16))
        )
        await site._twins.announce()
        assert site._arguments(duties.Duty(old.first, 0)) == ["--served", 4]


@pytest.mark.parametrize(("others", "stops"), [(1, False), (2, True), (3, True), (0, True)])
def test_a_copy_joins_again_if_an_older_one_joins_before_it_hears_that_it_is_replaced(
    others: int, stops: bool
) -> None:
    """A process under `start` has the turn 0."""
    own, other = (turn.to_bytes(3) + b"s" * 13 for turn in (2, others))
    end = fenced_by(lambda nonce: SIGNER.nonce_after(1, nonce, other), own)
    assert (end.kind == "replaced") == stops


@pytest.mark.parametrize("clock_s", [-3600, 0, 3600])
@pytest.mark.parametrize("how", ["switched on later", "rebooted while cut off", "suspended"])
def test_the_older_copy_stops_whenever_it_starts_and_whatever_its_clock_says(twins, how, clock_s):
    @played
    async def _() -> None:
        old, new = twins
        its_clock = mock.patch("time.time", return_value=time.time() + clock_s)
        with its_clock:
            older = await started(old)
        await tell(new, old)
        for _ in range(40 if how == "suspended" else 1):
            newer = await started(new)
        with its_clock:
            older = old.as_site() if how == "rebooted while cut off" else older
            await tell(old, new)
            older = old.as_site() if how == "switched on later" else older
            with contextlib.suppress(FatalError):
                await older._twins.announce()
        await tell(new, old)
        await newer._twins.announce()
        await tell(old, new)
        with pytest.raises(FatalError, match="has taken over"):
            await older._twins.announce()
        assert how == "suspended" or older._twins.turn < newer._twins.turn


def test_an_older_kit_goes_on_if_no_newer_copy_runs_until_a_new_one_starts(twins, tmp_path):
    @played
    async def _() -> None:
        old, new = twins
        await started(old)
        await tell(new, old)
        await started(new)
        await tell(old, new)
        for _ in range(2):
            await (older := await started(old))._twins.announce()
        with (third := Lonely(old._alliance, tmp_path / "third", SITE)).contacts:
            await tell(third, old)
            await started(third)
        await tell(old, third)
        with pytest.raises(FatalError, match="has taken over"):
            await older._twins.announce()
