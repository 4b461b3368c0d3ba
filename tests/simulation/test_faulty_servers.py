"""A server whose passes or sums are wrong is outvoted, and costs no hospital its model.

The oracle ends a run in which a sound server is outvoted, a budget is exceeded, or a wrong step is
saved. Only the scenes with a sample excuse such a step, and only at the faulty server.
"""

import asyncio
import collections
import contextlib
import gc
import itertools
import weakref
from collections.abc import Iterator
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.training import Training
from splitledger.protocol import messages
from splitledger.protocol.entries import Mark, Pause, Reinstate, Resume
from splitledger.protocol.ports import DeclinedError
from splitledger.protocol.steps import digest
from splitledger.trunk.passes import repeats
from splitledger.trunk.passes.groups import Groups
from splitledger.trunk.passes.serving import Passes
from splitledger.trunk.passes.witness import Witness
from tests.signing import signing_by_hashes
from tests.simulation import machines
from tests.simulation.machines import Alliance, Machine
from tests.simulation.model import ACTIVATIONS, Slip, mix
from tests.simulation.outsiders import Operator
from tests.simulation.replay import Replay
from tests.simulation.run import (
    CHECKED_SEEDS,
    FAULTY_SEEDS,
    FLIPPED_SEEDS,
    GROUPED,
    ZONED,
    simulate,
)
from tests.simulation.shape import Shape
from tests.simulation.test_mirror_losses import order, restart
from tests.simulation.test_recoveries import run_for, saves_within
from tests.simulation.world import World

SAMPLED = Job(studies=(3_200_000,) * 3, trunk_servers=3, training=Training(round_steps=4))
EVERY_PASS = replace(SAMPLED, training=Training(round_steps=4, check_every_pass=True))
SLIPS: list[Slip] = ["features", "activations' gradient", "trunk's gradient"]
GROUPS = {
    "protocol.groups.SMALL_BYTES": 0,
    "protocol.groups._STALENESS_SHARE": 100,
    "trunk.passes.groups.GROWING_BYTES_S": 120,
}


@contextlib.contextmanager
def started(shape: Shape) -> Iterator[Alliance]:
    alliance = Alliance(World(seed=0), shape)
    try:
        with shape.constants_set(), signing_by_hashes():
            for machine in alliance.servers + alliance.hospitals:
                machine.start()
            yield alliance
    finally:
        alliance.end()


@contextlib.contextmanager
def training(job: Job, constants: dict | None = None, **more) -> Iterator[Alliance]:
    shape = Shape(job, 4, 0.002, 0.002, 0.01, 0, 0, "hospital", constants or {}, **more)
    with started(shape) as alliance:
        assert saves_within(alliance, 5)
        yield alliance


def make_faulty(alliance: Alliance, number: int, slip: Slip, times: int = 1 << 30) -> Machine:
    server, left = alliance.servers[number], iter(range(times))
    server.slip = lambda: None if next(left, None) is None else slip
    alliance.oracle.replay.faulty.add(server.name)
    return server


def steps_of(alliance: Alliance, server: Machine) -> int:
    return sum(each.save.server == server.name for each in alliance.oracle.replay.steps)


def run_until(alliance: Alliance, holds, within_s: float = 20) -> None:
    world, until_s = alliance.world, alliance.world.now_s + within_s
    world.run(lambda: bool(holds()) or world.now_s > until_s)
    assert not world.failure and holds()


@contextlib.contextmanager
def openings(alliance: Alliance) -> Iterator[collections.Counter]:
    """Counts the messages by their kind, their sender and their receiver."""
    counts, sent = collections.Counter(), alliance.wires.tap

    def count(end, message, payload) -> None:
        counts[type(message), end.process.name, end.peer] += 1
        sent(end, message, payload)

    with mock.patch.object(alliance.wires, "tap", count):
        yield counts


@pytest.mark.parametrize(("number", "slip"), [*enumerate(SLIPS), (1, "non-finite")])
def test_a_server_that_always_errs_is_outvoted_within_100_of_its_steps(number, slip) -> None:
    """Server 0 is the coordinator. No hospital gives up a batch because it was not finite."""
    with training(SAMPLED) as alliance:
        replay, server = alliance.oracle.replay, make_faulty(alliance, number, slip)
        replay.excused_slip, before = None if slip == "non-finite" else slip, len(replay.steps)
        run_until(alliance, lambda: replay.outvoted)
        wrong = sum(each.save.server == server.name for each in replay.steps[before:])
        assert [*replay.outvoted] == [server.name] and wrong <= 100
        run_for(alliance, 2)
        with openings(alliance) as sent:
            assert saves_within(alliance, 1) and saves_within(alliance, 1)
        work = messages.Grant, messages.Expecting, messages.RoundDigests, messages.Heartbeat
        assert not [kind for kind, sender, _ in sent if sender == server.name and kind in work]
        run_until(alliance, lambda: server.name in replay.steps[-1].save.shard)


