"""Delays that real nodes have shown. Each has a file in journal/bugs/.

A scene that does not come about raises `RuntimeError`, so that it is no expected failure.
"""

import asyncio
from collections.abc import Callable
from unittest import mock

import pytest

from splitledger.ledger.member import process, startup
from splitledger.ledger.member.recovery_endpoint import RecoveryEndpoints
from splitledger.protocol import points
from splitledger.protocol.messages import Heartbeat
from splitledger.trunk.coordination.coordinator import Coordinator
from tests.simulation.machines import Alliance
from tests.simulation.nemesis import stutter
from tests.simulation.test_cut_links import PROMISED_GAP_S, gap_s, speed, training

LARGE, SMALL = 320_000, 3_200  # studies. Such a small site saves a step every 2 s.


def open_bug(name: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md")


def run_until(alliance: Alliance, has_come: Callable[[], object]) -> None:
    world, until_s = alliance.world, alliance.world.now_s + 15
    world.run(lambda: has_come() or world.now_s > until_s)
    if world.failure or not has_come():
        raise RuntimeError(world.failure or "the scene has not come about")


@open_bug("a-starved-server-is-given-work-again")
def test_a_starved_server_that_is_given_work_again_leaves_no_long_gap(monkeypatch) -> None:
    """Once it is spared, it wakes on time. Its passes still take seconds."""
    heartbeat_of, spared = Coordinator._heartbeat, set[str]()

    def overheard(coordinator: Coordinator) -> Heartbeat:
        spared.clear()
        spared.update((heartbeat := heartbeat_of(coordinator)).stragglers.causes)
        return heartbeat

    monkeypatch.setattr(Coordinator, "_heartbeat", overheard)
    with training("abc", studies=(LARGE, *[SMALL] * 6)) as alliance:
        server = alliance.servers[2]
        server.slowness = 40
        wake_on_time = stutter(server.process, alliance.wires)
        run_until(alliance, lambda: server.name in spared)
        wake_on_time()
        run_until(alliance, lambda: server.name not in spared)
        from_s = alliance.world.now_s
        speed(alliance, 12)
        assert gap_s(alliance, from_s, alliance.world.now_s) <= PROMISED_GAP_S


@open_bug("a-small-sites-spacing-adds-to-a-renewal")
def test_a_small_site_waits_little_longer_than_the_ledger_stands_still() -> None:
    """A slow renewal begins just before the site's next step is due."""
    with training("abc", studies=(LARGE, SMALL)) as alliance:
        saved_s = alliance.oracle.histories["hospital-1"].saved_s
        run_until(alliance, lambda: len(saved_s) > 2)
        from_s = saved_s[-1]
        speed(alliance, 1.7)
        alliance.log.outages += 1
        speed(alliance, 3.5)
        alliance.log.outages -= 1
        speed(alliance, 2)
        assert gap_s(alliance, from_s, alliance.world.now_s) <= PROMISED_GAP_S


@open_bug("one-late-step-costs-a-small-site-eight-turns")
def test_one_late_step_leaves_a_small_site_no_long_gap() -> None:
    """The servers are the job's limit, so the sites queue for their grants."""
    with training("ab", pass_s=0.01, studies=(LARGE // 5, *[LARGE] * 11)) as alliance:
        small = alliance.hospitals[0]
        for server in alliance.servers:
            server.slowness = 20
        speed(alliance, 20)
        if gap_s(alliance, alliance.world.now_s - 10, alliance.world.now_s) > PROMISED_GAP_S:
            raise RuntimeError("the scene has not come about")

        def hitch(point: str) -> None:
            if point == "hospital.uploaded" and asyncio.get_running_loop() is small.process:
                points.observers.remove(hitch)
                small.process.pause()
                alliance.world.after(0.75, small.process.resume)

        with mock.patch.object(points, "observers", [hitch]):
            run_until(alliance, lambda: not points.observers)
        from_s = alliance.world.now_s
        speed(alliance, 15)
        assert gap_s(alliance, from_s, alliance.world.now_s) <= PROMISED_GAP_S


def test_all_members_vote_soon_after_two_have_invited_at_once(monkeypatch) -> None:
    """ledger-0 reads its disk last, and invites while ledger-1 has won only its first guest."""
    bootstrap, invite = startup.Startup._bootstrap, RecoveryEndpoints.invite
    hosts: dict[str, str] = {}  # by guest

    async def bootstrapping(own: startup.Startup, endpoint):
        while asyncio.get_running_loop().name == "ledger-0" and not hosts:
            await asyncio.sleep(0.05)
        return await bootstrap(own, endpoint)

    async def inviting(endpoints: RecoveryEndpoints, guest: str, invitation):
        await asyncio.sleep(2 * ((invitation.host, guest) == ("ledger-1", "ledger-2")))
        if has_accepted := await invite(endpoints, guest, invitation):
            hosts[guest] = invitation.host
        return has_accepted

    with training("abc", studies=(LARGE,)) as alliance:
        monkeypatch.setattr(RecoveryEndpoints, "invite", inviting)
        monkeypatch.setattr(startup.Startup, "_bootstrap", bootstrapping)
        etcds = [member.etcd for member in alliance.members]
        with monkeypatch.context() as patch:
            patch.setattr(process, "LONGEST_RAFT_LOG", 0)
            run_until(alliance, lambda: not any(etcd.runs for etcd in etcds))
        run_until(alliance, lambda: len(set(hosts.values())) > 1)
        speed(alliance, 8)
        assert all(member.is_settled for member in alliance.members)
