"""Studies a second with a real network, beside what the same cores make of its passes alone.

    python -m benchmarks.networks resnet50 --seconds 600 --measure cluster passes ddp
    python -m benchmarks.networks vit-b16 --side 32 --batch 4 --set training.round_steps=3

The job names only the network, the studies and mirrors, unless `--set` adds a line. A study counts
once it is in a round. The cluster is timed from the end of one round to the end of another, and is
then stopped. `benchmarks.ceilings` measures the passes alone, and PyTorch's DDP. On a machine that
has other work, compare the processor times.
"""

import argparse
import asyncio
import collections
import contextlib
import itertools
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import psutil

from benchmarks import meter, processor
from splitledger.audit.log import Log, read_facts
from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.config.node import NodeConfig
from splitledger.operations.operator import Operator
from splitledger.protocol.entries import Closed, Refused, Saved

NETWORKS = Path(__file__).parents[1] / "examples" / "networks"
MODELS = {  # the function that builds each, its options, and its cuts
    "densenet121": ("densenet", "", '["features.pool0", "class_layers.flatten"]'),
    "resnet50": ("resnet", ", depth = 50", '["maxpool", "avgpool"]'),
    "vit-b16": ("vit", ", patch = 16, layers = 12, width = 768", None),
}
_COMMAND = (sys.executable, "-P", "-m", "splitledger")
_LOOK_S, _MEMORY_LOOK_S = 0.1, 60

Figures = dict[str, Any]


class Look(NamedTuple):
    """How far the log had come at one moment."""

    time_s: float
    saved: int
    version: int
    answer_s: float  # what the server took to answer, which shows a stall of its event loop


def job_text(asked: argparse.Namespace) -> str:
    """Returns the job file. As in the main job, the largest site has nine times the smallest's."""
    sizes = [1 + 8 * (n / max(1, asked.hospitals - 1)) ** 1.7 for n in range(asked.hospitals)]
    studies = [asked.batch * max(1, round(asked.steps * size / sum(sizes))) for size in sizes]
    module, options, cuts = MODELS[asked.network]
    lines = [
        f"studies = {studies}",
        f"batch_size = {asked.batch}",
        f"trunk_servers = {asked.servers}",
        f"data.held_out = {asked.batch}",
        f'network.build = "{module}:build"',
        f'network.path = "{NETWORKS}"',
        f"network.options = {{ side = {asked.side}{options} }}",
        f"network.cut_after = {cuts}" if cuts else "",
    ]
    return "\n".join([*lines, *asked.set, ""])


async def watch(config: NodeConfig, is_enough: Callable[[list[Look]], bool]) -> list[Look]:
    """Asks a server how far the log has come, again and again, and another if that one fails."""
    looks: list[Look] = []
    with contextlib.closing(Operator(config)) as operator:
        servers = itertools.cycle(config.servers)
        server = next(servers)
        while not is_enough(looks):
            asked_s = time.time()
            if status := await operator.inspect(server):
                looks.append(Look(time.time(), status.saved, status.version, time.time() - asked_s))
            else:
                server = next(servers)
            await asyncio.sleep(_LOOK_S)
    return looks


def progress(log: Log, looks: list[Look], first: int) -> Figures:
    """Returns the figures of the rounds that follow round `first`.

    Steps end in waves, so the rate is the slope through the ends of all those rounds.
    """
    ended_s = {look.version: look.time_s for look in reversed(looks)}
    steps = {each.round.version: each.round.steps for each in log.facts(Closed)}
    timed = sorted(version for version in ended_s.keys() & steps.keys() if version >= first)
    if len(timed) < 2:
        sys.exit("The job ended before two rounds could be timed. Raise `--steps`.")
    rate = statistics.linear_regression([*map(ended_s.get, timed)], [*map(steps.get, timed)]).slope
    rounds_s = [
        ended_s[version]
        - max(ended_s[before], next(look.time_s for look in looks if look.saved >= steps[version]))
        for before, version in itertools.pairwise(timed)
    ]
    steps_timed = log.facts(Saved)[steps[timed[0]] : steps[timed[-1]]]
    staleness = [step.staleness for step in steps_timed]
    saved_s = sorted({look.saved: look.time_s for look in reversed(looks) if look.saved}.values())
    return {
        "studies_per_s": round(rate * log.job.batch_size, 2),
        "timed_s": round(ended_s[timed[-1]] - ended_s[timed[0]]),
        "steps": len(staleness),
        "steps_a_stored_sum": round(len(steps_timed) / sum(e.leads for e in steps_timed), 2),
        "rounds": timed[-1] - timed[0],
        "round_s": _spread(rounds_s),
        "staleness": _spread(staleness),
        "longest_gap_s": round(max(b - a for a, b in itertools.pairwise(saved_s)), 1),
        "elections": log.state.elections,
        "longest_answer_s": round(max(look.answer_s for look in looks if look.saved), 2),
        "refused": collections.Counter(each.reason for each in log.facts(Refused)),
    }


