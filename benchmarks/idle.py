"""Measures the share of a core that each node of an alliance takes between jobs.

    python -m benchmarks.idle DIR [--servers 3] [--hospitals 1] [--seconds 30] [--floor]

It trains one tiny job in DIR, unless an earlier call has. So two versions can take turns on one
folder. `--floor` then also pauses everything but the four etcds, which shows what those cost by
themselves.
"""

import argparse
import json
import os
import signal
import time
from pathlib import Path

import psutil

from benchmarks import processor
from splitledger.config.folder import load_kit
from tests.alliance.kits import Kits
from tests.clusters import splitledger, wait_until

SETTLING_S = 20  # between looks at whether the nodes have checked the finished job


def cpu_s(process: psutil.Process) -> float:
    """Reads the process's own clock, as the kernel's ticks are too coarse for this."""
    return time.clock_gettime(~process.pid << 3 | 2)


def shares(processes: dict[str, psutil.Process], seconds: float) -> str:
    before = {name: cpu_s(each) for name, each in processes.items()}
    time.sleep(seconds)
    by_role: dict[str, list[str]] = {}
    for name, each in processes.items():
        share = f"{(cpu_s(each) - before[name]) / seconds:.2%}"
        by_role.setdefault(name.partition("-")[0], []).append(share)
    return "\n".join(f"{role:<10}{' '.join(figures)}" for role, figures in by_role.items())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("home", type=Path)
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--hospitals", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--floor", action="store_true")
    given = parser.parse_args()
    given.home.mkdir(parents=True, exist_ok=True)
    lines = f"studies = {[8] * given.hospitals}", f"trunk_servers = {given.servers}"
    with Kits(given.home, *lines, "batch_size = 4") as kits:
        if not kits.root.exists():
            kits.provision("--trial")
        kits.start(*kits.job.nodes, command="serve")
        nodes = {name: psutil.Process(each.pid) for name, each in kits.processes.items()}
        members = {name: nodes[name] for name in kits.job.members}

        def is_idle() -> bool:
            time.sleep(SETTLING_S)
            jobs = json.loads(splitledger("jobs", kits.root, "--json", status=None).stdout or "[]")
            is_quiet = all(len(e.children()) == (name in members) for name, e in nodes.items())
            waiting = (Path(load_kit(kits.kit(name)).state, "waiting") for name in members)
            is_over = [job["state"] for job in jobs] == ["finished"]
            return is_over and is_quiet and not any(map(Path.exists, waiting))

        wait_until(is_idle, within_s=900)
        time.sleep(2 * SETTLING_S)  # a node rests only after a while
        etcds = {f"etcd-{name}": each.children()[0] for name, each in members.items()}
        print(processor.described(), shares(nodes | etcds, given.seconds), sep="\n", flush=True)
        if given.floor:
            for each in nodes.values():
                os.kill(each.pid, signal.SIGSTOP)
            print(f"with no caller:\n{shares(etcds, given.seconds)}")


if __name__ == "__main__":
    main()
