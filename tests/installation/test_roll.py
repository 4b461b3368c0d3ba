"""A server's port tells whose `serve` runs, whose has ended, and whose has only fallen silent."""

import asyncio
import contextlib
import datetime
import errno
import math
import os
from unittest import mock

import pytest

from splitledger.identity import authorities
from splitledger.protocol.messages import Departures, Done
from splitledger.protocol.ports import LinkError
from splitledger.protocol.sightings import Roll, Sightings, has_stopped
from splitledger.storage.roll import read_roll, write_roll
from splitledger.system.concurrency import now_s
from splitledger.transport import door as doors
from splitledger.transport import visits
from splitledger.transport.tls import Tls
from splitledger.transport.trust import Trust
from tests.alliance.test_revoking import Alliance
from tests.installation.lonely import SITE, played
from tests.installation.test_mended_nodes import until
from tests.trunk.lone import alone, started


@pytest.fixture
def always_steady(monkeypatch) -> None:
    """So that a test on real sockets does not depend on how promptly it runs."""
    monkeypatch.setattr(visits, "_LAPSE_S", math.inf)
    monkeypatch.setattr(visits, "_STEADY_S", -math.inf)


@pytest.mark.usefixtures("always_steady")
@pytest.mark.parametrize("is_cut_off", [False, True])
def test_a_hospital_is_present_before_it_has_sent_a_message(tmp_path, monkeypatch, is_cut_off):
    async def until_silent(*_):
        await is_silent.wait()
        raise TimeoutError

    alliance, is_silent = Alliance(tmp_path), asyncio.Event()
    alliance.own[SITE] = alliance.authorities.issue(SITE, tmp_path / SITE)
    monkeypatch.setattr(doors, "HERE_S", 3600)
    if is_cut_off:
        monkeypatch.setattr(doors.TlsNetwork, "_answer", until_silent)

    @played
    async def _():
        async with alliance.running("trunk-0") as door:
            with alliance.network_of(SITE) as network:
                async with network.dial("trunk-0"):
                    await until(lambda: door.roll()[:2] == ((SITE,), ()))
                    if is_cut_off:
                        is_silent.set()
                        await until(lambda: door.roll()[:2] == ((), ()))
            await until(lambda: has_stopped(SITE, [door.roll().departures]) is (not is_cut_off))
            assert door.roll()[:2] == ((), () if is_cut_off else (SITE,))
            write_roll(tmp_path, roll := door.roll())
            assert read_roll(tmp_path) == roll


@pytest.mark.parametrize(
    ("other", "verdict"),
    [
        (Departures(0), True),
        (Departures(0, fell_silent_s={SITE: 4}), True),
        (Departures(0, fell_silent_s={SITE: 6}), False),
        (Departures(6), False),
    ],
)
def test_a_hang_up_counts_only_if_no_port_can_have_seen_the_hospital_later(other, verdict):
    assert has_stopped(SITE, [Departures(0, hung_up_s={SITE: 5}), other]) is verdict


@pytest.mark.parametrize(
    ("heard", "has_ended"),
    [
        ("xxxxxxxx", True),  # Each is a quarter of a second, with a keepalive or without.
        ("xxxx.x..", True),
        ("xxxx............xxxx", True),  # the link had long been working again
        ("xxxxxxxx.....", False),  # the link worked one way, so the hospital gave up
        ("xxxxxxxx............x", False),  # the link returned, and brought all that was held up
        ("xxxxxxxx............x..", False),
        ("xx" + "." * 100, False),  # an idle connection
        ("x", False),  # the hospital had given up during the handshake
    ],
)
@alone
async def test_a_hang_up_is_an_end_only_after_steady_keepalives(_, heard, has_ended) -> None:
    departures = Departures(now_s() - 100, hung_up_s={SITE: now_s() - 50})  # before a restart
    heard_s, channel = now_s(), mock.Mock(peer=SITE, has_hung_up=lambda: False)
    channel.silent_s = lambda: now_s() - heard_s
    visit = visits.Visit(channel, departures)
    looking = await started(visit.keep_looking(), after_s=0.01)
    for each in heard:
        await asyncio.sleep(0.25)
        heard_s = now_s() if each == "x" else heard_s
    channel.has_hung_up = lambda: True
    await looking
    await asyncio.sleep(15)  # as the server may be holding its answer back
    visit.end()
    assert has_stopped(SITE, [departures]) is has_ended


