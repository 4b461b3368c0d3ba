"""Training goes on within the promised gap, whichever link is cut."""

import contextlib
import itertools
from unittest import mock

import pytest

from splitledger.config.job import MEMBERS, Job
from splitledger.config.training import Training
from splitledger.protocol.messages import Ask, Grant
from tests.signing import signing_by_hashes
from tests.simulation.machines import Alliance
from tests.simulation.network import End
from tests.simulation.shape import Shape
from tests.simulation.test_crowding import longest_gap_s
from tests.simulation.test_slow_nodes import KEPT, until_saved_only_on
from tests.simulation.world import World

PROMISED_GAP_S = 5


@contextlib.contextmanager
def training(zones: str, pass_s: float = 0.06, seed: int = 0, **keys):
    job = Job(**{"studies": (320_000,) * 2, "trunk_servers": len(zones), "in_flight": 2} | keys)
    shape = Shape(job, 4, 0.002, 0.002, pass_s, 0, 0, "trunk", {}, tuple(zones), False)
    alliance = Alliance(World(seed), shape)
    for machine in alliance.servers + alliance.hospitals:
        machine.start()
    try:
        with signing_by_hashes():
            speed(alliance, 3)
            yield alliance
    finally:
        alliance.end()


def speed(alliance: Alliance, for_s: float) -> float:
    world, before = alliance.world, len(alliance.oracle.replay.steps)
    until_s = world.now_s + for_s
    world.run(lambda: world.now_s > until_s)
    if world.failure:
        raise RuntimeError(world.failure)
    return (len(alliance.oracle.replay.steps) - before) / for_s


def gap_s(alliance: Alliance, from_s: float, until_s: float) -> float:
    return max(longest_gap_s(alliance, each.name, from_s, until_s) for each in alliance.hospitals)


def between(near: list[str], far: list[str]) -> list[tuple[str, str]]:
    return [link for a in near for b in far for link in ((a, b), (b, a))]


def cut(alliance: Alliance, links: list[tuple[str, str]]) -> None:
    alliance.wires.cuts.update(links)
    alliance.wires.refresh()


def mend(alliance: Alliance) -> None:
    alliance.wires.cuts.clear()
    alliance.wires.refresh()


def require_little_cost(alliance: Alliance, links: list[tuple[str, str]]) -> None:
    calm, cut_s = speed(alliance, 5), alliance.world.now_s
    cut(alliance, links)
    speed(alliance, PROMISED_GAP_S)
    kept = speed(alliance, 12) / calm  # in which a suspected server is trusted again
    assert gap_s(alliance, cut_s, alliance.world.now_s) <= PROMISED_GAP_S
    assert kept >= KEPT


def every_cut():
    for zones in "ab", "aab", "abb", "aabb", "abc", "aabc":
        servers = [f"trunk-{number}" for number in range(len(zones))]
        core = itertools.combinations([*servers, *MEMBERS], 2)
        for a, b in *core, *(("hospital-0", server) for server in servers):
            ways = {f"{a}>{b}": [(a, b)], f"{b}>{a}": [(b, a)], f"{a}+{b}": between([a], [b])}
            for (name, links), rounds in itertools.product(ways.items(), ("due", "none")):
                name = f"{zones}-{name}-{rounds}"
                marks = () if name in SAMPLE else pytest.mark.drill
                yield pytest.param(zones, links, rounds == "due", id=name, marks=marks)


SAMPLE = {
    "ab-trunk-0+trunk-1-due",
    "aab-trunk-0+trunk-2-none",
    "aab-trunk-2>trunk-0-due",
    "aab-trunk-1>trunk-2-none",
    "abc-trunk-1+trunk-2-due",
    "abc-trunk-0>ledger-0-none",
    "abc-trunk-1>hospital-0-due",
}


@pytest.mark.parametrize(("zones", "links", "are_rounds_due"), [*every_cut()])
def test_any_one_cut_link_costs_little(zones: str, links: list, are_rounds_due: bool) -> None:
    with training(zones, training=Training(round_steps=4 if are_rounds_due else 500)) as alliance:
        require_little_cost(alliance, links)


