"""Runs a job on separate machines, and records what each machine does meanwhile.

    python -m benchmarks.separate kits examples/alliance.toml calm --servers a b --members c d e f
    python -m benchmarks.separate run calm/kits/NODE --records DIR    # on each node's machine
    python -m benchmarks.spent calm                                   # once the files are back
    python -m benchmarks.separate together examples/alliance.toml calm    # or all on this machine

`run` starts the nodes of one machine with tcmalloc, and ends when they do. In DIR it leaves each
node's log, its trace for `benchmarks/waits.py`, and `load.jsonl`. That file shows
whether the machine was short of cores, and how much of their time its host withheld.
"""

import argparse
import contextlib
import json
import math
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import psutil
import tomli_w

from benchmarks.heat import ROOT
from benchmarks.links import PROGRAM, running
from splitledger.system.allocator import preloading_tcmalloc

LOOK_S = 2


def make_kits(asked: argparse.Namespace) -> None:
    hosts = {f"trunk-{number}": host for number, host in enumerate(asked.servers)}
    hosts |= {f"ledger-{number}": host for number, host in enumerate(asked.members)}
    threads = {"trunk": asked.server_cores, "hospital": asked.hospital_cores}
    with tempfile.NamedTemporaryFile(suffix=".toml", buffering=0) as alliance:
        tomli_w.dump(
            {"job": str(asked.job.resolve()), "threads": threads, "hosts": hosts}, alliance
        )
        provision = [*PROGRAM, "provision", alliance.name, f"--dir={asked.dir}", "--trial"]
        subprocess.run(["env", f"PYTHONPATH={asked.source}", *provision], check=True)


def run(asked: argparse.Namespace) -> None:
    asked.records.mkdir(parents=True, exist_ok=True)
    with contextlib.ExitStack() as stack:
        nodes = []
        for kit in asked.kits:
            variables = preloading_tcmalloc() | {"PYTHONPATH": str(asked.source)}
            variables["PYTHONPATH"] += f":{ROOT / 'benchmarks/trace'}"
            variables["BENCHMARK_TRACE"] = str(asked.records / f"{kit.name}.steps.jsonl")
            if asked.hops:
                variables["BENCHMARK_HOPS"] = str(asked.records / "hops")
            log = asked.records / f"{kit.name}.log"
            nodes.append(stack.enter_context(running([*PROGRAM, "start", kit], log, **variables)))
        until_s = time.monotonic() + asked.seconds
        record_load(
            asked.records,
            lambda: time.monotonic() < until_s and any(node.poll() is None for node in nodes),
        )


def run_together(asked: argparse.Namespace) -> None:
    asked.dir.mkdir(parents=True)
    paths = f"{asked.source}:{ROOT / 'benchmarks/trace'}"
    variables = {"PYTHONPATH": paths, "BENCHMARK_TRACE": str(asked.dir / "all.steps.jsonl")}
    command = [*PROGRAM, "run", asked.job, "--dir", asked.dir / "run"]
    with running(command, asked.dir / "run.log", **variables) as job:
        record_load(asked.dir, lambda: job.poll() is None)


def record_load(records: Path, goes_on: Callable[[], bool]) -> None:
    """The shares are percentages of all cores' time. The bytes count from the machine's start."""
    with (records / "load.jsonl").open("a") as load:
        while goes_on():
            percent, net = psutil.cpu_times_percent(LOOK_S), psutil.net_io_counters(pernic=True)
            look = {
                "time": round(time.time()),
                "busy": round(100 - percent.idle - percent.iowait - percent.steal),
                "on disk": round(percent.iowait),
                "withheld": round(percent.steal),
                "sent": max(each.bytes_sent for each in net.values()),
                "written": psutil.disk_io_counters().write_bytes,
            }
            print(json.dumps(look), file=load, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--source", type=Path, default=ROOT / "src", help="of another version")
    actions = parser.add_subparsers(required=True)
    kits = actions.add_parser("kits")
    kits.set_defaults(action=make_kits)
    kits.add_argument("job", type=Path)
    kits.add_argument("dir", type=Path)
    kits.add_argument("--servers", nargs="+", required=True, metavar="HOST")
    kits.add_argument("--members", nargs=4, required=True, metavar="HOST")
    kits.add_argument("--server-cores", type=int, default=8)
    kits.add_argument("--hospital-cores", type=int, default=4)
    nodes = actions.add_parser("run")
    nodes.set_defaults(action=run)
    nodes.add_argument("kits", nargs="+", type=Path)
    nodes.add_argument("--records", type=Path, required=True)
    nodes.add_argument("--seconds", type=float, default=math.inf, help="until it ends the nodes")
    nodes.add_argument("--hops", action="store_true", help="for benchmarks/trace/hops.py")
    together = actions.add_parser("together")
    together.set_defaults(action=run_together)
    together.add_argument("job", type=Path)
    together.add_argument("dir", type=Path)
    asked = parser.parse_args()
    asked.action(asked)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # so that the nodes are ended too
    main()
