"""An operator's command about the queue does no harm when it is repeated, or told too little."""

import asyncio
import contextlib
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.errors import BadInputError, FatalError
from splitledger.jobs import commands, offers
from splitledger.protocol.notices import Offer, Plan
from tests.clusters import write_job
from tests.installation.test_consent import FOUNDER, LATECOMER, Site, alliance, site

__all__ = ["alliance", "site"]  # fixtures


def offer(site: Site, text: str):
    plan = Plan(site.copy.config.run, "second", text, "stand-in", {}, site.copy.config.servers)
    return site.hears(OPERATOR, Offer(plan.run, site.copy.queue.next_attempt, plan))


def test_a_job_that_is_submitted_again_keeps_its_servers(site: Site, tmp_path: Path) -> None:
    offer(site, "studies = [64]\ntrunk_servers = 1")
    config = site.copy.config
    site.copy.config = replace(config, servers=config.servers | {"trunk-1": "127.0.0.9:7443"})
    path = write_job(tmp_path, "studies = [64]")
    for name, servers in ("second", 1), ("third", 2):
        assert offers.read_job(site.copy, path, name, tmp_path)[0].trunk_servers == servers


@pytest.mark.parametrize("latecomer", ["enrolled", "unknown", "retired", "admitted"])
def test_only_a_hospital_that_is_in_the_log_spares_the_founder(
    alliance: RunFolder, monkeypatch, latecomer: str
) -> None:
    copy = commands.open_copy(alliance.root)
    sites = [FOUNDER] if latecomer == "enrolled" else [FOUNDER, LATECOMER]
    retired = [LATECOMER] if latecomer == "retired" else []
    status = mock.Mock(position=9, saved_by_hospital=dict.fromkeys(sites, 0), retired=retired)
    behind = mock.Mock(position=1, saved_by_hospital={FOUNDER: 0}, retired=[])
    empty = mock.Mock(position=0, saved_by_hospital={}, retired=[])
    statuses = {} if latecomer == "unknown" else {"trunk-1": behind, "trunk-2": status}
    survey = mock.AsyncMock(return_value={"trunk-0": None, "trunk-3": empty} | statuses)
    monkeypatch.setattr(commands.Operator, "survey", survey)
    monkeypatch.setattr(commands, "up_to_date", lambda _: contextlib.nullcontext(mock.Mock()))
    monkeypatch.setattr(commands, "say", say := mock.AsyncMock())
    with contextlib.suppress(BadInputError, FatalError):
        asyncio.run(commands.leave_out(copy, "first", [FOUNDER]))
    assert say.called == (latecomer == "admitted")
