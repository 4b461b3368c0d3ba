"""A server that is slow beside its peers costs the hospitals little, and neither does a split."""

import asyncio
import contextlib
import itertools
from collections.abc import Callable, Iterator

import pytest

from splitledger.config.job import Job
from splitledger.config.timing import RETRY_S
from splitledger.hospital.boundary import Boundary, Exchange
from splitledger.hospital.servers import Servers
from splitledger.protocol.messages import Delays, Features, Heartbeat
from splitledger.protocol.ports import DeclinedError
from splitledger.trunk.aggregation.states import States
from splitledger.trunk.coordination.coordinator import Coordinator
from splitledger.trunk.membership.peers import Peers
from splitledger.trunk.passes.computing import Computing
from tests.signing import signing_by_hashes
from tests.simulation.machines import Alliance, Machine
from tests.simulation.nemesis import stutter
from tests.simulation.network import End
from tests.simulation.run import STALL_COST_S
from tests.simulation.shape import Shape
from tests.simulation.world import World

CALM_S, STRUCK_S, SETTLED_S, MENDED_S = 3.0, 8.0, 12.0, 20.0
KEPT = 0.8  # of the speed
Mend = Callable[[], None]


class Scene:
    """Six servers and three hospitals, whose steps take about as long as the main job's."""

    def __init__(self, monkeypatch, seed: int = 0, servers: int = 6) -> None:
        job = Job(studies=(320_000,) * 3, trunk_servers=servers, in_flight=2)
        shape = Shape(job, 4, 0.002, 0.002, 0.06, 0, 0, "trunk", {})
        self.alliance = Alliance(World(seed), shape)
        self.world, self.servers, self.patch = (
            self.alliance.world,
            self.alliance.servers,
            monkeypatch,
        )
        self.slow: dict[str, str] = {}
        self.ever_slow: set[str] = set()
        heartbeat_of = Coordinator._heartbeat

        def overheard(coordinator: Coordinator) -> Heartbeat:
            self.slow = (heartbeat := heartbeat_of(coordinator)).stragglers.causes
            self.ever_slow.update(self.slow)
            return heartbeat

        monkeypatch.setattr(Coordinator, "_heartbeat", overheard)
        for machine in self.servers + self.alliance.hospitals:
            machine.start()

    def run_until(self, at_s: float) -> None:
        self.alliance.wires.refresh()
        self.world.run(lambda: self.world.now_s > at_s)
        assert not self.world.failure

    @property
    def elections(self) -> int:
        return self.world.seen["coordinator elected"]

    def _saved_s(self, from_s: float, until_s: float) -> list[list[float]]:
        histories = self.alliance.oracle.histories.values()
        return [[at for at in each.saved_s if from_s < at < until_s] for each in histories]

    def speed(self, from_s: float, until_s: float) -> float:
        return sum(map(len, self._saved_s(from_s, until_s))) / (until_s - from_s)

    def require_little_cost(self) -> None:
        self.run_until(MENDED_S)
        times_s = ([STRUCK_S, *each, MENDED_S] for each in self._saved_s(STRUCK_S, MENDED_S))
        gap_s = max(later - at for each in times_s for at, later in itertools.pairwise(each))
        assert gap_s <= STALL_COST_S["trunk"]
        assert self.speed(SETTLED_S, MENDED_S) >= KEPT * self.speed(CALM_S, STRUCK_S)

    def split(self, *numbers: int) -> Mend:
        near = [self.servers[number].name for number in numbers]
        links = [(a, b.name) for a in near for b in self.servers if b.name not in near]
        self.alliance.wires.cuts.update(links := links + [link[::-1] for link in links])
        return lambda: self.alliance.wires.cuts.subtract(links)

    def prefer(self, server: Machine) -> None:
        """The hospitals ask there while they trust it, whatever the coordinator plans."""
        choose = Servers.choose

        def choosing(own: Servers) -> str:
            return server.name if server.name in own._trusted() else choose(own)

        self.patch.setattr(Servers, "choose", choosing)

    # Each slows a server, and is named as the cause that the coordinator should find.

    def processor(self, server: Machine) -> Mend:
        return stutter(server.process, self.alliance.wires)

    def disk(self, server: Machine) -> Mend:
        server.disk.slowness = 200
        return lambda: setattr(server.disk, "slowness", 1)

    def link(self, server: Machine, ways: str = "in and out") -> Mend:
        receive_payload = End.receive_payload

        async def receiving(end: End, size: int | None = None, into=None) -> memoryview:
            way = {end.process.name: "in", end.peer: "out"}.get(server.name)
            if way and way in ways and end.unread_bytes:
                await asyncio.sleep(1.1 if "hospital" not in end.peer + end.process.name else 0.3)
            return await receive_payload(end, size, into)

        self.patch.setattr(End, "receive_payload", receiving)
        return lambda: self.patch.setattr(End, "receive_payload", receive_payload)


