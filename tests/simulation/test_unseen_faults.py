"""Faults that the nodes do not notice: see docs/reference/known-issues.md."""

import asyncio

import pytest

from splitledger.trunk.passes.proposals import Proposals
from tests.simulation.test_cut_links import speed, training


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no clock has shown the pause")
def test_no_step_is_saved_after_a_pause_that_is_hidden_from_its_server(monkeypatch) -> None:
    save, late = Proposals.save, []

    def suspending(proposals: Proposals, lease, entry) -> None:
        if not late:
            late.append((asyncio.get_running_loop(), entry))
            for process in late[0][0], alliance.hospitals[0].process:  # which would have it refused
                process.pause()
            alliance.wires.refresh()
        save(proposals, lease, entry)

    with training("abc", studies=(320_000,), in_flight=1, lease_s=8.0) as alliance:
        monkeypatch.setattr(Proposals, "save", suspending)
        alliance.world.run(lambda: bool(late))
        speed(alliance, 20)
        [(server, entry)] = late
        server._origin_s -= 20
        server.resume()
        alliance.wires.refresh()
        speed(alliance, 8)
        assert entry not in [step.save for step in alliance.oracle.replay.steps]
