"""A hospital keeps one secret for all jobs, so `serve` begins none with a wrong one."""

import contextlib
from pathlib import Path
from unittest import mock

import pytest

from splitledger.config.folder import RunFolder
from splitledger.config.policy import Policy
from splitledger.errors import BadInputError, FatalError
from splitledger.hospital.store import Store
from splitledger.jobs import commands, consent, duties
from splitledger.jobs import site as sites
from splitledger.jobs.contacts import Contacts
from splitledger.jobs.duties import Duty
from splitledger.protocol.notices import Notice, Serving
from splitledger.storage.queue_log import notices_in
from splitledger.system.outcomes import Outcome, outcome_of
from tests.installation.lonely import SITE, Lonelies, Lonely, alliance, extend, lonely, played

__all__ = ["alliance", "lonely"]  # fixtures


@pytest.fixture(autouse=True)
def everything_else_is_ready(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Contacts, "has_heard_all", True)
    monkeypatch.setattr(Contacts, "silent", [])
    monkeypatch.setattr(duties.Node, "_prepare", mock.AsyncMock(return_value=""))


async def two_jobs(node: Lonely) -> tuple[sites.Site, Duty, Duty]:
    """The first has finished, and its state folder is empty. The second has just begun."""
    await node.hears_that_first_has_finished()
    job = await node.hears_of_an_offer()
    await node.answers(job, "approved")
    await node.hears_it_open(job.run)
    site = node.as_site()
    return site, Duty(node.first, 0, is_closed=True), Duty(job.run, job.attempt)


def refusal() -> Outcome:
    with pytest.raises(FatalError) as refused:
        Store.require_own_key(mock.Mock(), b"another key")
    return outcome_of(refused.value, 1, str(refused.value))


def test_no_job_is_begun_with_a_secret_that_an_earlier_job_has_refused(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch
) -> None:
    ends = mock.AsyncMock(side_effect=[refusal(), Outcome("done"), Outcome("done")])
    monkeypatch.setattr(duties, "run_command", ends)

    @played
    async def _() -> None:
        site, first, second = await two_jobs(lonely(SITE))
        await site._run_once(first)
        assert "job first with a different secret" in (await site._run_once(second)).words
        assert ends.call_count == 1
        await site._run_once(first)  # a server may have lied
        assert await site._run_once(second) == Outcome("done")


def test_no_job_is_begun_with_a_secret_that_is_yet_to_be_refused(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The first job ran under `start`, so the queue says nothing of the secret."""
    monkeypatch.setattr(duties, "run_command", mock.AsyncMock(return_value=refusal()))

    @played
    async def _() -> None:
        site, first, second = await two_jobs(lonely(SITE))
        assert "job first to show" in await site._prepare(second)
        assert first in site._duties()
        await site._run_once(first)
        with pytest.raises(BadInputError, match="different secret"):
            await site._prepare(second)


async def what_it_says_once_it_has_joined(node: Lonely) -> list[Notice]:
    node.copy.credentials.note_joined()
    await node.as_site()._twins.announce()
    return notices_in(node.copy.queue)


@pytest.mark.parametrize("has_new_secret", [True, False])
def test_the_queue_tells_a_hospital_on_a_new_machine_whether_it_has_its_own_secret(
    lonely: Lonelies, alliance: RunFolder, tmp_path: Path, has_new_secret: bool
) -> None:
    @played
    async def _() -> None:
        new = Lonely(alliance, tmp_path / "new", SITE)
        with new.contacts:
            if has_new_secret:
                new.copy.credentials.secret_file.write_text("ab" * 32)
            await extend(alliance, new.copy, *await what_it_says_once_it_has_joined(lonely(SITE)))
            site, _, second = await two_jobs(new)
            third, policy = await new.hears_of_an_offer(), Policy(answer_automatically=True)

            def outcome() -> contextlib.AbstractContextManager[object]:
                refused = pytest.raises(BadInputError, match="different secret")
                return refused if has_new_secret else contextlib.nullcontext()

            with outcome():
                assert not await site._prepare(second)
            with outcome():
                consent.automatic_answer(new.copy, third, policy)
            with (
                outcome(),
                mock.patch.object(commands, "say", mock.AsyncMock()),
                mock.patch.object(
                    commands, "up_to_date", lambda _: contextlib.nullcontext(new.contacts)
                ),
            ):
                await commands.approve(new.copy, third.name, None)


def test_a_thiefs_claim_of_another_secret_stops_no_hospital_that_has_joined_a_job(
    lonely: Lonelies,
) -> None:
    @played
    async def _() -> None:
        site, _, second = await two_jobs(node := lonely(SITE))
        await node.hears(SITE, node.copy.sealed(Serving(node.first, 1, bytes(16), (), False)))
        await node.hears(SITE, Serving(node.first, 2, bytes(16), (), True, bytes(16)))
        assert node.copy.had_another_secret
        node.copy.credentials.note_joined()
        assert not await site._prepare(second)
