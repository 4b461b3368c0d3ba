"""The servers' times of steps add up to each hospital's pace, and name what was made slow."""

from collections.abc import Callable

import pytest

from splitledger.config.job import Job
from splitledger.protocol.bottlenecks import Site, bottleneck
from splitledger.protocol.stages import together
from splitledger.trunk.passes.timings import Timings
from tests.signing import signing_by_hashes
from tests.simulation.machines import Alliance, FakeWorkers
from tests.simulation.shape import Shape
from tests.simulation.test_recoveries import run_for
from tests.simulation.world import World

SITE = "hospital-1"


def slow_hospital(alliance: Alliance) -> None:
    alliance.hospitals[1].slowness = 20


def far_hospital(alliance: Alliance) -> None:
    alliance.wires.slowness[SITE] = 50


def slow_passes(alliance: Alliance) -> None:
    for server in alliance.servers:
        server.passes = lambda process, server=server: FakeWorkers(process, server, 0.3)


@pytest.mark.parametrize(
    ("make_slow", "cause"),
    [(slow_hospital, "hospital"), (far_hospital, "round trips"), (slow_passes, "passes")],
)
def test_what_is_slow_is_named(monkeypatch, make_slow: Callable[[Alliance], None], cause) -> None:
    timings, begin = list[Timings](), Timings.__post_init__
    monkeypatch.setattr(Timings, "__post_init__", lambda own: (timings.append(own), begin(own)))
    job = Job(studies=(3200, 32_000), lease_s=10, trunk_servers=3)
    alliance = Alliance(World(seed=0), Shape(job, 4, 0.002, 0.002, 0.01, 0, 0, "hospital", {}))
    make_slow(alliance)
    for machine in alliance.servers + alliance.hospitals:
        machine.start()
    try:
        with signing_by_hashes():
            run_for(alliance, 30)
    finally:
        alliance.end()
    times = {f"trunk-{n}": each.whole() for n, each in enumerate(timings)}
    found = bottleneck(times, {name: Site(job.steps_of(name)) for name in job.hospitals})
    assert found and (found.hospital, found.cause) == (SITE, cause)
    own = together(of[SITE] for of in times.values() if SITE in of)
    saved_s = alliance.oracle.histories[SITE].saved_s
    needed_s = sum(own.stages_s.values()) * own.steps / own.places
    assert needed_s == pytest.approx(saved_s[-1] - saved_s[0], rel=0.3)  # as clocks differ by 25%
