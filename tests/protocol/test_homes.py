"""Where the coordinator sends each hospital, and what pace it sets."""

import collections

import pytest
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.timing import HEARTBEAT_S, PLANNED_S
from splitledger.protocol.homes import Homes, Load, pack
from splitledger.protocol.messages import Lag, Plan, Work
from splitledger.protocol.planner import Planner
from splitledger.protocol.state import State

MAIN = {f"site-{n}": Load(625 + 5000 * (n / 39) ** 1.7) for n in range(40)}
FIFTEEN = {f"trunk-{n}": 2.0 for n in range(15)}


def excess(homes: Homes, capacities: dict[str, float]) -> float:
    """By what share the busiest server has more work than the mean."""
    steps = collections.Counter[str]()
    for name, [server] in homes.items():
        steps[server] += MAIN[name].steps
    mean = steps.total() / sum(capacities.values())
    return max(steps[server] / capacities[server] for server in capacities) / mean - 1


def moved(before: Homes, after: Homes) -> list[str]:
    return [name for name in after if after[name] != before[name]]


def test_the_main_jobs_hospitals_pack_evenly_and_then_stay() -> None:
    homes = pack(MAIN, FIFTEEN, {}, least_steps=4)
    assert excess(homes, FIFTEEN) < 0.03
    assert pack(MAIN, FIFTEEN, homes, least_steps=4) == homes


def test_few_move_when_a_server_fails_or_returns() -> None:
    homes, fewer = pack(MAIN, FIFTEEN, {}, 4), dict([*FIFTEEN.items()][1:])
    without = pack(MAIN, fewer, homes, 4)
    again = pack(MAIN, FIFTEEN, without, 4)
    assert excess(without, fewer) < 0.1 and excess(again, FIFTEEN) < 0.1
    assert len(moved(homes, without)) < 20 and len(moved(without, again)) < 20


def test_large_servers_get_more() -> None:
    capacities = {f"trunk-{n}": 1.0 + 3 * (n % 2) for n in range(8)}
    assert excess(pack(MAIN, capacities, {}, 4), capacities) < 0.03


class Coordinator:
    def __init__(self, *steps: int, servers: int = 3, has_long_passes: bool = False) -> None:
        self.job = Job(studies=tuple(32 * each for each in steps), trunk_servers=servers)
        self.state, self.now_s = State.initial(self.job, "run"), 0.0
        self.planner = Planner(Plan(), has_long_passes, in_flight=lambda _: 4)
        self.able, self.work = [*self.job.servers], Work(credits=8, running=1)
        self.lags_s = dict.fromkeys(self.job.hospitals, 0.1)
        self.own_s = collections.defaultdict[str, float](lambda: 0.1)
        self.crossing_s, self.credits = collections.defaultdict[str, float](float), dict[str, int]()

    def plan_after(self, for_s: float) -> Plan:
        """Each site that has a lag ends a step at each of its homes between two heartbeats."""
        for _ in range(round(for_s / HEARTBEAT_S)):
            self.now_s += HEARTBEAT_S
            for server in self.able:
                lags = [
                    Lag(name, lag_s, True, True, held_s := lag_s + self.own_s[server], 2 * held_s)
                    for name, lag_s in self.lags_s.items()
                    if server in self.planner.plan.homes.get(name, ())
                ]
                lags = [replace(lag, crossing_s=self.crossing_s[lag.hospital]) for lag in lags]
                work = Work(self.credits.get(server, self.work.credits), 1, lags=lags)
                work = replace(work, has_one_room=self.work.has_one_room)
                self.planner.note(server, work, self.now_s)
            self.planner.make(self.state, self.able, [], self.now_s)
        return self.planner.plan


@pytest.mark.parametrize(
    ("credits", "has_long_passes", "homes"), [(8, False, 1), (2, False, 2), (8, True, 3)]
)
def test_a_hospital_has_several_homes_only_if_one_will_not_do(credits, has_long_passes, homes):
    coordinator = Coordinator(1000, has_long_passes=has_long_passes)
    coordinator.work = Work(credits)
    assert len(coordinator.plan_after(2).homes["hospital-0"]) == homes


@pytest.mark.parametrize(("growing_s", "homes"), [(0.05, 3), (0.2, 1)])
def test_with_long_passes_a_site_keeps_to_one_server_if_that_makes_groups(growing_s, homes) -> None:
    coordinator = Coordinator(1000)
    coordinator.planner = Planner(Plan(), True, lambda _: 4, growing_s)
    assert len(coordinator.plan_after(4).homes["hospital-0"]) == homes


def test_a_server_that_has_failed_is_nobodys_home() -> None:
    coordinator = Coordinator(1000, 1000, 1000)
    assert len({server for [server] in coordinator.plan_after(2).homes.values()}) == 3
    coordinator.able.remove("trunk-1")
    assert ["trunk-1"] not in coordinator.plan_after(HEARTBEAT_S).homes.values()


def test_nor_is_a_server_that_offers_nothing() -> None:
    coordinator = Coordinator(1000, 1000, 1000)
    assert ["trunk-1"] in coordinator.plan_after(2).homes.values()
    coordinator.credits["trunk-1"] = 0
    assert ["trunk-1"] not in coordinator.plan_after(PLANNED_S).homes.values()


