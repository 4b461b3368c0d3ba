"""A job of the main job's shape, on links of finite speed: `python -m tests.simulation.links`.

Every machine has a link of its own, with two directions. A hospital's carries one payload at a
time. A server's is shared piece by piece, and replicas and weights add a fifth to what it carries.
No packet is lost, which flatters senders that crowd one another.
"""

import argparse
import collections
import contextlib
import functools
import heapq
import itertools
import statistics
from collections.abc import Callable
from typing import NamedTuple

import pytest

from splitledger.config.job import USUAL_BATCH_SIZE, Job
from splitledger.hospital import servers as choosing
from splitledger.protocol import planner
from splitledger.protocol.budget import Claim
from splitledger.protocol.homes import Load
from splitledger.protocol.messages import Ask
from splitledger.trunk.passes.admission import Granted
from splitledger.trunk.server import TrunkServer
from tests.signing import signing_by_hashes
from tests.simulation.machines import Alliance, FakeWorkers
from tests.simulation.network import End, Wires
from tests.simulation.shape import Shape
from tests.simulation.world import World, wake

PAYLOAD_S = 2**27 * 1500 / 1448 / 4.6e9  # 16 MiB at 4.6 Gbit/s
AT_A_SERVER_S = 1.2 * PAYLOAD_S
ROUND_TRIP_S = 0.02
COMPUTE_S = 0.004  # of each stage: the part that does not hide behind a link
PIECES = 4
STAGES = "begin_pass", "forward", "turn", "finish"  # the last is at both ends


class Wire:
    """One direction of one link. The lowest rank goes first, and equal ones take turns."""

    def __init__(self) -> None:
        self._waiting, self._turns, self._is_busy = [], itertools.count(), False

    def take(self, rank: float, then: Callable[[], None]) -> None:
        heapq.heappush(self._waiting, (rank, next(self._turns), then))
        if not self._is_busy:
            self.free()

    def free(self) -> None:
        self._is_busy = bool(self._waiting)
        if self._waiting:
            heapq.heappop(self._waiting)[2]()


class Result(NamedTuple):
    took_s: float  # from the first saved step to the last
    bytes_s: float  # that the payloads alone would take, on the servers that take steps
    largest_apart_s: float  # the median time for four steps of the largest hospital
    first_done: float  # the share of the job that was saved when the first hospital finished
    longest_gap_s: float
    moves: int  # how often a hospital's step ran at another server than its last


def weigh_payloads(patch: pytest.MonkeyPatch, alliance: Alliance, is_ranked: bool) -> None:
    world, receive_payload = alliance.world, End.receive_payload
    announced, claims = Granted.announced, dict[End, Claim]()
    wires = collections.defaultdict[tuple[str, bool], Wire](Wire)

    async def cross(end: End, hospital: str, server: str, is_up: bool) -> None:
        own, shared, done = (
            wires[hospital, is_up],
            wires[server, is_up],
            end.process.create_future(),
        )
        rank = claims.pop(end.other).rank if is_ranked and not is_up else 0

        def send(left: int) -> None:
            def sent() -> None:
                if left > 1:
                    send(left - 1)
                else:
                    own.free()
                    if end.process.alive:
                        wake(done)
                shared.free()

            shared.take(rank, functools.partial(world.after, AT_A_SERVER_S / PIECES, sent))

        own.take(0, functools.partial(send, PIECES))
        await done

    async def receiving(end: End, size: int | None = None, into=None) -> memoryview:
        if isinstance(end.opening, Ask) and not end.payload_bytes_received:
            await cross(end, end.peer, end.process.name, is_up=True)
        elif isinstance(end.other.opening, Ask) and end.payload_bytes_received:
            await cross(end, end.process.name, end.peer, is_up=False)
        return await receive_payload(end, size, into)

    async def announcing(granted: Granted, *given):
        claims[granted.channel] = granted.claim
        return await announced(granted, *given)

    def delay_s(_: Wires, source: str, target: str) -> float:
        return ROUND_TRIP_S / 2 if "hospital" in source + target else 0.0002

    spawn = Alliance.spawn  # whose clocks would be up to a quarter off
    patch.setattr(Alliance, "spawn", lambda self, name, host="", _=1: spawn(self, name, host))
    patch.setattr(Granted, "announced", announcing)
    patch.setattr(Wires, "delay_s", delay_s)
    patch.setattr(End, "receive_payload", receiving)
    patch.setattr(choosing, "SLOW_STEPS", choosing.SLOW_LANE_STEPS)  # as with real payloads
    patch.setattr("tests.simulation.network._BULK_BYTES", 1 << 30)


