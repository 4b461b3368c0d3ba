"""Cut links that still cost more than is promised. Each test's control shows that it can pass."""

import contextlib
from unittest import mock

import pytest

from splitledger.config.job import Job
from splitledger.config.training import Training
from splitledger.protocol.messages import Grant
from tests.signing import signing_by_hashes
from tests.simulation.machines import Alliance
from tests.simulation.network import End
from tests.simulation.shape import Shape
from tests.simulation.test_slow_nodes import STRUCK_S, Scene
from tests.simulation.world import World

CONTROL_AND_BUG = pytest.mark.parametrize(
    "is_control",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, raises=AssertionError))],
)


@contextlib.contextmanager
def training(hosts: str, pass_s: float = 0.06, **keys):
    job = Job(**{"studies": (3_200_000,), "trunk_servers": len(hosts)} | keys)
    shape = Shape(job, 4, 0.002, 0.002, pass_s, 0, 0, "trunk", {}, tuple(hosts), False)
    alliance = Alliance(World(0), shape)
    for machine in alliance.servers + alliance.hospitals:
        machine.start()
    try:
        saved_in(alliance, 3)
        yield alliance
    finally:
        alliance.end()


def saved_in(alliance: Alliance, for_s: float) -> int:
    world, before = alliance.world, len(alliance.oracle.replay.steps)
    until_s = world.now_s + for_s
    world.run(lambda: world.now_s > until_s)
    if world.failure:
        raise RuntimeError(world.failure)
    return len(alliance.oracle.replay.steps) - before


def cut(alliance: Alliance, near: list[str], far: list[str]) -> None:
    alliance.wires.cuts.update(link for a in near for b in far for link in ((a, b), (b, a)))
    alliance.wires.refresh()


@CONTROL_AND_BUG
def test_training_goes_on_if_the_coordinator_loses_the_only_other_zone(is_control: bool) -> None:
    keys = {"studies": (320_000,) * 2, "in_flight": 2, "training": Training(round_steps=500)}
    with training("aab", pass_s=0.5, **keys) as alliance:
        cut(alliance, ["trunk-1" if is_control else "trunk-0"], ["trunk-2"])
        saved_in(alliance, 5)
        assert saved_in(alliance, 10)


@CONTROL_AND_BUG
def test_a_grant_that_is_lost_on_a_cut_link_does_not_stall_its_hospital(is_control: bool) -> None:
    async def cut_at_a_grant(end: End, message, *more, **options) -> None:
        if isinstance(message, Grant) and not alliance.wires.cuts:
            others = [each.name for each in alliance.servers if each.name != end.process.name]
            cut(alliance, [end.process.name], [end.peer, *others * is_control])
        await send(end, message, *more, **options)

    send = End.send
    with training("abc", in_flight=1, lease_s=60.0) as alliance:
        with mock.patch.object(End, "send", cut_at_a_grant):
            saved_in(alliance, 1)
        assert saved_in(alliance, 8)


@CONTROL_AND_BUG
def test_a_server_that_no_hospital_reaches_costs_no_more_than_a_dead_one(is_control: bool) -> None:
    def saved(is_wholly_cut_off: bool) -> int:
        with training("abc", studies=(320_000,), in_flight=8) as alliance:
            far = alliance.hospitals + alliance.servers[:2] * is_wholly_cut_off
            cut(alliance, ["trunk-2"], [each.name for each in far])
            saved_in(alliance, 5)
            return saved_in(alliance, 8)

    assert saved(is_control) >= 0.8 * saved(True) > 0


@CONTROL_AND_BUG
def test_training_goes_on_while_the_servers_are_split(monkeypatch, is_control: bool) -> None:
    with signing_by_hashes(), contextlib.ExitStack() as stack:
        stack.callback((scene := Scene(monkeypatch)).alliance.end)
        scene.run_until(STRUCK_S)
        scene.split(*((0,) if is_control else (0, 4, 5)))  # the three are a whole team
        scene.run_until(STRUCK_S + 20)
        assert scene.speed(STRUCK_S + 12, STRUCK_S + 20)
