"""No step is saved after its lease, though none of its server's clocks has shown a suspension."""

import asyncio

import pytest
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.training import Training
from splitledger.protocol.entries import SaveGroup
from splitledger.trunk.membership.peers import Peers
from splitledger.trunk.passes.proposals import Proposals
from tests.simulation import test_faulty_servers as grouped
from tests.simulation.machines import Alliance
from tests.simulation.test_cut_links import speed, training

ON_ONE_MACHINE = pytest.param(  # see docs/reference/known-issues.md
    "aa", "01", marks=pytest.mark.xfail(strict=True, raises=(AssertionError, RuntimeError))
)


def suspend(alliance, server) -> None:
    """Its hospitals are away too, as they would have the step refused."""
    for process in server, *(each.process for each in alliance.hospitals):
        process.pause()
    alliance.wires.refresh()


def wake_unaware(alliance, server, after_s: float) -> None:
    speed(alliance, after_s)
    server._origin_s -= after_s * server.clock_rate
    server.resume()
    alliance.wires.refresh()
    speed(alliance, 8)


@pytest.mark.parametrize(
    ("zones", "servers"), [("abc", "12"), ("abc", "0"), ("aab", "01"), ("ab", "01"), ON_ONE_MACHINE]
)
@pytest.mark.parametrize(("lease_s", "pause_s"), [(8.0, 20), (1.0, 1.3)], ids=["long", "brief"])
def test_no_step_is_saved_after_a_pause_that_is_hidden_from_its_server(
    monkeypatch, zones: str, servers: str, lease_s: float, pause_s: float
) -> None:
    """Server 0 is the coordinator. The brief pause breaks no link, and causes no election."""
    save, late = Proposals.save, []

    def suspending(proposals: Proposals, lease, entry) -> None:
        if not late and entry.server[-1] in servers:
            late.append((asyncio.get_running_loop(), entry))
            suspend(alliance, late[0][0])
        save(proposals, lease, entry)

    with training(zones, studies=(320_000,) * 3, in_flight=1, lease_s=lease_s) as alliance:
        monkeypatch.setattr(Proposals, "save", suspending)
        grouped.run_until(alliance, lambda: late)
        [(server, entry)] = late
        wake_unaware(alliance, server, pause_s)
        assert entry not in [step.save for step in alliance.oracle.replay.steps]


def test_no_group_is_saved_after_such_a_pause(monkeypatch) -> None:
    save_group, late = Proposals.save_group, []

    async def suspending(proposals: Proposals, leases, group: SaveGroup) -> None:
        if not late:
            late.append((asyncio.get_running_loop(), group))
            suspend(alliance, late[0][0])
            await asyncio.sleep(0)
        await save_group(proposals, leases, group)

    job = Job(
        studies=(3_200_000,) * 6, trunk_servers=3, lease_s=8, training=Training(round_steps=6)
    )
    with grouped.training(job, grouped.GROUPS, has_groups=True) as alliance:
        monkeypatch.setattr(Proposals, "save_group", suspending)
        grouped.run_until(alliance, lambda: late)
        [(server, group)] = late
        wake_unaware(alliance, server, 20)
        saved = {each.save.step for each in alliance.oracle.replay.steps}
        assert saved.isdisjoint(each.step for each in group.saves)


def test_a_step_does_not_wait_out_its_lease_for_a_clock_that_is_gone(monkeypatch) -> None:
    """One of the other servers is lost, and the second has been restarted since the grant."""
    save, struck = Proposals.save, []

    def losing(proposals: Proposals, lease, entry) -> None:
        if not struck:
            struck.append(entry)
            lost, restarted = (each for each in alliance.servers if each.name != entry.server)
            for machine in lost, restarted:
                alliance.world.after(0, lambda machine=machine: machine.go_down(power=False))
            alliance.world.after(0.001, restarted.come_up)
        save(proposals, lease, entry)

    with training("abc", studies=(320_000,), in_flight=1, lease_s=300.0) as alliance:
        monkeypatch.setattr(Proposals, "save", losing)
        speed(alliance, 8)
        assert struck and speed(alliance, 2)


def test_the_age_of_another_clocks_reading_shortens_no_lease(monkeypatch) -> None:
    def aged(peers: Peers, readings) -> None:
        note(
            peers, {name: replace(each, now_s=each.now_s - 0.3) for name, each in readings.items()}
        )

    note, spawn = Peers.note_clocks, Alliance.spawn  # whose clocks would be up to a quarter off
    monkeypatch.setattr(Alliance, "spawn", lambda self, name, host="", _=1: spawn(self, name, host))
    monkeypatch.setattr(Peers, "note_clocks", aged)
    with training("ab", studies=(320_000,), in_flight=1, lease_s=0.5) as alliance:
        assert speed(alliance, 2) > 1
