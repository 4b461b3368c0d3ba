"""How servers treat callers that no seed brings, in the simulator's exact time."""

import asyncio
import contextlib
from collections.abc import Iterator

import pytest

from splitledger.config.job import MEMBERS, Job
from splitledger.hospital.attempt import Attempts
from splitledger.hospital.boundary import Exchange
from splitledger.hospital.places import Places
from splitledger.hospital.scoring import Scorer
from splitledger.protocol.entries import Add, Drain, Retire, encode
from splitledger.protocol.messages import FetchLog, Grant, Log, Recompute, Store
from splitledger.protocol.ports import DeclinedError, LinkError
from splitledger.protocol.steps import StepId
from splitledger.trunk.passes.proposals import Proposals
from splitledger.trunk.replicas.placement import Replicas
from tests.simulation.machines import Alliance
from tests.simulation.network import FakeNetwork
from tests.simulation.shape import Shape
from tests.simulation.world import World

JOB = Job(studies=(32, 32), lease_s=10, trunk_servers=3, retire_after_s=6.0)


@contextlib.contextmanager
def training_without_hospital_1(job: Job = JOB) -> Iterator[Alliance]:
    alliance = Alliance(World(seed=0), Shape(job, 4, 0.002, 0.002, 0.03, 0, 0, "hospital", {}))
    for machine in alliance.servers + alliance.hospitals[:1]:
        machine.start()
    try:
        yield alliance
        assert not alliance.world.failure
    finally:
        alliance.end()


def test_a_hospital_that_only_recomputes_the_trunk_is_not_absent() -> None:
    """One that is rebuilding its weights asks for no news until it has done a whole page."""

    async def rebuild(network: FakeNetwork) -> None:
        for hold_s in [0.0] * 5 + [1.4 * JOB.retire_after_s]:
            with contextlib.suppress(LinkError):
                async with network.dial("trunk-2") as channel:  # not the server that retires
                    await channel.send(Recompute(0, 32, backward=True))
                    await channel.receive(Grant)
                    await asyncio.sleep(hold_s)
                    raise LinkError("it hangs up")
            await asyncio.sleep(JOB.retire_after_s / 3)

    with training_without_hospital_1() as alliance:
        world, retired = alliance.world, alliance.oracle.replay.retired
        hospital = alliance.spawn("hospital-1")
        network = FakeNetwork(alliance.wires, hospital, JOB.servers)
        world.run(hospital.create_task(rebuild(network)).done)
        assert not retired
        gone_s = world.now_s
        world.run(lambda: world.now_s > gone_s + 2 * JOB.retire_after_s)
        assert list(retired) == ["hospital-1"]