@pytest.mark.usefixtures("always_steady")
def test_a_hospital_on_which_the_server_hangs_up_has_not_stopped(tmp_path, monkeypatch):
    alliance = Alliance(tmp_path)
    alliance.own[SITE] = alliance.authorities.issue(SITE, tmp_path / SITE)
    monkeypatch.setattr(doors, "HERE_S", 3600)

    @played
    async def _():
        async with alliance.running("trunk-0") as door:
            with alliance.network_of(SITE) as network:
                async with network.dial("trunk-0") as channel:
                    await channel.send(Done())
                    await channel.receive(Done)
                alliance.authorities.revoke(SITE, alliance.authorities.issued(SITE))
                await door.trust.revocations.take(alliance.authorities.revoked())
                await until(lambda: not door.roll().present)
                assert not door.roll().stopped
                assert has_stopped(SITE, [door.roll().departures]) is False


@pytest.mark.parametrize("why", ["expired", "revoked"])
def test_a_hospital_that_calls_with_a_void_certificate_is_present(tmp_path, monkeypatch, why):
    alliance, off = Alliance(tmp_path), "hospital-1"
    for name, days in (SITE, -1 if why == "expired" else 1), (off, 1):
        alliance.own[name] = alliance.authorities.issue(name, tmp_path / name, days=days)
    if why == "revoked":
        alliance.authorities.revoke(SITE, alliance.authorities.issued(SITE))
        alliance.authorities.introduce(alliance.own["trunk-0"])
    monkeypatch.setattr(doors, "HERE_S", 3600)

    @played
    async def _():
        async with alliance.running("trunk-0") as door:
            assert await alliance.takes(off, Done())
            await until(lambda: not door.roll([SITE, off]).present)
            assert not await alliance.takes(SITE, Done())
            await until(lambda: door.roll([SITE, off]).present == (SITE,))


def test_only_the_certificate_that_a_hospital_showed_last_speaks_for_it(tmp_path):
    trust = Trust(Alliance(tmp_path).own["trunk-0"])
    for serial, has_expired in enumerate([False, True]):
        (shown := mock.Mock(serial=serial, has_expired=has_expired)).name = SITE
        trust.admit(mock.Mock(), shown)
        assert (SITE in trust.known_to_be_valid()) != has_expired


@pytest.mark.parametrize("issued_days_ago", [365, -365])
def test_nobody_is_absent_while_a_callers_clock_is_wrong(tmp_path, monkeypatch, issued_days_ago):
    """The caller takes the server's certificate for expired, or for not yet valid."""
    alliance, both = Alliance(tmp_path), (SITE, "hospital-1")
    alliance.own[SITE] = alliance.authorities.issue(SITE, tmp_path / SITE)
    issued = authorities.utc_now() - datetime.timedelta(days=issued_days_ago)
    with mock.patch.object(authorities, "utc_now", lambda: issued):
        void = alliance.authorities.issue("trunk-0", tmp_path / "void", days=1)
    monkeypatch.setattr(doors, "HERE_S", 3600)

    @played
    async def _():
        async with alliance.running("trunk-0") as door:
            assert await alliance.takes(SITE, Done())
            await until(lambda: not door.roll(both).present)
            door._answering = Tls(void, is_server=True, label=door._label)
            assert not await alliance.takes(SITE, Done())
            await until(lambda: door.roll(both).present == both)


def test_every_job_learns_of_a_hospital_that_calls_on_another_wire(tmp_path, monkeypatch):
    alliance, of_a_job = Alliance(tmp_path), Sightings()
    alliance.own[SITE] = alliance.authorities.issue(SITE, tmp_path / SITE)
    monkeypatch.setattr(doors, "HERE_S", 3600)

    @played
    async def _():
        async with alliance.running("trunk-0") as door:
            monkeypatch.setattr("splitledger.transport.network.label_of", lambda _: "splitledger 0")
            with alliance.network_of(SITE) as network, pytest.raises(LinkError):
                async with network.dial("trunk-0"):
                    pass
            await until(lambda: door.roll().present == (SITE,))
            write_roll(tmp_path, door.roll())

    of_a_job.note_roll(read_roll(tmp_path), 100)
    assert [*of_a_job.turned_away_since(0)] == [SITE]
    of_a_job.note(SITE, (9, 8, 7), 101)  # it has been upgraded, though the roll still has it
    of_a_job.note_roll(read_roll(tmp_path), 102)
    assert not of_a_job.turned_away_since(0)


@pytest.mark.parametrize("can_overwrite", [False, True])
def test_a_full_disk_keeps_no_hospital_on_the_roll(tmp_path, monkeypatch, can_overwrite):
    write_roll(tmp_path, Roll(present=(SITE,)))
    for call in ["fsync"] if can_overwrite else ["fsync", "pwrite"]:
        monkeypatch.setattr(os, call, mock.Mock(side_effect=OSError(errno.ENOSPC, "No space")))
    with contextlib.suppress(OSError):
        write_roll(tmp_path, later := Roll(stopped=(SITE,)))
    assert read_roll(tmp_path) == (later if can_overwrite else Roll())