def share_cores(patch: pytest.MonkeyPatch, alliance: Alliance, cores: int) -> None:
    """Puts all nodes on one machine, whose cores compute a step in about 200 ms."""
    free, waiting, run = [cores], collections.deque[Callable[[], None]](), FakeWorkers.run

    def hand_on() -> None:
        while free[0] and waiting:
            free[0] -= 1
            waiting.popleft()()

    async def running(workers: FakeWorkers, function, *args):
        if function.__name__ in STAGES:
            done = workers._process.create_future()

            def end() -> None:
                free[0] += 1
                wake(done)
                hand_on()

            waiting.append(lambda: alliance.world.after(alliance.world.about(0.04), end))
            hand_on()
            await done
        return await run(workers, function, *args)

    patch.setattr(FakeWorkers, "run", running)


def play(
    hospitals: int = 40,
    servers: int = 16,
    share: float = 0.05,
    without: str = "",
    failing_s: float = 0.0,
    seed: int = 0,
    cores: int = 0,
) -> Result:
    """Runs a `share` of the main job's steps, `without` its "homes" or its "timetable"."""
    steps = [share * (625 + 5000 * (n / (hospitals - 1)) ** 1.7) for n in range(hospitals)]
    job = Job(studies=tuple(USUAL_BATCH_SIZE * round(n) for n in steps), trunk_servers=servers)
    world = World(seed)
    world._grid_s = 0.0005
    alliance = Alliance(
        world, Shape(job, 2 if cores else 8, 0.0002, 0.001, COMPUTE_S, 0, 0, "hospital", {})
    )
    saved = alliance.oracle.replay.steps
    with pytest.MonkeyPatch.context() as patch, contextlib.ExitStack() as stack:
        stack.enter_context(signing_by_hashes())
        stack.callback(alliance.end)
        if cores:
            share_cores(patch, alliance, cores)
        else:
            weigh_payloads(patch, alliance, is_ranked="timetable" not in without)
        if "timetable" not in without and not cores:
            patch.setattr(TrunkServer, "_upload_s", lambda _: AT_A_SERVER_S)
        if "homes" in without:  # so each hospital stays where it happens to be
            pack = planner.pack
            alike = lambda loads, *rest: pack(dict.fromkeys(loads, Load(1)), *rest)  # noqa: E731
            patch.setattr(planner, "pack", alike)
        for machine in alliance.servers + alliance.hospitals:
            machine.busy_share = float(cores > 0)
            machine.start()
        world.run(lambda: bool(saved))
        began_s = world.now_s

        def run_until(at_s: float) -> bool:
            world.run(lambda: world.now_s > at_s or len(saved) == job.total_steps)
            return len(saved) < job.total_steps and not world.failure

        for turn in itertools.count():
            if not run_until(began_s + (turn + 0.25) * (failing_s or 1e6)):
                break
            (lost := alliance.servers[(1 + 5 * turn) % servers]).go_down(power=True)
            run_until(world.now_s + failing_s / 3)
            lost.come_up()
        assert not world.failure, world.failure
    times_s = [alliance.oracle.histories[name].saved_s for name in job.hospitals]
    used = collections.defaultdict(list)
    for index, step in enumerate(saved):
        used[step.save.step.id.hospital].append((index, step.save.server))
    return Result(
        max(map(max, times_s)) - began_s,
        job.total_steps * AT_A_SERVER_S / (servers - (servers >= 16)),
        statistics.median(b - a for a, b in zip(times_s[-1], times_s[-1][4:], strict=False)),
        min(own[-1][0] for own in used.values()) / job.total_steps,
        max(b - a for own in times_s for a, b in itertools.pairwise(own)),
        sum(a[1] != b[1] for own in used.values() for a, b in itertools.pairwise(own)),
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hospitals", type=int, default=40)
    parser.add_argument("--servers", type=int, default=16)
    parser.add_argument("--share", type=float, default=0.05, help="of the main job's steps")
    parser.add_argument("--without", default="", help="homes, timetable, or both")
    parser.add_argument("--failing-s", type=float, default=0.0, help="between two servers' losses")
    parser.add_argument("--cores", type=int, default=0, help="of one machine, in place of links")
    parser.add_argument("--seed", type=int, default=0)
    print(play(**vars(parser.parse_args())))
