"""What one trunk server on a thin link costs hospitals that have three good ones beside it.

Payloads have no weight on the simulated wires. Here each takes as long as that of a small real
network does at 1 Mbit/s, and all that cross the thin link in one direction share it.
"""

import asyncio
import collections
import itertools
from collections.abc import Collection

import pytest

from splitledger.config.job import Job
from tests.simulation.network import End
from tests.simulation.run import STALL_COST_S
from tests.simulation.test_crowding import longest_gap_s
from tests.simulation.test_cut_links import (
    PROMISED_GAP_S,
    between,
    cut,
    gap_s,
    require_little_cost,
    speed,
    training,
)
from tests.simulation.test_slow_nodes import KEPT
from tests.simulation.test_slow_sites import STUDIES, all_but_the_first, slowed

CUT_S, WEIGHTS_S = 0.26, 1.06  # for 32 KiB of activations, and 130 KiB of a gradient or a version
THIN = "trunk-1"  # which does not coordinate
THIN_FROM_S, THIN_UNTIL_S = 2.0, 32.0
_TICK_S = 0.02
ONCE_WORST = {("05", 0), ("05", 5), ("04", 2), ("15", 0), ("14", 2), ("12", 0)}  # servers and seed


def test_a_server_on_a_thin_link_costs_no_more_than_one_that_stalls(monkeypatch) -> None:
    job = Job(studies=(STUDIES,) * 3, trunk_servers=4, in_flight=4)
    receive_payload, sharing = End.receive_payload, collections.Counter[bool]()

    async def receiving(end: End, size: int | None = None, into=None) -> memoryview:
        payload = await receive_payload(end, size, into)
        ends, is_outward = {end.peer, end.process.name}, end.peer == THIN
        if payload and THIN in ends and alliance.world.now_s > THIN_FROM_S:
            left_s = WEIGHTS_S if ends.isdisjoint(job.hospitals) else CUT_S
            sharing[is_outward] += 1
            try:
                while left_s > 0:
                    await asyncio.sleep(_TICK_S)
                    left_s -= _TICK_S / sharing[is_outward]
            finally:
                sharing[is_outward] -= 1
        return payload

    monkeypatch.setattr(End, "receive_payload", receiving)
    with slowed(monkeypatch, job, 8, "upload", all_but_the_first(0)) as alliance:
        gaps_s = [longest_gap_s(alliance, h, THIN_FROM_S, THIN_UNTIL_S) for h in job.hospitals]
    assert max(gaps_s) <= STALL_COST_S["trunk"]


def test_a_server_that_only_computes_slowly_costs_little_from_the_fifth_second() -> None:
    for seed in range(8):
        with training("abcd", seed=seed, studies=(320_000,) * 3) as alliance:
            calm, alliance.servers[1].slowness = speed(alliance, 5), 8
            speed(alliance, 5)
            assert speed(alliance, 5) >= KEPT * calm


def make_thin(monkeypatch, names: Collection[str], from_s: float, mbit_s: float = 1) -> None:
    """Makes every frame to or from these nodes queue behind the payloads that were sent before."""
    free_s = collections.defaultdict[tuple[int, str], float](float)

    def post(end: End, frame) -> None:
        world, ends = end._world, (end.process.name, end.peer)
        at_s, took_s = world.now_s, (CUT_S if "hospital" in "".join(ends) else WEIGHTS_S) / mbit_s
        for way in enumerate(ends):
            if way[1] in names and world.now_s > from_s:
                at_s = free_s[way] = max(at_s, free_s[way]) + took_s * bool(frame and frame[1])
        end._outbox.append(frame)
        world.after(at_s - world.now_s + end._delay_s(), end._deliver)

    monkeypatch.setattr(End, "_post", post)


@pytest.mark.parametrize("thin", ["0", "23", "01"])
def test_thin_links_cost_little_though_heartbeats_queue_behind_payloads(monkeypatch, thin) -> None:
    with training("aabbcc", studies=(320_000,) * 3) as alliance:
        make_thin(monkeypatch, [f"trunk-{number}" for number in thin], alliance.world.now_s + 5)
        require_little_cost(alliance, [])


@pytest.mark.parametrize("seed", [2, 3, 4])
def test_a_coordinator_whose_thin_link_clears_now_and_then_is_replaced(monkeypatch, seed) -> None:
    with training("aabbcc", seed=seed, studies=(320_000,) * 3) as alliance:
        make_thin(monkeypatch, ["trunk-0"], alliance.world.now_s + 5)
        require_little_cost(alliance, [])


def test_two_servers_on_thin_links_cost_little_with_any_seed(monkeypatch) -> None:
    for seed in 4, 1, 2, 3:
        with (
            monkeypatch.context() as patch,
            training("aabbcc", seed=seed, studies=(320_000,) * 3) as alliance,
        ):
            make_thin(patch, ["trunk-2", "trunk-3"], alliance.world.now_s + 5)
            require_little_cost(alliance, [])


@pytest.mark.parametrize(
    ("thin", "seed"),
    [
        pytest.param(thin, seed, marks=() if (thin, seed) in ONCE_WORST else pytest.mark.drill)
        for thin in map("".join, itertools.combinations("012345", 2))
        for seed in range(20)
    ],
)
def test_any_two_servers_on_thin_links_cost_little(monkeypatch, thin: str, seed: int) -> None:
    with training("aabbcc", seed=seed, studies=(320_000,) * 3) as alliance:
        make_thin(monkeypatch, [f"trunk-{number}" for number in thin], alliance.world.now_s + 5)
        require_little_cost(alliance, [])


def require_a_short_gap_on_thin_links(seed: int) -> None:
    with pytest.MonkeyPatch.context() as patch, training("aab", seed=seed, in_flight=4) as alliance:
        make_thin(patch, [each.name for each in alliance.hospitals], 0, mbit_s=0.4)
        speed(alliance, 10)
        cut(alliance, between(["trunk-0"], ["trunk-2"]))
        cut_s = alliance.world.now_s
        assert gap_s(alliance, cut_s - 3, cut_s + 15) <= PROMISED_GAP_S


def test_a_cut_between_two_zones_costs_little_at_hospitals_on_thin_links() -> None:
    require_a_short_gap_on_thin_links(seed=0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="about one seed in six is over")
def test_so_it_does_with_any_seed() -> None:
    for seed in range(1, 60):
        require_a_short_gap_on_thin_links(seed)
