"""Starts a reference's nodes, with the addresses and credentials that splitledger's would have.

A reference trains without end, with every hospital always at work, and is timed once all are. So it
pays for no start, no tail of a few large sites, and no final snapshot. Its nodes keep to the cores
that splitledger's would, unless it is given the word `unpinned`.
"""

import json
import os
import statistics
import subprocess
import sys
import venv
from pathlib import Path

from msgspec.structs import replace

from benchmarks.heat import BUILD, Heat, Result
from splitledger.cluster.links import Links
from splitledger.cluster.machine import cores_for
from splitledger.cluster.preparation import prepared, write_node_files
from splitledger.system.allocator import preloading_tcmalloc

_PEERS, _REQUIREMENTS = BUILD / "peers", Path(__file__).with_name("requirements.txt")
_WARM_STEPS = 8  # of every hospital, before the clock starts


def run_unsplit(heat: Heat, words: list[str]) -> Result:
    studies = (max(heat.job.founding.values()),) * len(os.sched_getaffinity(0))
    heat.job = replace(heat.job, studies=studies)
    return _run(heat, sys.executable, "unsplit", [*words, "unpinned"], servers=False)


def run_bare(heat: Heat, words: list[str]) -> Result:
    return _run(heat, sys.executable, "bare", words)


def run_peer(module: str, heat: Heat, words: list[str]) -> Result:
    return _run(heat, peers_python(), module, words)


def peers_python() -> Path:
    """The other frameworks pin libraries of their own, so they are installed apart."""
    python, installed = _PEERS / "bin/python", _PEERS / "installed"
    if not installed.exists() or installed.read_text() != _REQUIREMENTS.read_text():
        venv.create(_PEERS, with_pip=True)
        subprocess.run([python, "-m", "pip", "install", "-q", "-r", _REQUIREMENTS], check=True)
        installed.write_text(_REQUIREMENTS.read_text())
    return python


def _run(
    heat: Heat, python: str | Path, module: str, words: list[str], servers: bool = True
) -> Result:
    folder, endless = heat.folder, replace(heat.job.training, schedule="constant")
    heat.write_job(replace(heat.job, training=endless))
    with prepared(heat.job_file, folder) as (job, memory), Links(job, folder) as links:
        write_node_files(job, memory.run, folder, links)
        for role, names in (("trunk", job.servers if servers else []), ("hospital", job.hospitals)):
            for name in names:
                command = python, "-m", f"benchmarks.references.{module}", role
                node = heat.start(*command, folder.node_file(name), *words, **preloading_tcmalloc())
                if "unpinned" not in words:
                    os.sched_setaffinity(node.pid, cores_for(name, job))
        heat.until(lambda: sum(steps >= _WARM_STEPS for steps in heat.saved()) == len(job.studies))
        return heat.time_stretch() | {"loss": _losses(heat)}


def _losses(heat: Heat) -> dict[str, float]:
    """The mean of each hospital's first fifth of steps, and of its last."""
    first, last = [], []
    for hospital in heat.job.hospitals:
        lines = heat.folder.history(hospital).read_text().split("\n")[:-1]
        losses, fifth = [json.loads(line)["loss"] for line in lines], len(lines) // 5
        first += losses[:fifth]
        last += losses[-fifth:]
    return {"first": statistics.fmean(first), "last": statistics.fmean(last)}