def until_saved_only_on(alliance: Alliance, servers: set[str]) -> None:
    """Runs until a step has just been saved whose gradient no other server has."""
    world, steps = alliance.world, alliance.oracle.replay.steps
    before, until_s = len(steps), world.now_s + 10
    world.run(
        lambda: any({*s.save.shard} <= servers for s in steps[before:]) or world.now_s > until_s
    )
    assert world.now_s <= until_s


@pytest.fixture
def scene(monkeypatch) -> Iterator[Scene]:
    with signing_by_hashes(), contextlib.ExitStack() as stack:
        stack.callback((scene := Scene(monkeypatch)).alliance.end)
        scene.run_until(STRUCK_S)
        yield scene


@pytest.mark.parametrize("cause", ["processor", "disk", "link"])
@pytest.mark.parametrize("number", [0, 3], ids=["coordinator", "summer"])
def test_a_slow_server_is_named_and_spared_until_it_has_recovered(scene, cause, number) -> None:
    mend = getattr(scene, cause)(server := scene.servers[number])
    scene.require_little_cost()
    assert scene.slow == {server.name: cause}
    mend()
    scene.run_until(MENDED_S + (13 if cause == "link" else 6))
    assert (scene.slow, scene.ever_slow) == ({}, {server.name})
    assert scene.elections == (number == 0)


@pytest.mark.parametrize("way", ["in", "out"])
def test_a_link_that_is_thin_one_way_is_blamed_on_its_own_server(scene, way: str) -> None:
    scene.link(scene.servers[0 if way == "out" else 3], way)
    scene.require_little_cost()
    assert scene.ever_slow == {"trunk-0" if way == "out" else "trunk-3"}


def test_no_step_waits_for_a_slow_server_to_finish_its_pass(scene) -> None:
    scene.prefer(server := scene.servers[3])
    scene.processor(server)
    server.slowness = 100
    scene.require_little_cost()


def named_in_status(scene: Scene) -> dict[str, str]:
    """Returns a dictionary that will gather every node which a server's status calls slow."""
    named, note = dict[str, str](), Peers.note

    def noting(peers: Peers, *heard) -> None:
        note(peers, *heard)
        named.update(peers.lately_slow())

    scene.patch.setattr(Peers, "note", noting)
    return named


NO_OTHER = pytest.mark.xfail(strict=True, raises=AssertionError, reason="They use no other server.")


@pytest.mark.parametrize(
    ("thin", "verdict", "free"),
    [
        ("trunk-3", {"trunk-3": "edge"}, True),
        ("trunk", {}, True),
        pytest.param("trunk-3", {"trunk-3": "edge"}, False, marks=NO_OTHER),
    ],
)
def test_a_server_whose_link_is_thin_only_towards_the_hospitals_is_named(
    scene, thin, verdict, free
):
    """If the ways to all servers are thin, the hospitals' own links are at fault."""
    receive_payload, named = End.receive_payload, named_in_status(scene)

    async def receiving(end: End, *arguments, **options) -> memoryview:
        ends = end.peer + end.process.name
        await asyncio.sleep(0.5 * (thin in ends and "hospital" in ends))
        return await receive_payload(end, *arguments, **options)

    scene.patch.setattr(End, "receive_payload", receiving)
    choose = Servers.choose
    scene.prefer(scene.servers[3])
    scene.run_until(STRUCK_S + 1)
    if free:
        scene.patch.setattr(Servers, "choose", choose)
    scene.run_until(MENDED_S)
    assert named == verdict


