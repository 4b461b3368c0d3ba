"""A node that is mended while its job is paused no longer counts as failing."""

import asyncio
import subprocess
import sys
from unittest import mock

import pytest

from splitledger.jobs import children, duties
from splitledger.protocol.notices import ServerReport, SiteReport
from splitledger.system.concurrency import race
from tests.installation.lonely import SITE, alliance, lonely, played
from tests.installation.test_server import server_of

__all__ = ["alliance", "lonely"]  # fixtures

RESTS = "from splitledger.system.outcomes import *; tell_parent(Flag.RESTING); "


@pytest.fixture
def runs(monkeypatch):
    """Has each process of a job run these lines."""
    for pause in "HEALTHY_AFTER_S", "LOOK_S":
        monkeypatch.setattr(duties, pause, 0.01)

    def run(lines):
        def start(_, **options):
            return subprocess.Popen([sys.executable, "-c", lines], **options)

        monkeypatch.setattr(children, "subprocess", mock.Mock(Popen=start, DEVNULL=None))

    return run


async def until(holds):
    async with asyncio.timeout(120):
        while not holds():
            await asyncio.sleep(0.01)


def test_a_hospital_that_has_joined_a_paused_job_takes_its_report_back(lonely, runs):
    runs(RESTS + "import signal; signal.pause()")

    @played
    async def _():
        site = (node := lonely(SITE)).as_site()
        await node.says(SiteReport(node.first, 0, 0, "failing"))
        site._until_prepared = mock.AsyncMock()
        is_well = until(lambda: node.copy.queue.first.site_is(SITE, "running"))
        await race(site._do(*site._duties()), is_well)


def test_an_error_in_the_pause_is_still_told(runs):
    runs(RESTS + "tell_parent(Outcome('retired', 1)); exit(1)")
    assert asyncio.run(children.run_command()).kind == "retired"


def test_so_does_a_server(lonely, runs):
    @played
    async def _():
        server = server_of(node := lonely("trunk-0"))
        await node.says(ServerReport(node.first, 0, 0, "broken"))
        server._follower.say, server._run_once = node.says, lambda _: asyncio.Event().wait()
        server._api.paused = {node.first: True}
        is_well = until(lambda: not node.copy.queue.first.server_errors)
        await race(server._do(*server._duties()), is_well)
