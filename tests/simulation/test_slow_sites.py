"""However many hospitals are slow, and in whatever way, the quick ones do not wait for them."""

import asyncio
import collections
import contextlib
import itertools
import os
from collections.abc import Callable, Iterator

import pytest

from splitledger.config.job import Job
from splitledger.config.training import Training
from splitledger.hospital.boundary import Exchange
from splitledger.protocol.entries import Retire, encode
from splitledger.protocol.messages import ActivationGradient, Ask, Redirect
from splitledger.protocol.models import TrunkPass
from splitledger.protocol.ports import DeclinedError
from splitledger.system.concurrency import now_s
from splitledger.trunk.passes.admission import Granted
from splitledger.trunk.passes.computing import Computing
from splitledger.trunk.passes.repeats import Repeats
from tests.signing import signing_by_hashes
from tests.simulation.machines import Alliance, FakeWorkers
from tests.simulation.network import End
from tests.simulation.shape import Shape
from tests.simulation.test_crowding import give_memory_for, longest_gap_s, make_rooms_large
from tests.simulation.test_slow_passes import finishes, outcomes
from tests.simulation.world import World

QUICK, STUDIES = "hospital-0", 320_000
FIRST_SEED = int(os.environ.get("SLOW_SITES_SEED", "0"))  # to draw other runs of every scene
Delay = Callable[[str, float], float]  # of a site, at a time


def all_but_the_first(by_s: float, from_s: float = 0.0) -> Delay:
    return lambda site, at_s: by_s * (site != QUICK and at_s >= from_s)


@contextlib.contextmanager
def slowed(
    monkeypatch, job: Job, passes: int, stage: str, delay_s: Delay, seed: int = 0
) -> Iterator[Alliance]:
    alliance = Alliance(
        World(FIRST_SEED + seed), Shape(job, 4, 0.01, 0.002, 0.03, 0, 0, "hospital", {})
    )
    receive_payload, send, run = End.receive_payload, End.send, FakeWorkers.run

    async def delay(site: str, at: str) -> None:
        if at == stage and site in job.hospitals:
            await asyncio.sleep(delay_s(site, alliance.world.now_s))

    async def receiving(end: End, size: int | None = None, into=None) -> memoryview:
        await delay(end.peer, "" if end.payload_bytes_received else "upload")
        return await receive_payload(end, size, into)

    async def sending(end: End, message, payload=b"") -> None:
        await delay(end.peer, "download" if isinstance(message, ActivationGradient) else "")
        await send(end, message, payload)

    async def computing(workers: FakeWorkers, function, *args):
        await delay(workers._machine.name, function.__name__)
        return await run(workers, function, *args)

    monkeypatch.setattr(End, "receive_payload", receiving)
    monkeypatch.setattr(End, "send", sending)
    monkeypatch.setattr(FakeWorkers, "run", computing)
    give_memory_for(passes, job, monkeypatch)
    for machine in alliance.servers + alliance.hospitals:
        machine.start()
    try:
        with signing_by_hashes():
            yield alliance
        if alliance.world.failure:
            raise RuntimeError(alliance.world.failure)
    finally:
        alliance.end()


@pytest.mark.parametrize("stage", ["upload", "turn", "download", "finish"])
@pytest.mark.parametrize(("servers", "passes"), [(1, 2), (2, 2), (3, 1)])
def test_three_sites_turn_slow_and_only_they_take_longer(monkeypatch, stage, servers, passes):
    job = Job(studies=(STUDIES,) * 4, trunk_servers=servers)
    with slowed(monkeypatch, job, passes, stage, all_but_the_first(4, from_s=6)) as alliance:
        calm_s = longest_gap_s(alliance, QUICK, from_s=3, until_s=6)
        assert longest_gap_s(alliance, QUICK, from_s=6, until_s=35) < calm_s + 2
        assert all(history.saved_s[-1] > 12 for history in alliance.oracle.histories.values())


@pytest.mark.parametrize("every_pass", [False, True])
def test_a_check_that_lacks_memory_keeps_nobody_for_a_slow_site(monkeypatch, every_pass) -> None:
    make_rooms_large(monkeypatch)
    training = Training(check_every_pass=every_pass)
    job = Job(studies=(STUDIES,) * 4, trunk_servers=2, training=training)
    with slowed(monkeypatch, job, 2, "upload", all_but_the_first(4, from_s=6)) as alliance:
        calm_s = longest_gap_s(alliance, QUICK, from_s=3, until_s=6)
        assert longest_gap_s(alliance, QUICK, from_s=6, until_s=60) < calm_s + 2
        assert all(history.saved_s[-1] > 12 for history in alliance.oracle.histories.values())