def bytes_moved(run_pid: int) -> tuple[int, int]:
    """Returns the bytes on the machine's loopback, with the cut's, and those that servers wrote."""
    written = 0
    for process in meter.family([run_pid]):
        with contextlib.suppress(psutil.Error):
            is_server = meter.role_of(process.cmdline()) == "trunk"
            written += process.io_counters().write_bytes if is_server else 0
    return psutil.net_io_counters(pernic=True)["lo"].bytes_sent, written


class _Costs:
    """Reads what the processes of a `run` spend during the steady part, and says when that ends."""

    def __init__(self, asked: argparse.Namespace, training: subprocess.Popen[bytes]) -> None:
        self._asked, self._training = asked, training
        self.readings: list[tuple[Look, meter.Spent]] = []  # at the ends of the timed rounds
        self._memory_bytes: collections.Counter[str] = collections.Counter()
        self._weighed_s = 0.0
        self._moved: list[tuple[int, int]] = []  # bytes on the loopback and to disks, at each

    def is_enough(self, looks: list[Look]) -> bool:
        if self._training.poll() is not None:
            return True
        if not looks or looks[-1].version < self._asked.warm_rounds:
            return False
        if not self.readings or looks[-1].version > self.readings[-1][0].version:
            self.readings.append((looks[-1], self._spent()))
            self._moved.append(bytes_moved(self._training.pid))
            if time.time() - self._weighed_s > _MEMORY_LOOK_S:
                self._weigh()
        return self.readings[-1][0].time_s - self.readings[0][0].time_s >= self._asked.seconds

    def figures(self, steps_per_s: float) -> Figures:
        (first, before), (last, after) = self.readings[0], self.readings[-1]
        cores: collections.Counter[str] = collections.Counter()
        for (_, work, mode), spent_s in (after - before).items():
            cores[work] += (share := spent_s / (last.time_s - first.time_s))
            cores["of all that, in the kernel"] += share if mode == "system" else 0
        beside_passes = cores["rounds"] + cores["servers' other work"]
        moved = zip(("loopback", "written"), self._moved[0], self._moved[-1], strict=True)
        return {
            "mb_a_step": {
                what: round((end - start) / (last.saved - first.saved) / 1e6, 1)
                for what, start, end in moved
            },
            "cores": {work: round(share, 2) for work, share in sorted(cores.items())},
            "cpu_s_a_pass": round(cores["passes"] / steps_per_s, 3),
            "servers_cpu_s_beside_a_pass": round(beside_passes / steps_per_s, 3),
            "pss_mib": {name: size >> 20 for name, size in sorted(self._memory_bytes.items())},
        }

    def _spent(self) -> meter.Spent:
        spent: meter.Spent = collections.Counter()
        for process in meter.family([self._training.pid]):
            with contextlib.suppress(psutil.Error):  # it has just ended
                name, role = process.name(), meter.role_of(process.cmdline())
                work = name if name in ("passes", "rounds") else "servers' other work"
                for mode in "user", "system":
                    key = str(process.pid), work if role == "trunk" else role, mode
                    spent[key] = getattr(process.cpu_times(), mode)
        machine = psutil.cpu_times()
        spent["", "idle", ""] = machine.idle + machine.iowait
        spent["", "taken by the host", ""] = machine.steal
        spent["", "this benchmark", ""] = time.process_time()
        return spent

    def _weigh(self) -> None:
        sizes: collections.Counter[str] = collections.Counter()
        nodes: collections.Counter[tuple[str, int]] = collections.Counter()  # by process group
        for each in psutil.Process(self._training.pid).children(recursive=True):
            with contextlib.suppress(psutil.Error, OSError):  # one that has ended takes nothing
                leader = psutil.Process(os.getpgid(each.pid))
                nodes[meter.role_of(leader.cmdline()), leader.pid] += each.memory_full_info().pss
        for (role, _), size in nodes.items():
            sizes |= {f"largest {role}": size}
            sizes["all"] += size
        self._memory_bytes |= sizes
        self._weighed_s = time.time()


