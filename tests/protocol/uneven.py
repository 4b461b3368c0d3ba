"""The planner among machines whose hosts withhold time: `python -m tests.protocol.uneven`.

Steps flow like a fluid, so the whole main job takes seconds. The times are fitted to the virtual
machines of journal/where-the-time-goes.md.
"""

import argparse
import collections
import math
import random
import statistics
from typing import NamedTuple

from splitledger.config.job import Job
from splitledger.config.timing import HEARTBEAT_S
from splitledger.protocol.messages import Lag, Plan, Work
from splitledger.protocol.planner import Planner
from splitledger.protocol.state import State
from splitledger.protocol.timetable import HEADROOM

TRIPS_S, AT_A_HOSPITAL_S, AT_A_SERVER_S, COMMIT_S = 0.08, 0.06, 0.075, 0.09  # of a step alone
BUSY_S, OWN_S = 0.04, 0.04  # for which it fills its server's link, and that is no lag
COLD_S, COLD_TIMES = 3.0, 1.6  # after a move
SPARED_FROM = 2.4  # times as slow as the best: such a server is now and then a straggler
MOOD_S = 90.0  # for which a host's withholding lasts


class Host:
    def __init__(self, chance: random.Random, spread: float) -> None:
        self._chance, self._spread, self._mood = chance, spread, chance.gauss(0, 1)

    def go_on(self) -> None:
        share = HEARTBEAT_S / MOOD_S
        self._mood += self._chance.gauss(0, math.sqrt(2 * share)) - share * self._mood

    @property
    def times(self) -> float:
        return 1 + min(3.0, self._spread * math.exp(self._mood))


class Result(NamedTuple):
    most_s: float  # until 90% of the hospitals had finished
    all_s: float
    moves: int


def play(servers: float = 0.4, hospitals: float = 0.2, share: float = 1, seed: int = 0) -> Result:
    """The first two say how much slower than the best the median such machine is."""
    sizes = (share * (625 + 5000 * (n / 39) ** 1.7) for n in range(40))
    job, chance = (
        Job(studies=tuple(32 * round(n) for n in sizes), trunk_servers=16),
        random.Random(seed),
    )
    state, planner = State.initial(job, "run"), Planner(Plan(), False, lambda _: 4)
    batches, working = state.batches_by_hospital(), job.servers[1:]
    hosts = {name: Host(chance, servers) for name in working}
    hosts |= {name: Host(chance, hospitals) for name in batches}
    moods = random.Random(seed + 1)
    done, rates, moved_s = (collections.defaultdict[str, float](float) for _ in range(3))
    spared_s, ends_s, moves, now_s = dict.fromkeys(working, 0.0), [], 0, 0.0
    while len(ends_s) < len(batches):
        now_s, plan = now_s + HEARTBEAT_S, planner.plan
        usual = batches.get(plan.median)
        largest_left = max(1.0, plan.largest_steps * usual.left / usual.total) if usual else 1.0
        for host in hosts.values():
            host.go_on()
        for server in working:
            guests = [n for n, own in plan.homes.items() if server in own and batches[n].left]
            times, lags = hosts[server].times, []
            full = min(0.95, BUSY_S * times * sum(rates[name] for name in guests))
            for name in guests:
                held_s = TRIPS_S + AT_A_HOSPITAL_S * hosts[name].times
                held_s += AT_A_SERVER_S * times / (1 - full)
                held_s *= COLD_TIMES if now_s - moved_s[name] < COLD_S else 1
                weight = batches[name].left / largest_left
                paced = max(0.5, weight / (HEADROOM * plan.cycle_s)) if weight < 1 else math.inf
                rates[name] += (min(paced, 4 / (held_s + COMMIT_S)) - rates[name]) / 4
                done[name] += rates[name] * HEARTBEAT_S
                while batches[name].left and batches[name].below + 1 <= done[name]:
                    batches[name].below += 1
                    each_s = held_s * chance.lognormvariate(0, 0.25)
                    lag_s = max(0.0, each_s - OWN_S * times)
                    lags.append(Lag(name, lag_s, True, True, each_s, each_s + COMMIT_S))
                ends_s += [] if batches[name].left else [now_s]
            planner.note(server, Work(10, len(guests), lags=lags), now_s)
            if moods.random() < HEARTBEAT_S / 8 and times > SPARED_FROM:
                spared_s[server] = now_s + 6
        able = [server for server in working if now_s > spared_s[server]]
        for name, own in planner.make(state, able, [], now_s).homes.items():
            if own != plan.homes.get(name, own):
                moves, moved_s[name] = moves + 1, now_s
    return Result(ends_s[-5], ends_s[-1], moves)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=float, default=0.4)
    parser.add_argument("--hospitals", type=float, default=0.2)
    parser.add_argument("--seeds", type=int, default=4)
    asked = parser.parse_args()
    results = [play(asked.servers, asked.hospitals, seed=seed) for seed in range(asked.seeds)]
    print(Result(*(round(statistics.mean(each)) for each in zip(*results, strict=True))))
