"""Switches each scheduling rule off in turn, and says what that changes in the simulator.

    python -m benchmarks.rules                     # every rule
    python -m benchmarks.rules none put-back+lost  # as it is, and without two rules at once
    python -m benchmarks.rules put-back --copy DIR # only writes that source, for PYTHONPATH=DIR

A rule is switched off by changing its text in a copy of the source. Each scene prints the healthy
sites' steps a second, the median and the largest staleness, their longest gap, and the refusals.
"""

import argparse
import itertools
import json
import logging
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from splitledger.config.job import Job
from splitledger.config.training import Training
from tests.signing import signing_by_hashes
from tests.simulation.machines import Alliance, FakeWorkers
from tests.simulation.shape import Shape
from tests.simulation.test_capacity import Cores
from tests.simulation.world import World

SCHEDULER, SERVER = "protocol/scheduler.py", "trunk/server.py"
RULES = {
    "credits": (SCHEDULER, "min(now.most_running, sum(now.credits.values()))", "now.most_running"),
    "job-cap": (SCHEDULER, "self._staleness_steps - unsummed", "10**6"),
    "unsummed": (SCHEDULER, "self._staleness_steps - unsummed", "self._staleness_steps"),
    "floor": (SCHEDULER, "FEWEST_RUNNING = 8", "FEWEST_RUNNING = 1"),
    "site-cap": (SCHEDULER, " and running[hospital] < now.in_flight", ""),
    "deaf": (SCHEDULER, " if now.credits[step.server])", ")"),
    "order": (SCHEDULER, "spacings[step] = waited_s / spacing_s", "spacings[step] = waited_s"),
    "spacing": (SCHEDULER, "waited_s >= spacing_s or", "True or"),
    "longest": (SCHEDULER, "min(LONGEST_SPACING_S,", "min(1e9,"),
    "median": (
        SCHEDULER,
        "largest * statistics.median_low(shares_left)",
        "*(s.left for s in sites), 1",
    ),
    "largest": (SCHEDULER, " or left >= largest_left", ""),
    "headroom": (SCHEDULER, "HEADROOM = 0.9", "HEADROOM = 1.0"),
    "slow-largest": (SCHEDULER, "active - slow or active", "active"),
    "overdue": (SCHEDULER, "OVERDUE_TIMES = 3", "OVERDUE_TIMES = 1e6"),
    "whole-site": (SCHEDULER, "if step.hospital in slow]", "if step.since_s < overdue_before_s]"),
    "twice": (SCHEDULER, "now.running + overdue", "now.running"),
    "put-back": (SCHEDULER, "        self._put_back_the_overdue(now_s)\n", ""),
    "lost": (SCHEDULER, "self._started_s[lost.hospital] = -math.inf", "pass"),
    "untimed": (SCHEDULER, " and ended.is_timed", ""),
    "redirect": (SCHEDULER, "FULL = 1.5", "FULL = 1e6"),
    "quickness": (SCHEDULER, "now.step_s)) ** 2", "now.step_s)) ** 0"),
    "memory": (SERVER, "min(credits, limit_bytes // pass_bytes + 1)", "credits"),
    "stale": (SERVER, "if is_stale or ", "if "),
    "bearable": (SCHEDULER, "credits / strain**2", "credits"),
    "coordinator": ("protocol/duties.py", "if line[:1] != [server]", "if True"),
    "backed-up": (
        "trunk/coordination/coordinator.py",
        "len(self._entries) > MOST_ENTRIES",
        "False",
    ),
}
UNEVEN = (1, 1, 2, 2, 3, 4, 6, 9)
SCENES = (
    *("whole", "scarce", "tight", "memory", "paused", "thin", "thin-largest", "hung"),
    *("slow-server", "slow-rounds", "killed", "coordinator", "deaf", "overloaded"),
)
STRUCK_S, END_S = 4.0, 16.0


def job_of(scene: str) -> Job:
    steps = 25 if scene == "whole" else 1000
    sizes = UNEVEN * 3 if scene in ("scarce", "slow-rounds") else UNEVEN
    staleness = {"tight": 3, "scarce": 16}.get(scene, 32)
    return Job(
        studies=tuple(32 * steps * size for size in sizes),
        trunk_servers=4,
        lease_s=10,
        trunk_memory_mib=1 if scene == "memory" else 512,
        training=Training(round_steps=4, staleness_steps=staleness),
    )