def test_a_sample_is_under_two_percent_and_goes_to_another_zone_and_to_no_disk() -> None:
    hosts = tuple(f"host-{number}" for number in range(4))
    zones = dict(zip(hosts, "aabb", strict=True))
    zones |= {f"ledger-{number}": zone for number, zone in enumerate("abcd")}
    job = replace(SAMPLED, trunk_servers=4, studies=(3_200_000,) * 4)
    with training(job, hosts=hosts, zones=zones) as alliance, openings(alliance) as sent:
        steps = alliance.oracle.replay.steps
        run_until(alliance, lambda: len(steps) > 1000)
    asked = {key[1:]: count for key, count in sent.items() if key[0] is messages.RepeatPass}
    assert 0.01 * len(steps) <= sum(asked.values()) <= 0.02 * len(steps)
    assert all(alliance.zone_of(one) != alliance.zone_of(other) for one, other in asked)
    shelves = [shelf for server in alliance.servers for shelf in server.disk.shelves]
    stored = [
        each for shelf in shelves for each in shelf.visible.values() if isinstance(each, bytes)
    ]
    assert stored and not any(ACTIVATIONS in each for each in stored)


@pytest.mark.parametrize("slip", SLIPS)
def test_one_wrong_number_is_caught_if_every_pass_is_checked(slip: Slip) -> None:
    """The memory holds two passes, so a witness must never be kept out by steps that await one."""
    with training(replace(EVERY_PASS, trunk_memory_mib=2)) as alliance:
        replay, server = alliance.oracle.replay, make_faulty(alliance, 2, slip, times=1)
        run_until(alliance, lambda: replay.outvoted, within_s=1)
        assert saves_within(alliance, 2)
        before = steps_of(alliance, server)
        order(alliance, Reinstate(server.name, replay.outvoted[server.name]), for_s=0.1)
        run_until(alliance, lambda: steps_of(alliance, server) > before + 5)


def test_a_server_that_is_reinstated_unmended_saves_no_wrong_step() -> None:
    with training(SAMPLED) as alliance:
        replay, server = alliance.oracle.replay, make_faulty(alliance, 1, "features")
        replay.excused_slip = "features"
        run_until(alliance, lambda: replay.outvoted)
        run_for(alliance, 1)
        replay.excused_slip, first = None, replay.outvoted[server.name]
        order(alliance, Reinstate(server.name, first), for_s=0.1)
        run_until(alliance, lambda: replay.outvoted.get(server.name, first) > first)


def test_two_servers_that_differ_save_nothing_until_a_third_has_settled_it() -> None:
    with training(replace(SAMPLED, trunk_servers=2)) as alliance:
        replay, server = alliance.oracle.replay, make_faulty(alliance, 1, "features")
        replay.excused_slip = "features"
        run_until(alliance, lambda: replay.disputed)
        run_for(alliance, 0.5)
        replay.excused_slip = None
        assert len(replay.disputed) == 2 and not saves_within(alliance, 7)
        assert "servers differ in their results" in alliance.hospitals[0].says()
        Operator(alliance).add_server()
        run_until(alliance, lambda: replay.outvoted)
        assert [*replay.outvoted] == [server.name] and saves_within(alliance, 10)


def test_two_servers_go_on_after_a_fault_that_has_passed() -> None:
    with training(replace(EVERY_PASS, trunk_servers=2)) as alliance:
        make_faulty(alliance, 0, "features", times=1)
        run_until(alliance, lambda: alliance.oracle.replay.disputed)
        assert saves_within(alliance, 2) and not alliance.oracle.replay.outvoted


def test_a_lone_server_trains_unchecked() -> None:
    with training(replace(SAMPLED, trunk_servers=1)) as alliance:
        run_until(alliance, lambda: len(alliance.oracle.replay.steps) > 2 * repeats.SAMPLE_STEPS)
        assert not alliance.world.seen["witness began a RepeatPass"]


