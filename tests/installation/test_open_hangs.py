"""Bugs that are still open: see docs/reference/known-issues.md."""

import asyncio
import contextlib
import subprocess
from unittest import mock

import pytest

from splitledger.config.policy import Policy
from splitledger.installation import children, duties
from splitledger.installation import site as sites
from splitledger.outcomes import Outcome
from splitledger.protocol.notices import SiteReport
from splitledger.protocol.ports import LinkError
from tests.installation.lonely import SITE, alliance, lonely, played

__all__ = ["alliance", "lonely"]  # fixtures


def is_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@is_open("Only a saved step takes the report back, and a paused job saves none.")
def test_a_hospital_that_runs_well_in_a_paused_job_takes_its_report_back(lonely, monkeypatch):
    async def run_without_a_step(_):
        await asyncio.sleep(0.2)
        return Outcome("done")

    for pause in "HEALTHY_AFTER_S", "LOOK_S":
        monkeypatch.setattr(duties, pause, 0)

    @played
    async def _():
        site = (node := lonely(SITE)).as_site()
        await node.says(SiteReport(node.first, 0, 0, "failing"))
        site._run_once, site._finish = run_without_a_step, mock.AsyncMock()
        await site._do(*site._duties())
        assert not node.copy.queue.first.site_is(SITE, "failing")


@is_open("`serve` runs `evaluate` to find out whether it is time, and that prints its refusal.")
def test_a_hospital_that_waits_for_another_logs_no_error(lonely, monkeypatch, capfd):
    def evaluate(_, **options):
        refusal = "echo error: The best epoch is not known yet >&2; exit 1"
        return subprocess.Popen(["sh", "-c", refusal], **options)

    monkeypatch.setattr(
        children, "subprocess", mock.Mock(Popen=evaluate, DEVNULL=subprocess.DEVNULL)
    )
    policies = Policy(share_evaluation=True), Policy()
    monkeypatch.setattr(sites, "policy_of", mock.Mock(side_effect=policies))

    @played
    async def _():
        site = (node := lonely(SITE)).as_site()
        await site._share_evaluation(duties.Duty(node.first, 0))

    assert "error:" not in capfd.readouterr().err


@is_open("Idle connections keep the proxy at its limit, and a dial that fails closes none.")
def test_idle_connections_make_room_at_a_proxy_that_queues(lonely):
    async def connect(_):
        if not idle.close.called:
            raise LinkError("the proxy does not answer")
        return mock.MagicMock()

    idle = mock.Mock()

    @played
    async def _():
        network = lonely(SITE).contacts.network
        network._idle["trunk-1", ""].append((idle, asyncio.get_running_loop().time()))
        network._connect, has_connected = connect, False
        for _ in range(3):
            with contextlib.suppress(LinkError):
                async with network.dial("trunk-0"):
                    has_connected = True
        assert has_connected