def test_a_hospital_told_by_a_server_that_it_is_retired_reports_its_open_steps(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """Scoring uses the trunk, and may be turned away before the feed has said why."""

    async def score(server: str) -> None:
        while not alliance.oracle.replay.retired:
            await asyncio.sleep(0.001)
        assert alliance.oracle.histories["hospital-0"].open["hospital-0"]
        raise DeclinedError("fenced")

    monkeypatch.setattr(Scorer, "run", lambda self: self._home.insist("the trunk", score))
    with training_without_hospital_1(
        Job(studies=(3200, 32), lease_s=10, trunk_servers=3)
    ) as alliance:
        alliance.world.after(2.0, alliance.log.land, encode(Retire("hospital-0")))
        alliance.world.run(lambda: alliance.hospitals[0].is_gone)


def test_a_new_server_reads_nothing_that_a_bootstrap_could_drop_without_asking_it() -> None:
    with training_without_hospital_1() as alliance:
        world, replay = alliance.world, alliance.oracle.replay
        world.run(lambda: world.now_s > 1)
        links = [(member, server) for member in MEMBERS for server in JOB.servers]
        alliance.wires.cuts.update(links)
        added = alliance.log.land(encode(Add("trunk-3", "trunk-3:1")))
        alliance.welcome("trunk-3")
        world.run(lambda: world.now_s > 3)
        assert not alliance.servers[3].disk.records.kept(("log", added))
        alliance.wires.cuts.subtract(links)
        world.run(lambda: world.now_s > 8)
        assert "trunk-3" in replay.servers_at("serving")


def test_asking_for_entries_before_the_first_does_not_cost_a_server_its_records() -> None:
    async def ask(network: FakeNetwork) -> None:
        await asyncio.sleep(1)
        with contextlib.suppress(LinkError):
            async with network.dial("trunk-0") as channel:
                await channel.send(FetchLog(after=-2))
                await channel.receive(Log)

    with training_without_hospital_1() as alliance:
        operator = alliance.spawn("operator")
        asking = operator.create_task(ask(FakeNetwork(alliance.wires, operator, JOB.servers)))
        alliance.world.run(asking.done)
        assert alliance.servers[0].process


@contextlib.contextmanager
def training_at_length(servers: int, in_flight: int = 4) -> Iterator[Alliance]:
    job = Job(studies=(32, 3_200_000), trunk_servers=servers, lease_s=2.0, in_flight=in_flight)
    alliance = Alliance(World(seed=0), Shape(job, 4, 0.002, 0.002, 0.002, 0, 0, "hospital", {}))
    for machine in alliance.servers + alliance.hospitals[1:]:
        machine.start()
    try:
        yield alliance
    finally:
        alliance.end()


def test_a_new_gradient_names_the_certificate_of_its_hospital(monkeypatch) -> None:
    """So that a server which knows it to be revoked stores no replica."""
    answer, serials = Replicas.answer, set()

    def noting(self, channel, message):
        if isinstance(message, Store) and message.blob.kind == "gradient":
            serials.update(message.serials)
        return answer(self, channel, message)

    monkeypatch.setattr(Replicas, "answer", noting)
    with training_at_length(servers=3) as alliance:
        alliance.world.run(lambda: bool(alliance.oracle.replay.steps))
    assert serials == {b"hospital-1"}


def test_false_votes_are_charged_to_the_hospitals_share(monkeypatch) -> None:
    make = Attempts.make

    def falsely(self, attempt, *more):
        attempt.private_version += 999
        return make(self, attempt, *more)

    monkeypatch.setattr(Attempts, "make", falsely)
    with training_at_length(servers=1) as alliance:
        # The oracle is for honest hospitals, so this reads the log for itself.
        monkeypatch.setattr(alliance.oracle, "landed", lambda *_: None)
        monkeypatch.setattr(alliance.world, "require", lambda *_: None)
        monkeypatch.setattr(alliance.oracle, "_require", lambda *_: None)
        submitted = alliance.oracle.histories["hospital-1"].submitted
        alliance.world.run(lambda: alliance.world.now_s > 20)
        assert 72 < len(submitted) <= 72 + 4 * 20 + 12


def test_a_step_that_is_never_the_next_does_not_hold_up_a_drain(monkeypatch) -> None:
    make = Attempts.make

    async def but_the_first(self, attempt, *more):
        if attempt.step.id.sequence:
            return await make(self, attempt, *more)
        attempt.next_may_ask.set()
        return await asyncio.Future()

    monkeypatch.setattr(Attempts, "make", but_the_first)
    # An honest hospital would open no second step before its first is saved.
    monkeypatch.setattr(Places, "most_steps", property(lambda _: 4, lambda *_: None), False)
    with training_at_length(servers=3) as alliance:
        world, replay = alliance.world, alliance.oracle.replay
        world.run(lambda: world.now_s > 3)
        granter = next(iter(alliance.oracle._grants.values()))[0].name
        alliance.log.land(encode(Drain(granter, 0)))
        world.run(lambda: world.now_s > 20)
        assert not world.failure and replay.stages[granter][0] == "drained"


def test_a_step_whose_decision_the_ledger_drops_is_refused_and_trained_again(monkeypatch) -> None:
    """Its server alone had read the decision, said that it was done, and lost its disk."""
    save, until_decided = Proposals.save, Exchange.until_decided
    dropped: list[StepId] = []

    def save_but_the_first(self, lease, entry):
        if dropped:
            return save(self, lease, entry)
        return dropped.append(entry.step.id)

    async def done_with_the_first(self):
        monkeypatch.setattr(Exchange, "until_decided", until_decided)

    monkeypatch.setattr(Proposals, "save", save_but_the_first)
    monkeypatch.setattr(Exchange, "until_decided", done_with_the_first)
    with training_at_length(servers=3, in_flight=1) as alliance:
        world = alliance.world
        world.run(lambda: world.now_s > 10)
        assert dropped and not world.failure
        assert len(alliance.oracle.histories["hospital-1"].submitted) > 10


def test_two_servers_that_are_added_at_once_to_a_lone_one_both_enlist() -> None:
    with training_at_length(servers=1) as alliance:
        world, replay = alliance.world, alliance.oracle.replay
        world.run(lambda: world.now_s > 2)
        for name in ("trunk-1", "trunk-2"):
            alliance.log.land(encode(Add(name, f"{name}:1")))
            alliance.welcome(name)
        world.run(lambda: world.now_s > 12)
        assert len(replay.servers_at("serving")) == 3


def test_a_hospital_that_falls_silent_in_a_recomputed_pass_is_absent_from_then_on() -> None:
    async def begin(network: FakeNetwork) -> None:
        await asyncio.sleep(2)
        async with network.dial("trunk-2") as channel:
            await channel.send(Recompute(0, 32, backward=True))
            await channel.receive(Grant)
            hospital.pause()
            alliance.wires.refresh()
            await asyncio.Future()

    with training_without_hospital_1() as alliance:
        world, hospital = alliance.world, alliance.spawn("hospital-1")
        hospital.create_task(begin(FakeNetwork(alliance.wires, hospital, JOB.servers)))
        world.run(lambda: world.now_s > 2 + JOB.retire_after_s + JOB.lease_s / 2)
        assert list(alliance.oracle.replay.retired) == ["hospital-1"]