def strike(alliance: Alliance, scene: str) -> None:
    wires, servers, sites = alliance.wires, alliance.servers, alliance.hospitals
    match scene:
        case "paused" | "tight":
            sites[4].process.pause()
        case "thin" | "thin-largest":
            wires.slowness[sites[4 if scene == "thin" else 7].host] = 30
        case "hung":
            sites[4].slowness = 200
        case "slow-server":
            servers[2].slowness = 15
        case "slow-rounds":
            servers[0].slowness = 6
        case "killed" | "coordinator":
            servers[2 if scene == "killed" else 0].go_down(power=True)
        case "deaf":
            wires.cuts.update(
                (each.host, servers[2].host) for each in servers if each != servers[2]
            )
    wires.refresh()


def play(scene: str, seed: int) -> str:
    job, pass_s = job_of(scene), 4.0 if scene == "overloaded" else 0.1
    credits, cores = (8, 1) if scene == "overloaded" else (4, 2)
    alliance = Alliance(
        world := World(seed), Shape(job, credits, 0.005, 0.002, 0.01, 0, 0, "hospital", {})
    )
    for each in alliance.servers:
        each.passes = lambda process, of=each: Cores(FakeWorkers(process, of, pass_s / 2), cores)
    for each in alliance.servers + alliance.hospitals:
        each.start()
    replay, end_s = alliance.oracle.replay, END_S * (6 if scene == "overloaded" else 1)
    world.run(lambda: world.now_s > STRUCK_S)
    strike(alliance, scene)
    before = len(replay.steps)
    world.run(
        lambda: len(replay.steps) == job.total_steps or (scene != "whole" and world.now_s > end_s)
    )
    struck = {"thin-largest": 7, "paused": 4, "tight": 4, "thin": 4, "hung": 4}.get(scene)
    saved_s = [alliance.oracle.histories[name].saved_s for name in job.hospitals]
    healthy = [
        [at for at in times if at > STRUCK_S]
        for site, times in enumerate(saved_s)
        if site != struck
    ]
    ends = [] if scene == "whole" else [world.now_s]
    gap_s = max(
        b - a for times in healthy for a, b in itertools.pairwise([STRUCK_S, *times, *ends])
    )
    stale = [index - each.save.version_steps for index, each in enumerate(replay.steps)][before:]
    refused = sum(each.word == "refused" for each in replay.outcomes.values())
    rate = sum(map(len, healthy)) / (world.now_s - STRUCK_S)
    staleness = f"{statistics.median(stale or [0]):.0f},{max(stale, default=0)}"
    said = f"{rate:.1f}/s {staleness} {gap_s:.1f}s {refused}r"
    if scene == "whole":
        last = {each.save.step.id.hospital: index for index, each in enumerate(replay.steps)}
        said += f" first done at {min(last.values()) / job.total_steps:.0%}"
    alliance.end()
    return world.failure or said


def write_without(rules: str, folder: Path) -> None:
    shutil.copytree(Path(__file__).parents[1] / "src/splitledger", folder / "splitledger")
    for name, old, new in (RULES[rule] for rule in rules.split("+") if rule != "none"):
        path = folder / "splitledger" / name
        assert old in path.read_text(), old
        path.write_text(path.read_text().replace(old, new))


def played_without(rules: str, seed: int) -> str:
    with tempfile.TemporaryDirectory() as folder:
        write_without(rules, Path(folder))
        command = [sys.executable, "-m", "benchmarks.rules", "--play", "--seed", str(seed)]
        said = subprocess.check_output(command, env=os.environ | {"PYTHONPATH": folder})
    return json.dumps({"without": rules, "seed": seed} | json.loads(said))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rules", nargs="*", default=["none", *RULES])
    parser.add_argument("--seed", type=int, nargs="+", default=[0])
    parser.add_argument("--copy", type=Path)
    parser.add_argument("--play", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.copy:
        write_without(arguments.rules[0], arguments.copy)
    elif arguments.play:
        logging.disable()
        with signing_by_hashes():
            print(json.dumps({scene: play(scene, arguments.seed[0]) for scene in SCENES}))
    else:
        with ThreadPoolExecutor(6) as threads:
            trials = zip(*itertools.product(arguments.rules, arguments.seed), strict=True)
            for line in threads.map(played_without, *trials):
                print(line, flush=True)


if __name__ == "__main__":
    main()
