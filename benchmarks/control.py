"""What a step costs apart from its arithmetic and its bulk data.

    python -m benchmarks.control --hospitals 40 --servers 16 --rate 180

The processes, sockets, disks and etcd are real, but the network is the simulator's, made of hashes.
Hospitals are of the main job's uneven sizes and begin their steps to a timetable, so that designs
are compared at one rate. If there are more than 40, several share a process.
"""

import argparse
import asyncio
import contextlib
import json
import random
import statistics
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import psutil

from benchmarks.trace import hops
from splitledger.cluster.links import Links
from splitledger.cluster.machine import HOST
from splitledger.cluster.preparation import write_node_files
from splitledger.config.files import write_toml
from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.config.job import USUAL_BATCH_SIZE, Job
from splitledger.config.policy import Policy
from splitledger.hospital.egress import EgressFile
from splitledger.hospital.history_file import HistoryWriter
from splitledger.hospital.metrics import MetricsFiles
from splitledger.hospital.node import Hospital, HospitalPorts
from splitledger.identity.authorities import Authorities
from splitledger.identity.credentials import Credentials
from splitledger.ledger.client import EtcdLedger
from splitledger.ledger.member.process import run_member
from splitledger.monitoring.cores import Cores
from splitledger.node.process import dying_with_us
from splitledger.protocol.entries import Begin
from splitledger.storage.blobs import BlobFiles, BlobStore
from splitledger.storage.files import PartFiles, make_folder, settlement_path
from splitledger.storage.records import SqliteRecords
from splitledger.system.concurrency import Waits, WakefulLoop, now_s
from splitledger.system.descriptors import allow_many_sockets
from splitledger.transport.network import TlsNetwork
from splitledger.trunk.keeper import ServerPorts
from splitledger.trunk.server import TrunkServer
from tests.signing import AUTHORITY, secret_of, voucher_of
from tests.simulation.model import HospitalHashes, Overflows, TrunkHashes

TERMS = Begin("job", "hashes", authority=AUTHORITY)
MOST_HOSPITAL_PROCESSES = 40
WARM_UP_S = 5
STAMP = struct.Struct("d")


class Inline:
    async def run(self, function, *args):
        return function(*args)


class Timetable:
    """A hospital's workers. They hold each step back until it is due, and time its decision."""

    def __init__(self, every_s: float, latencies: Path) -> None:
        self._every_s = every_s
        self._due_s = now_s() + random.uniform(0, every_s)
        self._latencies = latencies.open("a", buffering=1)

    async def run(self, function, *args):
        match function.__name__:
            case "begin_pass":
                self._due_s = max(self._due_s + self._every_s, now_s() - self._every_s)
                await asyncio.sleep(self._due_s - now_s())
            case "finish":
                return function(*args) + STAMP.pack(now_s())
            case "apply":
                (finished_s,) = STAMP.unpack(args[1][-STAMP.size :])
                print(now_s(), now_s() - finished_s, file=self._latencies)
        return function(*args)


async def serve(folder: RunFolder, name: str, _rate: float) -> None:
    config, waits = folder.node(name), Waits()
    state, credentials = make_folder(folder.state(name)), Credentials(folder.credentials(name))
    members = [member.client for member in config.members.values()]
    ports = ServerPorts(
        network=TlsNetwork(credentials, config.servers, config.listen),
        ledger=EtcdLedger(random.sample(members, len(members)), credentials.client_context()),
        records=SqliteRecords(state, waits),
        blobs=BlobStore(BlobFiles(state)),
        parts=PartFiles(state, waits),
        passes=Inline(),
        rounds=Inline(),
        waits=waits,
        busy_share=Cores().busy_share,
    )
    await TrunkServer(
        name, config.run, folder.job(), TERMS, TrunkHashes(Overflows()), 4, ports
    ).run()


async def train(folder: RunFolder, name: str, rate: float) -> None:
    config, job, waits = folder.node(name), folder.job(), Waits()
    state, credentials = make_folder(folder.state(name)), Credentials(folder.credentials(name))
    workers = Timetable(job.total_steps / job.steps_of(name) / rate, state / "latencies")
    ports = HospitalPorts(
        network=TlsNetwork(credentials, config.servers),
        records=SqliteRecords(state, waits),
        parts=PartFiles(state, waits),
        settlements=PartFiles(state, waits, settlement_path),
        history=HistoryWriter(folder.history(name), waits),
        metrics=MetricsFiles(state, waits),
        egress=EgressFile(config.egress_path, credentials.secret(), waits),
        passes=workers,
        updates=workers,
        waits=waits,
        chance=random.Random(),
    )
    model = HospitalHashes(job, name, Overflows())
    own = secret_of(name), voucher_of(name, config.run)
    await Hospital(name, config.run, job, TERMS, model, *own, ports, Policy()).run()


async def keep_ledger(folder: RunFolder, name: str, _rate: float) -> None:
    await run_member(folder.node(name))


async def run_nodes(folder: RunFolder, names: list[str], rate: float) -> None:
    run = {"t": serve, "h": train, "l": keep_ledger}[names[0][0]]
    await asyncio.gather(*(run(folder, name, rate) for name in names))