def test_a_server_without_the_memory_to_check_every_pass_saves_none_and_says_so() -> None:
    shape = Shape(replace(EVERY_PASS, trunk_memory_mib=1), 4, 0.002, 0.002, 0.01, 0, 0, None, {})
    with started(shape) as alliance:
        run_for(alliance, 6)
        assert "Raise `trunk_memory_mib`" in alliance.servers[0].says()
        assert not alliance.oracle.replay.steps


@pytest.mark.parametrize("job", [SAMPLED, EVERY_PASS], ids=["a sample", "every pass"])
def test_a_witness_that_hangs_costs_no_step_and_only_a_short_gap(job: Job) -> None:
    async def hang(*_) -> None:
        await asyncio.Future()

    async def answer(witness, channel, request) -> None:
        is_hung = witness._versions._peers.name == "trunk-2"
        await (hang if is_hung else sound)(witness, channel, request)

    sound = Witness.answer
    with training(job) as alliance, mock.patch.object(Witness, "answer", answer):
        replay = alliance.oracle.replay
        run_until(alliance, lambda: len(replay.steps) > 450)
        assert {outcome.word for outcome in replay.outcomes.values()} == {"saved"}
        for history in alliance.oracle.histories.values():
            assert max(b - a for a, b in itertools.pairwise(history.saved_s)) < 1.5


def test_a_server_that_adds_up_groups_wrongly_is_outvoted() -> None:
    """The oracle would end the run at a wrong sum, so here the sample is the next group."""
    sound = Groups._add

    def add(groups: Groups, gradients):
        total, named = sound(groups, gradients)
        is_wrong = groups._replicas._peers.name == "trunk-1"
        return (mix(total), digest(mix(total))) if is_wrong else (total, named)

    job = replace(SAMPLED, studies=(3_200_000,) * 6, training=Training(round_steps=6))
    with training(job, GROUPS, has_groups=True) as alliance:
        replay, seen = alliance.oracle.replay, alliance.world.seen
        run_until(alliance, lambda: len(replay.steps) > 600)
        assert 3 <= seen["witness began a RepeatSum"] <= len(replay.steps) / 50
        replay.faulty.add("trunk-1")
        with (
            mock.patch.object(repeats, "SAMPLE_STEPS", 2),
            mock.patch.object(Groups, "_add", add),
        ):
            run_until(alliance, lambda: replay.outvoted)
        assert seen["server outvoted in a sum"] and saves_within(alliance, 3)


def save_a_wrong_step(alliance: Alliance) -> Machine:
    """Returns its hospital, which has since filed a snapshot. The run is then paused."""
    replay, before = alliance.oracle.replay, len(alliance.oracle.replay.steps)
    replay.excused_slip = "features"
    make_faulty(alliance, 1, "features", times=1)
    run_for(alliance, 0.5)
    order(alliance, Mark(0))
    order(alliance, Pause(0), for_s=0.5)
    saves = (each.save for each in replay.steps[before:])
    [wrong] = (s for s in saves if replay.gradients(s) != replay.gradients_by(replay.trunk, s))
    assert wrong.step.id.hospital in replay.markers[0].settlements
    return next(each for each in alliance.hospitals if each.name == wrong.step.id.hospital)


def test_a_hospital_rebuilds_past_a_wrong_step_to_the_weights_that_it_should_have(caplog) -> None:
    with training(SAMPLED) as alliance:
        replay, hospital = alliance.oracle.replay, save_a_wrong_step(alliance)
        site = replay.sites[hospital.name]
        lost, site.states = site.states, site.states[:1]
        for each in replay.steps:
            if each.save.step.id.hospital == hospital.name:
                right, _ = replay.gradients_by(replay.trunk, each.save)
                site.states.append(site.model.apply(site.states[-1], right, each.progress))
        assert site.states[-1] != lost[-1]
        for incarnation in 2, 3:  # the second rebuild meets the first one's steps too
            restart(hospital, is_wiped=True)
            run_until(alliance, lambda: site.cursor[0] == incarnation)  # noqa: B023
            order(alliance, Resume(incarnation - 2), for_s=0.1)
            applied = len(site.states)
            run_until(alliance, lambda: len(site.states) > applied + 10)  # noqa: B023
            order(alliance, Pause(incarnation - 1), for_s=0.3)
        assert caplog.text.count("was saved with a wrong number, from trunk-1") == 2


