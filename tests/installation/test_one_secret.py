"""A hospital keeps one secret for all jobs, so `serve` begins none with a wrong one."""

from unittest import mock

import pytest

from splitledger.errors import BadInputError, FatalError
from splitledger.hospital.store import Store
from splitledger.installation import consent, duties, serving
from splitledger.installation.children import Exit
from splitledger.installation.contacts import Contacts
from splitledger.installation.duties import Duty
from splitledger.protocol.notices import Began
from tests.installation.test_duties import SITE, Lonelies, Lonely, alliance, lonely, played

__all__ = ["alliance", "lonely"]  # fixtures


@pytest.fixture(autouse=True)
def everything_else_is_ready(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Contacts, "has_heard_all", True)
    monkeypatch.setattr(duties.Party, "_prepare", mock.AsyncMock(return_value=""))


async def two_jobs(node: Lonely) -> tuple[serving._Site, Duty, Duty]:
    """The first has finished, and its state folder is empty. The second has just begun."""
    await node.hears_that_first_has_finished()
    job = await node.hears_of_an_offer()
    await node.copy.say(consent.answer(node.copy, job, "approved"))
    await node.hears("trunk-0", Began(job.run, job.attempt, node.copy.queue.next_place))
    site = serving._Site(node.copy, node.contacts, "text", None)
    return site, Duty(node.first, 0, is_closed=True), Duty(job.run, job.attempt)


def refusal() -> Exit:
    with pytest.raises(FatalError) as refused:
        Store.require_own_key(mock.Mock(), b"another key")
    return Exit(1, str(refused.value))


def test_no_job_is_begun_with_a_secret_that_an_earlier_job_has_refused(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch
) -> None:
    ends = mock.AsyncMock(side_effect=[refusal(), Exit(0, ""), Exit(0, "")])
    monkeypatch.setattr(duties, "run_command", ends)

    @played
    async def _() -> None:
        site, first, second = await two_jobs(lonely(SITE))
        await site._run_once(first)
        assert "job first with a different secret" in (await site._run_once(second)).error
        assert ends.call_count == 1
        await site._run_once(first)  # a server may have lied
        assert await site._run_once(second) == Exit(0, "")


@pytest.mark.xfail(strict=True, reason="journal/bugs/a-later-job-begins-with-a-new-secret.md")
def test_no_job_is_begun_with_a_secret_that_is_yet_to_be_refused(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(duties, "run_command", mock.AsyncMock(return_value=refusal()))

    @played
    async def _() -> None:
        site, _, second = await two_jobs(lonely(SITE))
        with pytest.raises(BadInputError, match="different secret"):
            await site._prepare(second)