@pytest.mark.parametrize(
    ("zones", "group"),
    [
        ("aabb", (0, 1)),
        ("aabb", (0,)),
        *(
            pytest.param(zones, (0, *others), marks=pytest.mark.drill)
            for zones in ("abcabc", "aaabbb")
            for size in range(5)
            for others in itertools.combinations(range(1, 6), size)
        ),
    ],
    ids=str,
)
def test_training_goes_on_while_the_servers_are_split(zones: str, group: tuple[int, ...]) -> None:
    with training(zones, studies=(320_000,) * 3) as alliance:
        near = [f"trunk-{number}" for number in group]
        far = [each.name for each in alliance.servers if each.name not in near]
        require_little_cost(alliance, between(near, far))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a detour has only one member")
def test_training_goes_on_although_no_member_reaches_both_zones() -> None:
    apart = between(["trunk-0"], ["trunk-1", *MEMBERS[2:]]) + between(["trunk-1"], [*MEMBERS[:2]])
    with training("ab") as alliance:
        require_little_cost(alliance, apart)


def test_rounds_close_although_a_split_hides_every_replica_of_a_gradient() -> None:
    near, far = (["trunk-" + number for number in team] for team in ("045", "123"))
    with training("abcdef", studies=(320_000,) * 3) as alliance:
        calm = speed(alliance, 5)
        until_saved_only_on(alliance, {*far})
        cut(alliance, between(near, far))
        cut_s = alliance.world.now_s
        assert gap_s(alliance, cut_s, cut_s + 15) <= PROMISED_GAP_S
        assert speed(alliance, 8) >= KEPT * calm and alliance.world.seen["detour taken"]


def test_a_full_server_does_not_stand_in_for_the_zone_that_the_coordinator_has_lost() -> None:
    with training("aabb") as alliance:
        alliance.servers[3].free_bytes = 0
        require_little_cost(alliance, between(["trunk-0"], ["trunk-2"]))


def test_a_detour_outlasts_its_member_and_ends_with_the_cut() -> None:
    def carriers() -> set[str]:
        return {end.through.name for end in alliance.wires.ends if end.through and not end._closed}

    with training("ab") as alliance:
        cut(alliance, between(["trunk-0"], ["trunk-1"]))
        speed(alliance, 8)
        alliance.members[MEMBERS.index(min(carriers()))].go_down(power=True)
        lost_s = alliance.world.now_s
        assert gap_s(alliance, lost_s, lost_s + 8) <= PROMISED_GAP_S
        mend(alliance)
        assert gap_s(alliance, lost_s + 8, lost_s + 22) < 2 and not carriers()


def test_a_server_that_is_only_dead_is_sought_but_takes_no_detour() -> None:
    with training("aab") as alliance:
        alliance.servers[2].go_down(power=True)
        speed(alliance, 20)
        alliance.servers[2].come_up()
        assert speed(alliance, 5) and not alliance.world.seen["detour taken"]


def test_a_grant_that_is_lost_on_a_cut_link_does_not_stall_its_hospital() -> None:
    async def cut_at_a_grant(end: End, message, *more, **options) -> None:
        if isinstance(message, Grant) and not alliance.wires.cuts:
            cut(alliance, between([end.process.name], [end.peer]))
        await send(end, message, *more, **options)

    send = End.send
    with (
        training("abc", studies=(320_000,), in_flight=1, lease_s=60.0) as alliance,
        mock.patch.object(End, "send", cut_at_a_grant),
    ):
        assert gap_s(alliance, 3, 15) <= PROMISED_GAP_S and alliance.wires.cuts


def test_a_server_that_no_hospital_reaches_costs_no_more_than_a_dead_one() -> None:
    def saved(is_wholly_cut_off: bool) -> float:
        with training("abc", studies=(320_000,), in_flight=8) as alliance:
            far = alliance.hospitals + alliance.servers[:2] * is_wholly_cut_off
            cut(alliance, between(["trunk-2"], [each.name for each in far]))
            speed(alliance, 5)
            return speed(alliance, 8)

    assert saved(False) >= KEPT * saved(True) > 0


def test_a_server_that_is_reached_again_gets_steps_again() -> None:
    def has_a_step() -> bool:
        ends = alliance.wires.ends
        return any(end.process.name == "trunk-2" and isinstance(end.opening, Ask) for end in ends)

    with training("abc", in_flight=8) as alliance:
        cut(alliance, between(["trunk-2"], [each.name for each in alliance.hospitals]))
        speed(alliance, 6)
        mend(alliance)
        speed(alliance, 1)  # in which the asks that were given up arrive
        until_s = alliance.world.now_s + PROMISED_GAP_S
        alliance.world.run(lambda: has_a_step() or alliance.world.now_s > until_s)
        assert has_a_step()