def test_a_rebuild_waits_for_a_second_server_to_confirm_a_wrong_step() -> None:
    """A closed job's servers take a while to start, and they do so one by one."""
    sound, is_starting = Passes.recompute, [True]

    async def recompute(passes: Passes, channel, request) -> None:
        if is_starting and passes._name != "trunk-0":
            raise DeclinedError("starting")
        await sound(passes, channel, request)

    with training(SAMPLED) as alliance, mock.patch.object(alliance.oracle, "applied"):
        hospital = save_a_wrong_step(alliance)
        with mock.patch.object(Passes, "recompute", recompute):
            restart(hospital, is_wiped=True)
            run_for(alliance, 20)
            assert "a second trunk server" in hospital.says()
            is_starting.clear()
            run_until(alliance, lambda: alliance.oracle.replay.sites[hospital.name].cursor[0] == 2)


@pytest.mark.parametrize("has_changed", [False, True])
def test_a_hospital_goes_past_a_step_only_with_the_inputs_that_it_voted_for(has_changed) -> None:
    """As with credentials from before a drop, which make it read a patient who has opted out."""
    ports, inputs, said = machines.HospitalPorts, [b"then"], []

    def own_ports(**given):
        return ports(**given, inputs_of=lambda batch: inputs[-1] + bytes([batch % 256]))

    with (
        mock.patch.object(machines, "HospitalPorts", own_ports),
        mock.patch.object(Machine, "_excuse", lambda _, cause: said.append(str(cause)) or "stop"),
        mock.patch.object(Replay, "has_inputs", True),
        training(SAMPLED) as alliance,
        mock.patch.object(alliance.oracle, "applied"),
    ):
        hospital = save_a_wrong_step(alliance)
        inputs += [b"now"] * has_changed
        restart(hospital, is_wiped=True)
        site = alliance.oracle.replay.sites[hospital.name]
        run_until(alliance, lambda: said or site.cursor[0] == 2)
        assert ["gives a different result" in each for each in said] == [True] * has_changed


@pytest.mark.parametrize("number", range(3))
def test_a_server_that_errs_during_a_rebuild_changes_no_bit(number: int) -> None:
    """The oracle holds every weight to the log's."""
    with training(SAMPLED) as alliance:
        order(alliance, Pause(0), for_s=0.5)
        make_faulty(alliance, number, "features")
        restart(alliance.hospitals[0], is_wiped=True)
        run_until(alliance, lambda: alliance.oracle.replay.sites["hospital-0"].cursor[0] == 2)


def test_seeds_with_checks_and_a_faulty_server_keep_the_promises() -> None:
    seeds = [*CHECKED_SEEDS[:10], *FLIPPED_SEEDS[:6], *FAULTY_SEEDS[:20]]
    seeds += [kind + seed for kind in (ZONED, GROUPED) for seed in (*seeds[:3], *seeds[-3:])]
    results = list(map(simulate, seeds))
    assert {result.seed: result.failure for result in results if result.failure} == {}
    seen = sum((result.seen for result in results), collections.Counter[str]())
    rare = "server outvoted in a pass", "servers in a dispute", "server reinstated"
    rare += "witness was sent the version", "witness began a RepeatSum", "refused: miscomputed"
    assert [each for each in rare if not seen[each]] == []


@pytest.mark.parametrize("fault", ["none", "a server errs", "a witness dies", "a hospital dies"])
def test_a_checks_buffers_are_freed_without_the_garbage_collector(monkeypatch, fault: str) -> None:
    """It may not come for minutes, and no budget counts them once their step is over."""
    buffers, copy, has_given = [], repeats.Repeats._copy, repeats.Check.has_given

    def watched(data) -> memoryview:
        if asyncio.get_running_loop().name == "trunk-0":
            buffers.append(weakref.ref(data := memoryview(data)))
        return data

    async def copied(own, activations):
        return watched(await copy(own, activations))

    monkeypatch.setattr(repeats.Repeats, "_copy", copied)
    monkeypatch.setattr(repeats.Check, "has_given", lambda c, b, *r: has_given(c, watched(b), *r))
    gc.disable()
    try:
        with training(EVERY_PASS) as alliance:
            run_for(alliance, 0.3)
            if fault == "a server errs":
                make_faulty(alliance, 0, "features")
            elif fault != "none":
                dying = alliance.servers[1:] if "witness" in fault else alliance.hospitals
                for machine in dying:
                    machine.go_down(power=False)
            run_for(alliance, 1)
            if "dies" not in fault:
                order(alliance, Pause(0), for_s=0.1)
            run_for(alliance, 12)
            assert len(buffers) > 10 and not sum(each() is not None for each in buffers)
    finally:
        gc.enable()