def test_slow_sites_put_no_sample_off_for_good(monkeypatch) -> None:
    make_rooms_large(monkeypatch)
    job = Job(studies=(STUDIES,) * 7, trunk_servers=2)
    settle, checks = Repeats.settle, collections.Counter()

    async def noting(repeats: Repeats, check, own: bytes) -> None:
        await settle(repeats, check, own)
        checks[repeats._witnesses.name] += bool(check.poll)

    monkeypatch.setattr(Repeats, "settle", noting)
    with slowed(monkeypatch, job, 2, "upload", all_but_the_first(4, from_s=6)) as alliance:
        longest_gap_s(alliance, QUICK, from_s=6, until_s=60)
        steps = collections.Counter(step.save.server for step in alliance.oracle.replay.steps)
        assert steps.total() > 300
        assert all(checks[server] >= count // 100 for server, count in steps.items())


@pytest.mark.drill
@pytest.mark.parametrize("seed", range(1, 61))
@pytest.mark.parametrize("stage", ["upload", "turn", "download"])
def test_three_slow_sites_share_one_room_with_any_seed(monkeypatch, stage: str, seed: int) -> None:
    job = Job(studies=(STUDIES,) * 4, trunk_servers=3)
    with slowed(monkeypatch, job, 1, stage, all_but_the_first(4, from_s=6), seed) as alliance:
        calm_s = longest_gap_s(alliance, QUICK, from_s=3, until_s=6)
        assert longest_gap_s(alliance, QUICK, from_s=6, until_s=35) < calm_s + 2
        assert all(longest_gap_s(alliance, site, 6, 35) < 20 for site in job.hospitals)


@pytest.mark.parametrize(("servers", "passes"), [(2, 2), (3, 1)])
def test_twelve_slow_sites_do_not_add_up(monkeypatch, servers: int, passes: int) -> None:
    job = Job(studies=(STUDIES,) * 13, trunk_servers=servers)
    with slowed(monkeypatch, job, passes, "upload", all_but_the_first(8)) as alliance:
        assert longest_gap_s(alliance, QUICK, from_s=4, until_s=60) < 2


def test_twelve_sites_that_are_almost_slow_do_not_add_up(monkeypatch) -> None:
    job = Job(studies=(STUDIES,) * 13, trunk_servers=3)
    with slowed(monkeypatch, job, 1, "upload", all_but_the_first(0.6, from_s=8)) as alliance:
        calm_s = longest_gap_s(alliance, QUICK, from_s=4, until_s=8)
        assert longest_gap_s(alliance, QUICK, from_s=20, until_s=50) < calm_s + 2


@pytest.mark.parametrize(("servers", "passes"), [(1, 1), (2, 1), (2, 2)])
def test_the_slow_sites_finish_too(monkeypatch, servers: int, passes: int) -> None:
    job = Job(studies=(3200, 160, 160, 160), trunk_servers=servers)
    with slowed(monkeypatch, job, passes, "upload", all_but_the_first(12)) as alliance:
        assert finishes(alliance, within_s=600)


@pytest.mark.parametrize("lost", [0, 1])
def test_a_job_that_is_left_with_one_server_of_one_step_finishes(monkeypatch, lost: int) -> None:
    job = Job(studies=(3200, 160, 160, 160), trunk_servers=2)
    with slowed(monkeypatch, job, 1, "upload", all_but_the_first(12)) as alliance:
        alliance.world.run(lambda: alliance.world.now_s > 5)
        alliance.servers[lost].go_down(power=True)
        alliance.log.land(encode(Retire(job.servers[lost])))
        assert finishes(alliance, within_s=600)


def test_a_quick_site_that_saves_nothing_does_not_keep_the_only_server(monkeypatch) -> None:
    """The trunk fails on each of its batches, and it tries for ever."""
    forward = Computing._forward

    async def failing(passes: Computing, granted: Granted, *args) -> TrunkPass:
        if granted.channel.peer == QUICK:
            raise DeclinedError("model-failed")
        return await forward(passes, granted, *args)

    monkeypatch.setattr(Computing, "_forward", failing)
    job = Job(studies=(STUDIES,) * 3, trunk_servers=1)
    with slowed(monkeypatch, job, 1, "upload", all_but_the_first(2)) as alliance:
        assert longest_gap_s(alliance, "hospital-1", from_s=30, until_s=60) < 10


def test_a_quick_site_that_saves_steps_again_has_the_only_server_back(monkeypatch) -> None:
    forward = Computing._forward

    async def failing_at_first(passes: Computing, granted: Granted, *args) -> TrunkPass:
        if granted.channel.peer == QUICK and alliance.world.now_s < 30:
            raise DeclinedError("model-failed")
        return await forward(passes, granted, *args)

    monkeypatch.setattr(Computing, "_forward", failing_at_first)
    job = Job(studies=(STUDIES,) * 3, trunk_servers=1)
    with slowed(monkeypatch, job, 1, "upload", all_but_the_first(4)) as alliance:
        assert longest_gap_s(alliance, QUICK, from_s=45, until_s=60) < 2


def test_a_site_that_was_late_once_does_not_queue_behind_the_slow_ones(monkeypatch) -> None:
    def delay_s(site: str, at_s: float) -> float:
        return 1.5 * (20 < at_s < 21) if site == QUICK else 25

    job = Job(studies=(STUDIES,) * 4, trunk_servers=2)
    with slowed(monkeypatch, job, 2, "upload", delay_s) as alliance:
        assert longest_gap_s(alliance, QUICK, from_s=15, until_s=45) < 5


@pytest.mark.parametrize(("servers", "passes"), [(1, 2), (2, 1), (2, 2)])
def test_a_site_that_is_quick_and_slow_in_turn_keeps_nobody_for_a_lease(
    monkeypatch, servers: int, passes: int, seed: int = 0
) -> None:
    """Beside its quick passes the others are slow, so its slow passes share their half."""
    job, turns_s = Job(studies=(STUDIES,) * 3, trunk_servers=servers), itertools.cycle([30, 0])

    def delay_s(site: str, at_s: float) -> float:
        return next(turns_s) if site == "hospital-2" and at_s >= 15 else 1.5

    with slowed(monkeypatch, job, passes, "upload", delay_s, seed) as alliance:
        for honest in job.hospitals[:2]:
            assert longest_gap_s(alliance, honest, from_s=15, until_s=135) < job.usual_lease_s


def test_such_a_site_keeps_nobody_for_a_lease_with_a_seed_that_is_hard(monkeypatch) -> None:
    test_a_site_that_is_quick_and_slow_in_turn_keeps_nobody_for_a_lease(monkeypatch, 2, 1, seed=57)


@pytest.mark.drill
@pytest.mark.parametrize("seed", range(1, 200))
def test_such_a_site_keeps_nobody_for_a_lease_with_any_seed(monkeypatch, seed: int) -> None:
    test_a_site_that_is_quick_and_slow_in_turn_keeps_nobody_for_a_lease(monkeypatch, 2, 1, seed)


def test_a_small_site_is_not_passed_over_where_each_server_holds_one_step(monkeypatch) -> None:
    """It was sent to the slow site's server, was turned away, and then waited a whole turn more."""
    sizes = tuple(32_000 * (1 + number % 9) for number in range(12))
    job = Job(studies=sizes, trunk_servers=4, in_flight=8)
    slow, ask, turned_away_s, lost_s = job.hospitals[8], Exchange.ask, {}, []

    async def asking(exchange: Exchange, request: Ask) -> Redirect | None:
        site = asyncio.get_running_loop().name
        if (redirect := await ask(exchange, request)) and site != slow:
            turned_away_s.setdefault(site, now_s())
        elif site in turned_away_s:
            lost_s.append(now_s() - turned_away_s.pop(site))
        return redirect

    monkeypatch.setattr(Exchange, "ask", asking)
    with slowed(monkeypatch, job, 1, "upload", lambda site, _: 2.2 * (site == slow)) as alliance:
        alliance.world.run(lambda: alliance.world.now_s > 60)
    assert lost_s, "no site was turned away, so this scene tests nothing"
    assert max(lost_s + [alliance.world.now_s - at_s for at_s in turned_away_s.values()]) < 2


def test_a_small_site_that_keeps_the_jobs_pace_does_not_say_that_it_waits(monkeypatch) -> None:
    job, said = Job(studies=(3_200, 320_000), trunk_servers=1), set()
    with slowed(monkeypatch, job, 8, "upload", lambda *_: 0) as alliance:
        world, small = alliance.world, alliance.hospitals[0]
        for half_s in range(20, 50):
            world.run(lambda until_s=half_s / 2: world.now_s > until_s)
            said.add(small.says())
    assert said == {""}


def test_sites_that_are_all_as_slow_are_not_kept_to_half_of_the_memory(monkeypatch) -> None:
    job = Job(studies=(STUDIES,) * 6, trunk_servers=2)
    with slowed(monkeypatch, job, 2, "turn", lambda *_: 4) as alliance:
        world, steps = alliance.world, alliance.oracle.replay.steps
        world.run(lambda: world.now_s > 60)
        before = len(steps)
        world.run(lambda: world.now_s > 100)
        assert len(steps) - before > 25  # half of the memory could carry 19


def test_twelve_sites_that_turn_slow_at_the_same_moment_do_not_add_up(monkeypatch) -> None:
    job = Job(studies=(STUDIES,) * 13, trunk_servers=1)
    with slowed(monkeypatch, job, 2, "turn", all_but_the_first(8, from_s=8)) as alliance:
        calm_s = longest_gap_s(alliance, QUICK, from_s=4, until_s=8)
        assert longest_gap_s(alliance, QUICK, from_s=8, until_s=25) < calm_s + 2


def added_gap_s(monkeypatch, stage: str, slow: int, servers: int, passes: int, seed: int = 0):
    """Returns what so many sites add to the quick one's gap, when they turn slow together."""
    job = Job(studies=(STUDIES,) * (slow + 1), trunk_servers=servers)
    from_s = max(8, 3 + 0.3 * slow / servers)  # by when each site has had three turns
    with slowed(monkeypatch, job, passes, stage, all_but_the_first(8, from_s), seed) as alliance:
        calm_s = longest_gap_s(alliance, QUICK, 3, from_s)
        for hospital in alliance.hospitals[1:] if stage == "pause" else ():
            hospital.process.pause()
        last_s = alliance.oracle.histories[QUICK].saved_s[-1]
        return longest_gap_s(alliance, QUICK, last_s, 2 * from_s + 6) - calm_s


@pytest.mark.parametrize("stage", ["upload", "turn", "download", "finish", "pause"])
def test_many_sites_that_turn_slow_together_do_not_add_up(monkeypatch, stage: str) -> None:
    make_rooms_large(monkeypatch)
    assert added_gap_s(monkeypatch, stage, slow=24, servers=1, passes=9) < 2


@pytest.mark.drill
@pytest.mark.parametrize(
    ("stage", "seed"),
    [*itertools.product(["download"], range(8)), *itertools.product(["upload", "turn"], [0])],
)
def test_nor_do_a_hundred_with_any_seed(monkeypatch, stage: str, seed: int) -> None:
    make_rooms_large(monkeypatch)
    assert added_gap_s(monkeypatch, stage, slow=100, servers=1, passes=9, seed=seed) < 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each must be given one of few rooms")
@pytest.mark.parametrize(("slow", "servers", "passes"), [(40, 3, 1), (64, 1, 2)])
def test_nor_do_they_add_up_where_servers_hold_one_or_two_steps(slow, servers, passes) -> None:
    for seed in range(20):
        with pytest.MonkeyPatch.context() as monkeypatch:
            make_rooms_large(monkeypatch)
            assert added_gap_s(monkeypatch, "download", slow, servers, passes, seed) < 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the quick site has the only room")
def test_a_slow_site_trains_beside_a_busy_one_on_the_last_server_of_one_step(monkeypatch) -> None:
    job = Job(studies=(STUDIES,) * 2, trunk_servers=2)
    with slowed(monkeypatch, job, 1, "upload", all_but_the_first(4)) as alliance:
        alliance.world.run(lambda: alliance.world.now_s > 5)
        alliance.servers[1].go_down(power=True)
        alliance.log.land(encode(Retire("trunk-1")))
        gaps_s = [longest_gap_s(alliance, site, from_s=15, until_s=60) for site in job.hospitals]
        assert gaps_s[0] < 2 and gaps_s[1] < 30, gaps_s


def test_steps_whose_graphs_are_dropped_are_saved_with_the_right_bits(monkeypatch) -> None:
    """The oracle computes every saved step itself, and counts the graphs that are alive."""
    repeats = list[str]()
    monkeypatch.setattr(Computing, "_note_repeat", lambda _, hospital: repeats.append(hospital))
    job = Job(studies=(6400, 960, 960, 960), trunk_servers=1)
    with slowed(monkeypatch, job, 2, "turn", all_but_the_first(1.5, from_s=8)) as alliance:
        alliance.world.run(lambda: alliance.world.now_s > 8)
        assert not repeats
        assert finishes(alliance, within_s=200) and len(repeats) > 5
        assert outcomes(alliance).keys() == {"saved"}


@pytest.mark.parametrize(
    ("servers", "passes", "lost"),
    [(1, 2, ""), (2, 1, ""), (2, 1, "trunk-1")],
)
def test_a_site_that_is_slow_to_load_does_not_keep_the_servers_idle(
    monkeypatch, servers: int, passes: int, lost: str
) -> None:
    """These are the least that a job of several sites may begin with."""
    run = FakeWorkers.run

    async def loading(workers: FakeWorkers, function, *args):
        if workers._machine.name == QUICK and function.__name__ == "begin_step":
            await asyncio.sleep(5)
        return await run(workers, function, *args)

    monkeypatch.setattr(FakeWorkers, "run", loading)
    job = Job(studies=(STUDIES,) * 3, trunk_servers=servers, in_flight=1)
    with slowed(monkeypatch, job, passes, "upload", all_but_the_first(2)) as alliance:
        if lost:
            alliance.world.run(lambda: alliance.world.now_s > 5)
            alliance.servers[-1].go_down(power=True)
            alliance.log.land(encode(Retire(lost)))
        assert longest_gap_s(alliance, "hospital-1", from_s=30, until_s=90) < 15
