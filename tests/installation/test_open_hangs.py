"""Bugs that are still open: see docs/reference/known-issues.md."""

import subprocess
from unittest import mock

import pytest

from splitledger.config.policy import Policy
from splitledger.installation import children, duties
from splitledger.installation import site as sites
from tests.installation.lonely import SITE, alliance, lonely, played

__all__ = ["alliance", "lonely"]  # fixtures


def is_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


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