def on_a_cluster(asked: argparse.Namespace, job_file: Path) -> Figures:
    folder, said = RunFolder(job_file.with_name("run")), job_file.with_name("said")
    running = [*_COMMAND, "run", job_file, "--dir", folder.root]
    began_s = time.time()
    with said.open("w") as out, subprocess.Popen(running, stdout=out, stderr=out) as training:
        try:
            while not folder.node_file(OPERATOR).exists() and training.poll() is None:
                time.sleep(_LOOK_S)
            costs = _Costs(asked, training)
            if not training.poll():
                looks = asyncio.run(watch(folder.node(OPERATOR), costs.is_enough))
            if training.poll():
                sys.exit(said.read_text()[-1000:])
        finally:
            training.terminate()
    log = read_facts(folder)
    figures = progress(log, looks, asked.warm_rounds)
    figures |= costs.figures(figures["studies_per_s"] / asked.batch)
    figures["first_step_s"] = round(next(each.time_s for each in looks if each.saved) - began_s)
    files = (path for path in folder.root.rglob("*") if path.is_file())
    figures["disk_mib"] = sum(path.stat().st_blocks for path in files) * 512 >> 20
    figures["settings"] = {
        "in_flight": log.job.in_flight,
        "threads_a_pass": log.job.numerics.threads_a_pass,
        "trunk_memory_mib": log.job.trunk_memory_mib,
        "round_steps": log.job.round_steps,
    }
    if asked.replay:
        subprocess.run([*_COMMAND, "replay", folder.root], check=True, stdout=subprocess.DEVNULL)
        figures["replay"] = "identical"
    return figures


def ceiling(kind: str, asked: argparse.Namespace, job_file: Path) -> Figures:
    """Runs `benchmarks.ceilings` with the allocator that our nodes have."""
    # Imported here, as `benchmarks.storing` uses this module with 0.4.0, which has no `system`.
    from splitledger.system.allocator import preloading_tcmalloc

    command = [sys.executable, "-m", "benchmarks.ceilings", kind, job_file]
    command += ["--memory-gib", str(asked.memory_gib), "--seconds", str(min(60, asked.seconds))]
    return json.loads(subprocess.check_output(command, env=os.environ | preloading_tcmalloc()))


def _spread(values: list[Any]) -> Figures:
    return {"p50": round(statistics.median(values), 2), "max": round(max(values), 2)}


def job_options(description: str) -> argparse.ArgumentParser:
    """Returns a parser of what `job_text` needs, and of how long the job is timed."""
    parser = argparse.ArgumentParser(description=description.partition("\n")[0])
    parser.add_argument("network", choices=MODELS)
    parser.add_argument("--side", type=int, default=224, help="of a scan, in pixels")
    parser.add_argument("--batch", type=int, default=32)
    parser.add_argument("--hospitals", type=int, default=8)
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--steps", type=int, default=4800, help="of the job, which need not end")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--warm-rounds", type=int, default=2, help="that are not timed")
    parser.add_argument("--seconds", type=float, default=600, help="that are timed")
    return parser


def main() -> None:
    parser = job_options(__doc__)
    kinds = ["cluster", "passes", "ddp"]
    parser.add_argument("--measure", nargs="+", choices=kinds, default=kinds[:2])
    parser.add_argument("--memory-gib", type=float, default=0, help="for the passes alone, or DDP")
    parser.add_argument("--replay", action="store_true")
    parser.add_argument("--dir", type=Path, help="a new folder, in which the run is kept")
    asked, began_s = parser.parse_args(), time.monotonic()
    print(processor.described(), *sys.argv[1:], flush=True)
    (build := NETWORKS.parents[1] / "build").mkdir(exist_ok=True)  # as /tmp may be in memory
    rates = {}
    with tempfile.TemporaryDirectory(dir=build) as scratch:
        (home := asked.dir or Path(scratch)).mkdir(parents=True, exist_ok=not asked.dir)
        mirrors = "disks.mirror = true\n"  # or the whole job's history would have to fit the disk
        (job_file := home / "job.toml").write_text(mirrors + job_text(asked))
        for kind in asked.measure:
            is_ours = kind == "cluster"
            figures = on_a_cluster(asked, job_file) if is_ours else ceiling(kind, asked, job_file)
            rates[kind] = figures["studies_per_s"]
            took_s = time.monotonic() - began_s
            print(f"{kind}, after {took_s:.0f} s: {json.dumps(figures)}", flush=True)
    if {"cluster", "passes"} <= rates.keys():
        print(f"{100 * rates['cluster'] / rates['passes']:.1f}% of the passes alone")


if __name__ == "__main__":
    main()
