"""A server's port tells whose `serve` runs, whose has ended, and whose has only fallen silent."""

import asyncio
import contextlib
import errno
import os
from unittest import mock

import pytest

from splitledger.protocol.sightings import Roll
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
                    await until(lambda: door.roll() == Roll(present=(SITE,)))
                    if is_cut_off:
                        is_silent.set()
                        return await until(lambda: door.roll() == Roll())
            return await until(lambda: door.roll() == Roll(stopped=(SITE,)))


@pytest.mark.parametrize("can_overwrite", [False, True])
def test_a_full_disk_keeps_no_hospital_on_the_roll(tmp_path, monkeypatch, can_overwrite):
    write_roll(tmp_path, Roll(present=(SITE,)))
    for call in ["fsync"] if can_overwrite else ["fsync", "pwrite"]:
        monkeypatch.setattr(os, call, mock.Mock(side_effect=OSError(errno.ENOSPC, "No space")))
    with contextlib.suppress(OSError):
        write_roll(tmp_path, later := Roll(stopped=(SITE,)))
    assert read_roll(tmp_path) == (later if can_overwrite else Roll())
