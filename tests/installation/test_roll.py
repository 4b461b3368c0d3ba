"""A server's port tells whose `serve` runs, whose has ended, and whose has only fallen silent."""

import asyncio
import contextlib
import errno
import os
from unittest import mock

import pytest

from splitledger.protocol.messages import Departures
from splitledger.protocol.ports import LinkError
from splitledger.protocol.sightings import Roll, Sightings, has_stopped
from splitledger.storage.roll import read_roll, write_roll
from splitledger.transport import door as doors
from tests.alliance.test_revoking import Alliance
from tests.installation.lonely import SITE, played
from tests.installation.test_mended_nodes import until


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
