"""What replication and rounds cost, and whether they fall on any one server.

    python -m benchmarks.rounds --servers 16 --blocks 63 --steps 1500   # a trunk of 28 MB
    python -m benchmarks.rounds --servers 64 --blocks 3 --steps 20000   # of 1.3 MB

The cluster is the real one, but its network (`heavy.py`) gives it little else to do. So it goes as
fast as it can copy gradients and close rounds, which is harsher than any real network.
"""

import argparse
import json
import statistics
import sys
import tempfile
from pathlib import Path

import psutil

from benchmarks.heat import ROOT, STEADY_SHARES, Heat, Result
from splitledger.audit.log import read_facts
from splitledger.config.folder import RunFolder
from splitledger.config.job import USUAL_BATCH_SIZE, Data, Job
from splitledger.config.network import NetworkChoice
from splitledger.config.training import Training


def servers_cpu_s(launcher: int) -> list[float]:
    children = psutil.Process(launcher).children(recursive=True)
    return [sum(child.cpu_times()[:2]) for child in children if "trunk" in child.cmdline()]


def measure(heat: Heat) -> Result:
    command, root = (sys.executable, "-P", "-m", "splitledger"), heat.folder.root
    training = heat.start(*command, "run", heat.job_file, "--dir", root)
    first, last = (share * heat.job.total_steps for share in STEADY_SHARES)
    heat.until(lambda: sum(heat.saved()) >= first)
    before = servers_cpu_s(training.pid)
    result = heat.time_job()
    after, rate = servers_cpu_s(training.pid), result["steady_steps_per_s"]
    heat.finish(training)
    report = json.loads(heat.folder.report.read_text())
    cores = [
        (end - start) * rate / (last - first) for start, end in zip(before, after, strict=True)
    ]
    return {
        "steps_per_s": round(rate, 1),
        "cpu_ms_a_step": {stage: round(ms, 1) for stage, ms in result["cpu_ms_by_stage"].items()},
        "server_cores": {"p50": round(statistics.median(cores), 2), "max": round(max(cores), 2)},
        "mean_round_steps": round(heat.job.total_steps / read_facts(heat.folder).state.version),
        **{key: report[key] for key in ("staleness_steps", "step_latency_s", "refused_steps")},
        "peak_trunk_rss_mib": report["peak_trunk_rss_mib"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--hospitals", type=int, default=40)
    parser.add_argument("--in-flight", type=int, default=4)
    parser.add_argument("--servers", type=int, default=16)
    parser.add_argument("--blocks", type=int, default=63, help="of 0.44 MB each")
    parser.add_argument("--steps", type=int, default=1500)
    parser.add_argument("--source", type=Path, default=ROOT, help="another checkout to measure")
    options = parser.parse_args()
    job = Job(
        studies=(USUAL_BATCH_SIZE * (options.steps // options.hospitals),) * options.hospitals,
        in_flight=options.in_flight,
        trunk_servers=options.servers,
        trunk_memory_mib=4096,
        data=Data(held_out=USUAL_BATCH_SIZE),
        training=Training(round_steps=max(32, 2 * options.servers)),  # as in a long job
        network=NetworkChoice(build="benchmarks.heavy:build", options={"blocks": options.blocks}),
    )
    (ROOT / "build").mkdir(exist_ok=True)
    with (
        tempfile.TemporaryDirectory(dir=ROOT / "build") as home,
        Heat(job, RunFolder(Path(home, "run")), 0, options.source.absolute()) as heat,
    ):
        print(json.dumps(measure(heat)))


if __name__ == "__main__":
    main()