def test_a_server_that_fails_every_pass_gets_ever_fewer_steps_until_it_is_mended(scene) -> None:
    forward, tried_s, mended_s = Computing._forward, list[float](), STRUCK_S + 24

    async def failing(passes: Computing, *given):
        if asyncio.get_running_loop().name == "trunk-3":
            tried_s.append(scene.world.now_s)
            if scene.world.now_s < mended_s - 6:
                raise DeclinedError("model-failed")
        return await forward(passes, *given)

    scene.patch.setattr(Computing, "_forward", failing)
    scene.prefer(scene.servers[3])
    scene.run_until(mended_s + 4)
    assert not [at_s for at_s in tried_s if STRUCK_S + 14 < at_s < STRUCK_S + 20]
    assert tried_s[-1] > mended_s


def test_a_server_that_computes_slowly_but_wakes_on_time_is_named(scene) -> None:
    named = named_in_status(scene)
    scene.prefer(server := scene.servers[3])
    server.slowness = 25
    scene.run_until(MENDED_S)
    assert named == {server.name: "passes"}


def test_no_step_waits_at_a_server_that_only_the_hospitals_still_hear(scene) -> None:
    """Its link is so crowded that only keepalives get through."""
    receive_any = End.receive_any

    async def never_from_it(end: End):
        message = await receive_any(end)
        is_held = end.peer == "trunk-3" and isinstance(message, Features)
        if is_held and not any(scene.alliance.wires.cuts.values()):
            scene.split(3)
            scene.alliance.wires.refresh()
        return await asyncio.Future() if is_held else message

    scene.prefer(scene.servers[3])
    scene.patch.setattr(End, "receive_any", never_from_it)
    scene.require_little_cost()
    assert any(scene.alliance.wires.cuts.values())


@pytest.mark.parametrize("awaited", ["connection", "answer"])
def test_no_ask_waits_at_a_server_that_has_turned_slow(scene, awaited: str) -> None:
    """Something arrives often enough that the server is never silent."""
    dial, ask, server = Boundary.step_at, Exchange.ask, scene.servers[3]
    held: list[Exchange] = []

    @contextlib.asynccontextmanager
    async def dialling(boundary: Boundary, name: str):
        async with dial(boundary, name) as exchange:
            if name == server.name:
                held.append(exchange)
                await asyncio.sleep(7 * (awaited == "connection"))
            yield exchange

    async def asking(exchange: Exchange, message):
        if awaited == "answer" and exchange in held:
            await asyncio.sleep(7)
        return await ask(exchange, message)

    scene.prefer(server)
    scene.patch.setattr(Boundary, "step_at", dialling)
    scene.patch.setattr(Exchange, "ask", asking)
    scene.processor(server)
    scene.require_little_cost()
    assert held


@pytest.mark.parametrize("cause", ["processor", "disk"])
def test_when_every_server_is_slow_nothing_changes(scene, cause: str) -> None:
    for server in scene.servers:
        getattr(scene, cause)(server)
        server.disk.slowness = min(100, server.disk.slowness)  # so that rounds close in time
    scene.run_until(30)
    assert (scene.ever_slow, scene.elections) == (set(), 0)


def test_a_slow_server_still_serves_a_hospital_that_reaches_no_other(scene) -> None:
    scene.disk(slow := scene.servers[3])
    links = [("hospital-0", server.name) for server in scene.servers if server is not slow]
    scene.alliance.wires.cuts.update(links + [link[::-1] for link in links])
    scene.run_until(STRUCK_S + 25)
    assert scene.ever_slow == {slow.name}
    assert scene.alliance.oracle.histories["hospital-0"].saved_s[-1] > STRUCK_S + 10


