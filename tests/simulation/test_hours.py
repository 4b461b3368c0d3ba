"""Hospitals that work only in their hours, in simulated time, which begins at midnight."""

import contextlib
from collections.abc import Iterator

import pytest

from splitledger.config.job import Job
from splitledger.config.limits import Limits
from splitledger.protocol import messages
from splitledger.protocol.entries import Limited, Mark, decode_entry, encode
from tests.signing import signing_by_hashes
from tests.simulation.machines import Alliance, Machine
from tests.simulation.shape import Shape
from tests.simulation.test_recoveries import run_for
from tests.simulation.test_retiring import coordinator_of
from tests.simulation.watchdog import Watchdog
from tests.simulation.world import World

RETIRE_AFTER_S = 10.0
# Its hours end after 5 s, and begin again after 65 s.
HOURS, AHEAD_S, BACK_S = Limits(hours=("00:02-00:01",), time_zone="UTC"), 55, 65
AWAITED = "its hours of work, which begin on Thu 1 Jan 00:02 UTC"


class Watched(Alliance):
    """Notes when each hospital sends activations, and what the log is told of limits."""

    def watch(self) -> None:
        self.sent_s: dict[str, list[float]] = {each.name: [] for each in self.hospitals}
        self.stated: dict[int, Limited] = {}
        sent, proposed = self.wires.tap, self.oracle.proposed

        def note_sent(end, message, payload) -> None:
            if isinstance(message, messages.Activations):
                self.sent_s[end.process.name].append(self.world.now_s)
            sent(end, message, payload)

        def note_proposed(process, proposal: bytes) -> None:
            if isinstance(entry := decode_entry(proposal), Limited):
                self.stated[entry.limit.number] = entry
            proposed(process, proposal)

        self.wires.tap, self.oracle.proposed = note_sent, note_proposed

    def sends_between(self, hospital: Machine, from_s: float, until_s: float) -> bool:
        return any(from_s < at_s < until_s for at_s in self.sent_s[hospital.name])

    def run_until(self, at_s: float) -> None:
        run_for(self, at_s - self.world.now_s)

    def finish(self) -> None:
        self.world.run(
            lambda: all(h.has_finished for h in self.hospitals) or self.world.now_s > 400
        )
        assert not self.world.failure and not self.oracle.replay.retired
        assert all(each.has_finished for each in self.hospitals)


@contextlib.contextmanager
def resting(*studies: int, ahead_s: float = AHEAD_S) -> Iterator[tuple[Watched, Machine]]:
    """The last hospital has hours."""
    job = Job(studies=studies, lease_s=10, trunk_servers=3, retire_after_s=RETIRE_AFTER_S)
    shape = Shape(job, 4, 0.002, 0.002, 0.03, 0, 0, "hospital", {}, has_statistics=True)
    alliance = Watched(World(seed=0), shape)
    alliance.watch()
    Watchdog(alliance)
    site = alliance.hospitals[-1]
    site.limits, site.day_ahead_s = HOURS, ahead_s
    for machine in alliance.servers + alliance.hospitals:
        machine.start()
    try:
        with signing_by_hashes():
            yield alliance, site
        assert not alliance.world.failure
    finally:
        alliance.end()


def test_closing_time_refuses_no_step_and_holds_up_no_other_hospital() -> None:
    with resting(12_800, 6400) as (alliance, site):
        alliance.run_until(BACK_S - 1)
        replay = alliance.oracle.replay
        assert alliance.sends_between(site, 4, 5) and not alliance.sends_between(site, 6, BACK_S)
        assert not replay.sites["hospital-0"].untrained and replay.sites[site.name].untrained
        assert {outcome.word for outcome in replay.outcomes.values()} == {"saved"}
        assert site.says() == AWAITED and not coordinator_of(alliance).says()
        alliance.finish()
        assert [each.limit.back_minute for each in alliance.stated.values()] == [2, 0]


@pytest.mark.parametrize("comes_back", [True, False])
def test_a_hospital_that_is_off_is_retired_only_after_its_rest(comes_back: bool) -> None:
    """Every server restarts meanwhile, so only the log knows of the rest."""
    with resting(320, 6400) as (alliance, site):
        alliance.run_until(8)
        for machine in site, *alliance.servers:
            machine.go_down(power=True)
        for server in alliance.servers:
            server.come_up()
        alliance.run_until(BACK_S - 15)  # as a server's clock may be a quarter fast
        assert "retire" not in coordinator_of(alliance).says()
        alliance.run_until(BACK_S)
        assert not alliance.oracle.replay.retired
        if comes_back:
            site.come_up()
            alliance.finish()
        else:
            alliance.run_until(BACK_S + 5 * RETIRE_AFTER_S)
            assert alliance.oracle.replay.retired == {site.name}


def test_snapshots_and_the_jobs_end_wait_for_a_hospital_that_has_only_to_settle() -> None:
    with resting(6400, 64) as (alliance, site):
        alliance.run_until(7)
        alliance.log.land(encode(Mark(0)))
        alliance.run_until(BACK_S - 1)
        replay = alliance.oracle.replay
        assert replay.is_closing and len(replay.markers) == 2 and not replay.retired
        assert not alliance.sends_between(site, 6, BACK_S) and site.says() == AWAITED
        alliance.finish()


def test_a_lost_disk_is_rebuilt_only_within_the_hours() -> None:
    with resting(320, 6400) as (alliance, site):
        alliance.run_until(3)
        site.go_down(power=True)
        site.disk.restore([{} for _ in site.disk.image()])
        alliance.lost_disks.add(site.name)
        alliance.run_until(7)
        site.come_up()
        alliance.run_until(BACK_S - 1)
        assert not alliance.sends_between(site, 6, BACK_S) and site.says() == AWAITED
        assert alliance.stated[1].limit.rest_s
        alliance.finish()


def test_the_hours_follow_a_clock_that_jumps_and_an_edit() -> None:
    with resting(320, 32_000, ahead_s=60) as (alliance, site):
        for from_s, ahead_s, limits, works in [
            (0, 60, HOURS, False),  # it joins outside its hours
            (6, 3600, HOURS, True),
            (12, 60, HOURS, False),
            (18, 45, HOURS, False),  # which makes its rest longer
            (24, 45, Limits(mbit_s=50), True),
        ]:
            site.day_ahead_s, site.limits = ahead_s, limits
            alliance.run_until(from_s + 6)
            assert alliance.sends_between(site, from_s + 2, from_s + 6) == works
        told = [each.limit for each in alliance.stated.values()]
        assert [bool(each.rest_s) for each in told] == [True, False, True, True, False]
        assert told[3].rest_s > told[2].rest_s and told[4].kbit_s == 50_000