@contextlib.contextmanager
def alliance(job: Job, folder: RunFolder, *options: str) -> Iterator[dict[str, list[int]]]:
    """Yields the IDs of its processes, by role. Each is given the `options`."""
    write_toml(folder.job_file, job)
    make_folder(folder.launcher)  # or the members would keep calling a `serve` that is not there
    authorities = Authorities.found(folder.authorities)
    for name in (*job.nodes, OPERATOR):
        authorities.issue(name, folder.credentials(name), [HOST])
    with Links(job, folder) as links:
        write_node_files(job, "control", folder, links)

        def start(*names: str) -> int:
            command = [sys.executable, "-m", "benchmarks.control", *options]
            command += [f"--dir={folder.root}", "--nodes", *names]
            process = subprocess.Popen(command, preexec_fn=dying_with_us())
            links.callback(process.wait)
            links.callback(process.kill)
            return process.pid

        hosts = min(len(job.hospitals), MOST_HOSPITAL_PROCESSES)
        yield {
            "ledger": [start(name) for name in job.members],
            "trunk": [start(name) for name in job.servers],
            "hospital": [start(*job.hospitals[first::hosts]) for first in range(hosts)],
        }


def usage(pid: int) -> tuple[float, float]:
    """CPU seconds and resident MiB, with those of a member's etcd."""
    family = [psutil.Process(pid), *psutil.Process(pid).children()]
    cpu_s = sum(sum(process.cpu_times()[:2]) for process in family)
    return cpu_s, sum(process.memory_info().rss for process in family) / 2**20


def measure(folder: RunFolder, pids: dict[str, list[int]], seconds: float) -> dict[str, object]:
    began_s = time.monotonic()
    before = {role: [usage(pid) for pid in each] for role, each in pids.items()}
    time.sleep(seconds)
    after = {role: [usage(pid) for pid in each] for role, each in pids.items()}
    ended_s = time.monotonic()
    paths = folder.root.glob("nodes/*/latencies")
    lines = (map(float, line.split()) for path in paths for line in path.read_text().splitlines())
    latencies_s = [took_s for at_s, took_s in lines if began_s <= at_s < ended_s]
    cuts_s = statistics.quantiles(latencies_s, n=100)
    cpu_s = {
        role: [end[0] - start[0] for start, end in zip(before[role], after[role], strict=True)]
        for role in pids
    }
    cpu_ms = {role: 1000 * sum(each) / len(latencies_s) for role, each in cpu_s.items()}
    return {
        "steps_per_s": round(len(latencies_s) / (ended_s - began_s)),
        "decided_ms": {"p50": round(1000 * cuts_s[49]), "p99": round(1000 * cuts_s[98])},
        "busiest_cores": {role: round(max(each) / seconds, 2) for role, each in cpu_s.items()},
        "median_server_cores": round(statistics.median(cpu_s["trunk"]) / seconds, 2),
        "most_rss_mib": {role: round(max(rss for _, rss in each)) for role, each in after.items()},
        "cpu_ms_a_step": {role: round(each, 1) for role, each in cpu_ms.items()},
        "in_all": round(sum(cpu_ms.values()), 1),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hospitals", type=int, default=40)
    parser.add_argument("--servers", type=int, default=16)
    parser.add_argument("--rate", type=float, default=180, help="steps a second, of all hospitals")
    parser.add_argument("--seconds", type=float, default=15, help="of each measurement")
    parser.add_argument("--repeats", type=int, default=1, help="measurements, one after another")
    parser.add_argument("--dir", type=Path, help="a folder on the disk that is to be used")
    parser.add_argument("--hops", action="store_true", help="time each hop from vote to news")
    parser.add_argument("--nodes", nargs="+", help=argparse.SUPPRESS)
    options = parser.parse_args()
    allow_many_sockets()
    if options.nodes:
        if options.hops:
            hops.record_in(options.dir)
        with asyncio.Runner(loop_factory=WakefulLoop) as runner:
            runner.run(run_nodes(RunFolder(options.dir), options.nodes, options.rate))
        return
    shares = [(index / max(1, options.hospitals - 1)) ** 1.7 for index in range(options.hospitals)]
    studies = tuple(USUAL_BATCH_SIZE * round(625 + 5000 * share) for share in shares)
    job = Job(studies=studies, epochs=10, trunk_servers=options.servers)
    for_nodes = [f"--rate={options.rate}", *["--hops"] * options.hops]
    with (
        tempfile.TemporaryDirectory(dir=options.dir) as root,
        alliance(job, folder := RunFolder(Path(root)), *for_nodes) as pids,
    ):
        notes = [folder.state(name) / "latencies" for name in job.hospitals]
        while not all(path.exists() and path.stat().st_size for path in notes):
            if any(child.status() == psutil.STATUS_ZOMBIE for child in psutil.Process().children()):
                sys.exit("A node has stopped.")
            time.sleep(0.5)
        time.sleep(WARM_UP_S)
        for _ in range(options.repeats):
            print(json.dumps(measure(folder, pids, options.seconds)), flush=True)
        if options.hops:
            print(hops.table([folder.root]))


if __name__ == "__main__":
    main()
