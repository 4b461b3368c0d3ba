"""A hospital with an old disk trains in no job that it may since have declined."""

import asyncio
import contextlib
from pathlib import Path
from unittest import mock

import pytest

from splitledger.config.folder import RunFolder
from splitledger.installation import consent, serving
from splitledger.installation.contacts import Contacts
from splitledger.installation.duties import Duty
from splitledger.protocol.messages import Follow
from splitledger.transport.network import TlsNetwork
from tests.installation.test_consent import Site, alliance

__all__ = ["alliance"]  # a fixture


def test_a_site_starts_no_job_until_it_would_have_heard_of_its_withdrawal(
    alliance: RunFolder, tmp_path: Path
) -> None:
    copy, contacts = Site(alliance, tmp_path).copy, mock.Mock(silent=["trunk-1", "trunk-2"])
    site, job = serving._Site(copy, contacts, "text", None), copy.queue.running

    def awaited(has_heard_all: bool) -> str:
        contacts.has_heard_all = has_heard_all
        return asyncio.run(site._prepare(Duty(job.run, job.attempt)))

    assert "trunk-1, trunk-2" in awaited(has_heard_all=False)
    assert not awaited(has_heard_all=True)
    asyncio.run(copy.say(consent.answer(copy, job, "declined")))
    assert awaited(has_heard_all=True)


@pytest.mark.parametrize("has_declined", [False, True])
def test_a_site_that_waits_to_hear_of_its_withdrawal_shows_the_job_that_it_is_there(
    alliance: RunFolder, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, has_declined: bool
) -> None:
    copy, channel = Site(alliance, tmp_path).copy, mock.AsyncMock(peer="trunk-0")
    monkeypatch.setattr(TlsNetwork, "dial", lambda *_: contextlib.nullcontext(channel))
    monkeypatch.setattr(serving, "now_s", clock := mock.Mock())
    job = copy.queue.running

    async def sent_by(*moments_s: float) -> list[type]:
        if has_declined:
            await copy.say(consent.answer(copy, job, "declined"))
        with Contacts(copy, copy.config.queue_egress_path) as contacts:
            site = serving._Site(copy, contacts, "text", None)
            for moment_s in moments_s:
                clock.return_value = moment_s
                assert await site._prepare(Duty(job.run, job.attempt))
        return [type(call.args[0]) for call in channel.send.call_args_list]

    sent = asyncio.run(sent_by(0, 1, job.job.retire_after_s / 2, job.job.retire_after_s / 2 + 1))
    assert sent == ([] if has_declined else [Follow] * len(copy.servers))
    assert ("Follow" in copy.config.queue_egress_path.read_text()) != has_declined
