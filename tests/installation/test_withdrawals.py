"""A hospital with an old disk trains in no job that it may since have declined."""

import asyncio
import contextlib
from pathlib import Path
from unittest import mock

import pytest

from splitledger.concurrency import stop
from splitledger.config.folder import RunFolder
from splitledger.hospital import showing
from splitledger.installation import consent, duties, serving
from splitledger.installation.contacts import Contacts
from splitledger.installation.copy import Copy
from splitledger.installation.duties import Duty
from splitledger.protocol.messages import Follow
from splitledger.protocol.notices import SiteReport
from splitledger.storage.files import make_folder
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


@pytest.fixture
def channel(monkeypatch: pytest.MonkeyPatch) -> mock.AsyncMock:
    """To every server."""
    channel = mock.AsyncMock(peer="trunk-0")
    channel.dial = mock.Mock(return_value=contextlib.nullcontext(channel))
    monkeypatch.setattr(TlsNetwork, "dial", channel.dial)
    return channel


async def sent_while_it_starts(copy: Copy, channel: mock.AsyncMock) -> list[type]:
    """By `serve`, whose clock jumps to just past half of the time for which a site may be away."""
    job, clock = copy.queue.running, mock.Mock(return_value=0)
    asyncio.get_running_loop().time = clock
    with Contacts(copy, copy.config.queue_egress_path) as contacts:
        site = serving._Site(copy, contacts, "text", None)
        starting = asyncio.create_task(site._run_once(Duty(job.run, job.attempt)))
        for moment_s in 0, 1, job.job.retire_after_s / 2, job.job.retire_after_s / 2 + 1:
            clock.return_value = moment_s
            for _ in range(100):
                await asyncio.sleep(0)
                while channel.receive.call_count < channel.dial.call_count:
                    await asyncio.sleep(0)
        assert not starting.done()
        await stop(starting)
    return [type(call.args[0]) for call in channel.send.call_args_list]


@pytest.mark.parametrize("has_declined", [False, True])
def test_a_site_that_waits_to_hear_of_its_withdrawal_shows_the_job_that_it_is_there(
    alliance: RunFolder, tmp_path: Path, channel: mock.AsyncMock, has_declined: bool, monkeypatch
) -> None:
    monkeypatch.setattr(duties, "run_command", mock.AsyncMock(side_effect=AssertionError))
    copy = Site(alliance, tmp_path).copy
    if has_declined:
        asyncio.run(copy.say(consent.answer(copy, copy.queue.running, "declined")))
    sent = asyncio.run(sent_while_it_starts(copy, channel))
    assert sent == ([] if has_declined else [Follow] * len(copy.servers))
    assert ("Follow" in copy.config.queue_egress_path.read_text()) != has_declined


@pytest.mark.parametrize("it", ["rebuilds", "fetches code", "reads scans", "has sent", "fails"])
def test_a_site_shows_the_job_that_it_is_there_until_its_process_can(
    alliance: RunFolder,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    channel: mock.AsyncMock,
    it: str,
) -> None:
    copy = Site(alliance, tmp_path).copy

    async def prepare(*_: object) -> str:
        if it == "fetches code":
            await asyncio.Future()
        return "its part of the snapshot" if it == "rebuilds" else ""

    async def run_command(*_: object) -> None:
        if it == "has sent":
            make_folder(copy.config.egress_path.parent)
            copy.config.egress_path.write_text("a line")
        await asyncio.Future()

    monkeypatch.setattr(Contacts, "has_heard_all", True)
    monkeypatch.setattr(duties.Party, "_prepare", prepare)
    monkeypatch.setattr(duties, "run_command", run_command)
    if it == "fails":
        asyncio.run(copy.say(SiteReport(copy.config.run, 0, 0, "failing")))
    sent = asyncio.run(sent_while_it_starts(copy, channel))
    assert sent == ([] if it in ("has sent", "fails") else [Follow] * len(copy.servers))


def test_a_site_whose_serve_is_killed_in_each_reading_stops_showing_itself(
    alliance: RunFolder, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, channel: mock.AsyncMock
) -> None:
    async def run_command(*_: object) -> None:
        await asyncio.Future()

    def is_shown() -> bool:
        channel.send.reset_mock()
        return bool(asyncio.run(sent_while_it_starts(copy, channel)))

    copy = Site(alliance, tmp_path).copy
    monkeypatch.setattr(Contacts, "has_heard_all", True)
    monkeypatch.setattr(duties, "run_command", run_command)
    monkeypatch.setattr(
        showing, "time", mock.Mock(monotonic=lambda: asyncio.get_running_loop().time()), False
    )
    assert [is_shown() for _ in range(4)] == [True, True, True, False]
