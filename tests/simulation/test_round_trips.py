"""A step holds its place in flight for three round trips, and an early grant holds up nobody."""

import asyncio
import collections
import contextlib
import statistics
from collections.abc import Iterator

import pytest
from msgspec.structs import replace

from splitledger.config.job import MEMBERS, Job
from splitledger.config.timing import timing
from splitledger.config.training import Training
from splitledger.hospital.grants import Grants
from splitledger.hospital.home import HomeServer
from splitledger.hospital.store import Store
from splitledger.protocol import messages, points
from splitledger.protocol.steps import StepId
from splitledger.trunk.aggregation.sums import Sums
from splitledger.trunk.log.reader import LogReader
from tests.signing import signing_by_hashes
from tests.simulation.machines import Alliance, FakeWorkers
from tests.simulation.network import End, Wires
from tests.simulation.shape import Shape
from tests.simulation.test_slow_passes import outcomes
from tests.simulation.world import World

ROUND_TRIP_S = 0.2  # so long that computing and syncing are small beside it


@contextlib.contextmanager
def far_away(
    patch: pytest.MonkeyPatch, in_flight: int = 4, compute_s: float = 0.001, **training: int
) -> Iterator[Alliance]:
    """Has one hospital train over a link whose round trip is exact, and whose payloads are free."""

    def delay_s(wires: Wires, source: str, target: str) -> float:
        return ROUND_TRIP_S / 2 if "hospital-0" in (source, target) else 0.0002

    spawn = Alliance.spawn  # whose clocks would be up to a quarter off
    patch.setattr(Alliance, "spawn", lambda self, name, host="", _=1: spawn(self, name, host))
    patch.setattr(Wires, "delay_s", delay_s)
    job = Job(studies=(320_000,), batch_size=8, trunk_servers=4, lease_s=10.0, in_flight=in_flight)
    job = replace(job, training=Training(**training))
    world = World(seed=0)
    world._grid_s = 0.0005
    alliance = Alliance(world, Shape(job, 8, 0.0002, 0.001, compute_s, 0, 0, "hospital", {}))
    for machine in alliance.servers + alliance.hospitals:
        machine.start()
    try:
        with signing_by_hashes():
            world.run(lambda: world.now_s > 8)
            yield alliance
        assert not world.failure
    finally:
        alliance.end()


def round_trips_in_flight(alliance: Alliance) -> float:
    """Returns the mean time from a step's submission to its outcome, when all places are taken."""
    world, times_s = alliance.world, collections.defaultdict(list)
    points.observers.append(note := lambda point: times_s[point].append(world.now_s))
    try:
        world.run(lambda: world.now_s > 40)
    finally:
        points.observers.remove(note)
    assert outcomes(alliance).keys() == {"saved"}
    applied_s = times_s["hospital.applied"][alliance.shape.job.in_flight :]
    pairs = zip(times_s["hospital.submitted"], applied_s, strict=False)
    return statistics.mean(ended_s - began_s for began_s, ended_s in pairs) / ROUND_TRIP_S


@pytest.mark.parametrize("in_flight", [1, 4, 8])
def test_a_step_holds_its_place_for_at_most_3_3_round_trips(monkeypatch, in_flight: int) -> None:
    with far_away(monkeypatch, in_flight) as alliance:
        print(held := round_trips_in_flight(alliance))
        assert 3 <= held <= 3.3


def test_it_would_hold_it_for_four_if_it_asked_only_once_it_was_ready(monkeypatch) -> None:
    monkeypatch.setattr(Grants, "note_vote", lambda *_: None)
    with far_away(monkeypatch) as alliance:
        print(held := round_trips_in_flight(alliance))
        assert held >= 4


def test_it_would_hold_it_longer_if_each_fact_had_to_be_asked_for(monkeypatch) -> None:
    async def once(home: HomeServer, follow: messages.Follow):
        yield await home.news(follow)

    monkeypatch.setattr(HomeServer, "stay_for_news", once)
    with far_away(monkeypatch) as alliance:
        print(held := round_trips_in_flight(alliance))
        assert held > 3.3


def test_a_vote_does_not_leave_before_its_gradient_is_durable(monkeypatch) -> None:
    """Its line in the egress record is synced meanwhile, which here takes far less time."""
    record, durable, voted = Store.record, set[StepId](), list[bool]()

    async def slowly(store: Store, step: StepId, *more: bytes) -> None:
        await asyncio.sleep(0.3)
        await record(store, step, *more)
        durable.add(step)

    def watch(end: End, message: messages.Message | None, payload: bytes) -> None:
        if isinstance(message, messages.Vote):
            voted.append(message.step.id in durable)
        tap(end, message, payload)

    monkeypatch.setattr(Store, "record", slowly)
    with far_away(monkeypatch) as alliance:
        tap, alliance.wires.tap = alliance.wires.tap, watch
        alliance.world.run(lambda: len(voted) > 8)
    assert all(voted)


