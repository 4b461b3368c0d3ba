"""A hospital with an old disk trains in no job that it may since have declined."""

import asyncio
from pathlib import Path
from unittest import mock

from splitledger.config.folder import RunFolder
from splitledger.installation import consent, serving
from splitledger.installation.duties import Duty
from tests.installation.test_consent import Site, alliance

__all__ = ["alliance"]  # a fixture


def test_a_site_starts_no_job_until_it_would_have_heard_of_its_withdrawal(
    alliance: RunFolder, tmp_path: Path
) -> None:
    copy, contacts = Site(alliance, tmp_path).copy, mock.Mock(silent=["trunk-1", "trunk-2"])
    contacts.fetch_code = mock.AsyncMock(return_value=True)
    site, job = serving._Site(copy, contacts, "text", None), copy.queue.running

    def awaited(has_heard_all: bool) -> str:
        contacts.has_heard_all = has_heard_all
        return asyncio.run(site._prepare(Duty(job.run, job.attempt)))

    assert "trunk-1, trunk-2" in awaited(has_heard_all=False)
    assert not awaited(has_heard_all=True)
    asyncio.run(copy.say(consent.answer(copy, job, "declined")))
    assert awaited(has_heard_all=True)