def test_a_coordinator_without_the_ledger_lets_a_slow_successor_lead(monkeypatch, caplog) -> None:
    with signing_by_hashes(), contextlib.ExitStack() as stack:
        stack.callback((scene := Scene(monkeypatch, servers=2)).alliance.end)
        scene.run_until(CALM_S)
        scene.processor(scene.servers[1])
        links = [("trunk-0", member.name) for member in scene.alliance.members]
        scene.alliance.wires.cuts.update(links + [link[::-1] for link in links])
        scene.run_until(SETTLED_S)
        caplog.clear()
        scene.run_until(MENDED_S)
        assert scene.speed(SETTLED_S, MENDED_S) and "trunk-0 has failed: " not in caplog.text


def test_neither_long_rounds_nor_distant_servers_are_slow(scene) -> None:
    advance = States.advance

    async def at_length(*arguments):
        await asyncio.sleep(1.5)
        return await advance(*arguments)

    scene.patch.setattr(States, "advance", at_length)
    scene.alliance.wires.slowness |= {"trunk-4": 20, "trunk-5": 20}  # 80 ms there and back
    scene.run_until(30)
    assert (scene.ever_slow, scene.elections) == (set(), 0)


def test_a_role_that_slows_whoever_has_it_is_handed_on_ever_less_often(scene) -> None:
    while scene.world.now_s < 36:
        for server in scene.servers:
            coordinates = server.name == scene.alliance.oracle.replay.coordinator
            server.disk.slowness = 200 if coordinates else 1
        scene.run_until(scene.world.now_s + 0.1)
    assert 2 <= scene.elections <= 4


def test_the_servers_leave_a_member_that_says_it_is_slow(scene) -> None:
    """The simulated members do not check in, so the test tells the coordinator in their place."""
    etcd, find = scene.alliance.log.etcds["ledger-0"], Coordinator._find_stragglers
    watches = len(etcd.listeners)

    def having_heard(coordinator: Coordinator) -> None:
        coordinator.note_delays("ledger-0", Delays(writing_s=0.4))
        find(coordinator)

    scene.patch.setattr(Coordinator, "_find_stragglers", having_heard)
    scene.world.run(lambda: scene.slow or scene.world.now_s > STRUCK_S + 3)
    assert scene.slow == {"ledger-0": "commits"}
    scene.run_until((named_s := scene.world.now_s) + RETRY_S)
    assert len(etcd.listeners) == watches - len(scene.servers)
    scene.run_until(named_s + 1)
    assert scene.speed(STRUCK_S + 2, STRUCK_S + 3) and scene.speed(named_s, named_s + 1)


@pytest.mark.parametrize(("beside", "elections"), [((1, 2, 3), 0), ((2, 4), 0), ((1,), 1)])
def test_the_stronger_of_two_groups_keeps_the_coordinator(scene, beside, elections) -> None:
    scene.split(0, *beside)
    scene.require_little_cost()
    assert scene.elections == elections


def test_the_weaker_group_takes_over_when_the_stronger_has_died(scene) -> None:
    scene.split(0, 1, 2, 3)
    scene.run_until(SETTLED_S)
    for server in scene.servers[:4]:
        server.go_down(power=True)
    scene.run_until(SETTLED_S + 3)
    assert scene.alliance.oracle.replay.coordinator in ("trunk-4", "trunk-5")


def test_groups_that_each_lack_some_gradient_say_so_and_elect_ever_less_often(scene) -> None:
    """Each group is a whole team, and no member carries a detour, so no round can be closed."""
    scene.alliance.wires.carrier = lambda member: None
    until_saved_only_on(scene.alliance, {"trunk-1", "trunk-2", "trunk-3"})
    mend = scene.split(0, 4, 5)
    scene.run_until(STRUCK_S + 60)
    assert 1 <= scene.elections <= 6
    assert any("that holds" in server.says() for server in scene.servers)
    mend()
    scene.run_until(STRUCK_S + 65)
    assert scene.speed(STRUCK_S + 60, STRUCK_S + 65)