def watch_grants(alliance: Alliance) -> dict[End, list[float]]:
    """Returns when each grant from now on leaves, and when its hospital uses it or hangs up."""
    tap, times_s = alliance.wires.tap, dict[End, list[float]]()

    def watch(end: End, message: messages.Message | None, payload: bytes) -> None:
        if isinstance(message, messages.Grant):
            times_s[end.other] = [alliance.world.now_s]
        elif len(times_s.get(end, ())) == 1:
            times_s[end].append(alliance.world.now_s)
        tap(end, message, payload)

    alliance.wires.tap = watch
    return times_s


def test_an_early_grant_does_not_wait_for_a_slow_bottom(monkeypatch) -> None:
    with far_away(monkeypatch, in_flight=1, compute_s=0.3) as alliance:
        alliance.world.run(lambda: alliance.world.now_s > 30)
        grants = watch_grants(alliance)
        alliance.world.run(lambda: alliance.world.now_s > 90)
    idle_s = [at_s[1] - at_s[0] - ROUND_TRIP_S / 2 for at_s in grants.values() if len(at_s) > 1]
    # A grant that was asked for at the vote would wait for the update and the bottom, 0.6 s.
    assert len(idle_s) > 10 and statistics.mean(idle_s) < 0.3


def test_no_grant_lies_idle_while_the_ledger_is_away_and_nothing_is_refused(monkeypatch) -> None:
    with far_away(monkeypatch) as alliance:
        world, grants = alliance.world, watch_grants(alliance)
        links = [(member, server) for member in MEMBERS for server in alliance.shape.job.servers]
        alliance.wires.cuts.update(links)
        world.run(lambda: world.now_s > 9.8)
        alliance.wires.cuts.subtract(links)
        saved = outcomes(alliance)["saved"]
        world.run(lambda: world.now_s > 15)
        held_s = [at_s[1] - at_s[0] - ROUND_TRIP_S / 2 for at_s in grants.values() if len(at_s) > 1]
        assert max(held_s) < timing().reclaim_s / 2 + 0.01
        assert outcomes(alliance).keys() == {"saved"} and outcomes(alliance)["saved"] > saved


def test_a_hospital_whose_bottom_turns_slow_stops_asking_too_early(monkeypatch) -> None:
    run = FakeWorkers.run

    async def slowly(workers: FakeWorkers, function, *args):
        await asyncio.sleep(2 * (function.__name__ == "begin_step"))
        return await run(workers, function, *args)

    with far_away(monkeypatch, in_flight=1) as alliance:
        grants = watch_grants(alliance)
        monkeypatch.setattr(FakeWorkers, "run", slowly)
        alliance.world.run(lambda: alliance.world.now_s > 14)
        held_s = [at_s[1] - at_s[0] - ROUND_TRIP_S / 2 for at_s in grants.values() if len(at_s) > 1]
        assert max(held_s) == pytest.approx(timing().reclaim_s / 2, abs=0.01)  # and is given back
        assert outcomes(alliance).keys() == {"saved"}
        saved, grants = outcomes(alliance)["saved"], watch_grants(alliance)
        alliance.world.run(lambda: alliance.world.now_s > 30)
        assert len(grants) <= outcomes(alliance)["saved"] - saved + 1


def test_no_early_grant_makes_a_step_staler_than_the_job_allows(monkeypatch) -> None:
    """Such a job trains just as plain PyTorch does, however slow its rounds are."""
    total, propose, staleness = Sums.total, LogReader.propose, {}

    async def slowly(sums, steps, side):
        staleness.update({step.index: step.staleness for step in steps})  # checkers add them too
        await asyncio.sleep(0.7 * (len(staleness) % 5 == 0))
        return await total(sums, steps, side)

    async def late(reader, entry, **options):
        await asyncio.sleep(0.05 * (len(staleness) % 5 == 4))  # so that the ask overtakes the seal
        return await propose(reader, entry, **options)

    monkeypatch.setattr(Sums, "total", slowly)
    monkeypatch.setattr(LogReader, "propose", late)
    with far_away(monkeypatch, in_flight=1, round_steps=1, staleness_steps=0) as alliance:
        alliance.world.run(lambda: alliance.world.now_s > 40)
    assert len(staleness) > 20 and not any(staleness.values())