def test_a_slow_server_loses_its_hospitals() -> None:
    coordinator = Coordinator(*[1000] * 6)
    coordinator.plan_after(2)
    coordinator.own_s["trunk-1"] = 2.0
    assert ["trunk-1"] not in coordinator.plan_after(4).homes.values()


def test_a_stalled_hospital_neither_sets_the_pace_nor_keeps_a_server_to_itself() -> None:
    coordinator = Coordinator(9000, 1000, 1000, 1000)
    plan = coordinator.plan_after(2)
    assert plan.largest_steps == 9000
    assert [*plan.homes.values()].count(plan.homes["hospital-0"]) == 1
    del coordinator.lags_s["hospital-0"]
    plan = coordinator.plan_after(5)
    assert plan.largest_steps == 1000
    assert len({plan.homes[name][0] for name in coordinator.lags_s}) == 3


@pytest.mark.parametrize(("lag_s", "cycle_s"), [(0.05, 0.0825), (0.3, 0.11), (9.0, 0.11)])
def test_the_largest_site_can_quicken_the_pace_but_not_slow_it(lag_s: float, cycle_s: float):
    coordinator = Coordinator(1000, 1000, 1000, 2000)
    coordinator.lags_s["hospital-3"] = lag_s
    assert coordinator.plan_after(3).cycle_s == pytest.approx(cycle_s)


@pytest.mark.parametrize("others_s", [0.1, 2.0], ids=["quick", "slow"])
def test_nor_can_it_by_what_it_says_of_its_link(others_s: float) -> None:
    coordinator = Coordinator(1000, 1000, 2000)
    coordinator.lags_s |= dict.fromkeys(["hospital-0", "hospital-1"], others_s)
    coordinator.crossing_s["hospital-2"] = 1000.0
    assert coordinator.plan_after(3).cycle_s < others_s + 0.1


def test_nobody_waits_for_a_few_that_trail() -> None:
    coordinator = Coordinator(*[1000] * 23)
    for name in coordinator.job.hospitals:
        coordinator.state.accounts[name].batches.below = 500
    for name in (trailing := coordinator.job.hospitals[:3]):
        coordinator.state.accounts[name].batches.below = 100
    assert coordinator.plan_after(2).median not in ("", *trailing)


def test_a_site_has_one_voice_in_what_is_usual_however_many_steps_it_runs() -> None:
    coordinator = Coordinator(1000, 1000)
    coordinator.plan_after(2)
    lags = [Lag("hospital-1", 0.1, True, True, 9.0, 9.0)] * 100
    coordinator.planner.note("trunk-0", Work(8, 1, lags=lags), coordinator.now_s)
    assert coordinator.plan_after(HEARTBEAT_S).step_s == pytest.approx(0.2)


def test_many_slow_sites_do_not_say_what_is_usual() -> None:
    coordinator = Coordinator(*[1000] * 5)
    coordinator.lags_s |= dict.fromkeys(coordinator.job.hospitals[1:], 5.0)
    assert coordinator.plan_after(3).step_s == pytest.approx(0.2)


def test_slow_sites_get_servers_of_their_own_where_each_has_one_room() -> None:
    coordinator = Coordinator(*[1000] * 6, servers=4)
    coordinator.work = Work(credits=2, has_one_room=True)
    coordinator.lags_s |= dict.fromkeys(slow := coordinator.job.hospitals[:3], 5.0)
    homes = coordinator.plan_after(4).homes
    theirs = {server for name in slow for server in homes[name]}
    assert len(theirs) == 2
    assert all(theirs.isdisjoint(homes[name]) for name in coordinator.job.hospitals[3:])


def test_a_new_coordinator_moves_nobody() -> None:
    coordinator = Coordinator(*range(1000, 9000, 1000))
    before = coordinator.plan_after(3)
    coordinator.planner = Planner(before, False, in_flight=lambda _: 4)
    coordinator.able, all_of_them = coordinator.able[:1], coordinator.able
    assert coordinator.plan_after(HEARTBEAT_S).homes == before.homes
    coordinator.able = all_of_them
    assert coordinator.plan_after(3).homes == before.homes


@pytest.mark.parametrize(("growing_s", "stays"), [(0.0, False), (0.25, True)])
def test_a_site_whose_steps_wait_for_a_sum_is_not_taken_for_absent(growing_s, stays) -> None:
    coordinator = Coordinator(3000, 1000, 1000, 1000, servers=2)
    coordinator.planner = Planner(Plan(), False, lambda _: 16, growing_s)
    coordinator.own_s = collections.defaultdict(lambda: 1.0)
    before = coordinator.plan_after(5).homes
    del coordinator.lags_s["hospital-0"]
    assert (not moved(before, coordinator.plan_after(6).homes)) == stays


def test_an_idle_server_gets_its_share_however_many_hospitals_the_others_have() -> None:
    """No one of 100 equal hospitals is 4% of a busy server's work."""
    loads = {f"hospital-{number}": Load(1000) for number in range(100)}
    crowded = pack(loads, {"trunk-0": 1}, {}, 4)
    homes = pack(loads, {"trunk-0": 1, "trunk-1": 1}, crowded, 4)
    assert 20 < sum(own == ["trunk-1"] for own in homes.values()) <= 50
