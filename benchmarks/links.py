"""How well one large hospital fills a long or fast link, with real TCP on one machine. Needs root.

    python -m benchmarks.links --round-trip-ms 80 moving splitledger splitledger:COMMIT

The hospital is at one end of a path (`paths.py`), and four trunk servers with their ledger are at
the other. The contestants take turns. `moving:N` only moves bytes, on N connections.
`flare`, `flower` and `torch-rpc` are the other frameworks, with words as in `python -m benchmarks`.

`--neighbours 2` adds so many smaller hospitals, with 42% of the large one's steps between them,
as at its server in the main job. Only one server can then be reached, so all share its link.
`splitledger:FOLDER` takes a checkout that has been built.

`--shrink 4` divides the link's speed, the kernel's buffers and the batch by four. A payload then
takes as long as before, and a window is as small against the path, but fewer cores are needed.
"""

import argparse
import contextlib
import dataclasses
import functools
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from benchmarks import moving, waits
from benchmarks.heat import BUILD, ROOT
from benchmarks.paths import SERVERS_HOST, Ends, NetworkPath, laid
from benchmarks.product import source_of
from benchmarks.reference import peers_python
from splitledger.config.job import USUAL_BATCH_SIZE
from splitledger.config.node import load_node
from splitledger.system.allocator import preloading_tcmalloc

SERVERS, FIRST_PORT = 4, 7443
STARTING_S = 120
STUDIES, NEIGHBOURS_STUDIES = 1_800_000, 760_000
CORE = [f"{role}-{number}" for role in ("trunk", "ledger") for number in range(SERVERS)]
PROGRAM = [sys.executable, "-m", "splitledger"]


@contextlib.contextmanager
def running(command: list[str], log: Path, **variables: str) -> Iterator[subprocess.Popen[bytes]]:
    with log.open("a") as said:
        process = subprocess.Popen(
            command, stdout=said, stderr=said, env=os.environ | variables, process_group=0
        )
    try:
        yield process
    finally:
        if process.returncode is None:
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def move(ends: Ends, home: Path, connections: str, given: argparse.Namespace) -> str:
    program = [sys.executable, moving.__file__]
    options = [f"--seconds={given.seconds}", f"--connections={connections or 16}"]
    options.append(f"--payload-bytes={moving.PAYLOAD_BYTES // given.shrink}")
    with running([*ends.servers, *program], home / "moving.log"):
        time.sleep(1)
        command = [*ends.hospital, *program, SERVERS_HOST, *options]
        return subprocess.check_output(command, text=True).strip()


def job_of(given: argparse.Namespace) -> str:
    studies = [STUDIES, *(NEIGHBOURS_STUDIES // given.neighbours for _ in range(given.neighbours))]
    return (
        f"studies = {studies}\nin_flight = {given.in_flight}\n"
        f"batch_size = {USUAL_BATCH_SIZE // given.shrink}\n"
        + (f"[network]\ncut_kib = {given.cut_kib}\n" if given.cut_kib else "")
    )


def provide_kits(home: Path, source: str, job: str) -> None:
    (home / "job.toml").write_text(f"trunk_servers = {SERVERS}\n{job}")
    lines = ['job = "job.toml"', "[hosts]", *(f'{name} = "{SERVERS_HOST}"' for name in CORE)]
    (home / "alliance.toml").write_text("\n".join(lines))
    provision = [*PROGRAM, "provision", "alliance.toml", "--dir=alliance", "--trial"]
    environment = os.environ | {"PYTHONPATH": source}
    subprocess.run(provision, cwd=home, env=environment, check=True, capture_output=True)


def until_written(path: Path, log: Path) -> None:
    until_s = time.monotonic() + STARTING_S
    while not (path.exists() and path.stat().st_size):
        if time.monotonic() > until_s:
            sys.exit(f"No step was saved:\n{log.read_text()}")
        time.sleep(0.1)


def train_with(module: str, ends: Ends, home: Path, words: str, given: argparse.Namespace) -> str:
    """Trains with another framework, whose hospital keeps to one server."""
    provide_kits(home, str(ROOT / "src"), job_of(given))
    program = [str(peers_python()), "-m", f"benchmarks.references.{module}"]
    with contextlib.ExitStack() as nodes:
        for role, end in ("trunk", ends.servers), ("hospital", ends.hospital):
            node_file = home / f"alliance/kits/{role}-0/config/{role}-0.toml"
            for name in "flare.key", "flare.pem":  # so that both have one authority
                (Path(load_node(node_file).credentials).parent / name).symlink_to(home / name)
            command = [*end, *program, role, str(node_file), *filter(None, words.split(":"))]
            variables = {"PYTHONPATH": f"{ROOT / 'src'}:{ROOT}", "TP_SOCKET_IFNAME": end[-1]}
            variables |= preloading_tcmalloc()
            nodes.enter_context(running(command, home / f"{role}.log", **variables))
            if module == "flare":
                until_written(home / "flare.pem", home / "trunk.log")
        until_written(history := load_node(node_file).history_path, home / "hospital.log")
        time.sleep(waits.WARMING_S)
        before = history.read_text().count("\n")
        time.sleep(given.seconds)
        steps = history.read_text().count("\n") - before
    return f"{steps / given.seconds:.2f} steps/s"


def trace_alliance(
    ends: list[Ends], home: Path, version: str, job: str, seconds: float
) -> list[Path]:
    """Trains with a hospital at each of the `ends`, and returns their traces."""
    source = str((source_of(version) if version else ROOT) / "src")
    traces = [home / f"steps-{number}.jsonl" for number in range(len(ends))]
    provide_kits(home, source, job)

    def start(end: list[str], name: str, **variables: str) -> None:
        command = [*end, *PROGRAM, "start", str(home / "alliance/kits" / name)]
        variables |= preloading_tcmalloc()
        nodes.enter_context(running(command, home / f"{name}.log", **variables))

    with contextlib.ExitStack() as nodes:
        for name in CORE:
            start(ends[0].servers, name, PYTHONPATH=source)
        traced = f"{source}:{ROOT / 'benchmarks/trace'}"
        for number, trace in enumerate(traces):
            variables = {"PYTHONPATH": traced, "BENCHMARK_TRACE": str(trace)}
            start(ends[number].hospital, f"hospital-{number}", **variables)
        until_written(traces[0], home / "hospital-0.log")
        time.sleep(waits.WARMING_S + seconds)
    return traces


def refused_in(home: Path) -> int:
    return sum(log.read_text().count(" is refused: ") for log in home.glob("hospital-*.log"))


def train(ends: Ends, home: Path, version: str, given: argparse.Namespace) -> str:
    if given.neighbours:
        rule = f"ip rule add ipproto tcp dport {FIRST_PORT + 1}-{FIRST_PORT + SERVERS} unreachable"
        subprocess.run([*ends.hospital, *rule.split()], check=True)
    all_ends = [ends] * (1 + given.neighbours)
    trace, *others = trace_alliance(all_ends, home, version, job_of(given), given.seconds)
    beside = sum(waits.steps_per_s(waits.warm_steps(each)) for each in others if each.exists())
    refused = refused_in(home)
    return f"{waits.in_one_line(trace)}; {refused} refused; {beside:.2f} steps/s beside it"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("contestants", nargs="*", default=["moving", "splitledger"])
    usual = NetworkPath(mbit_s=1000.0, round_trip_ms=80.0)
    for name, value in dataclasses.asdict(usual).items():
        parser.add_argument(f"--{name.replace('_', '-')}", type=type(value), default=value)
    parser.add_argument("--in-flight", type=int, default=4)
    parser.add_argument("--neighbours", type=int, default=0)
    parser.add_argument("--cut-kib", type=int, help="narrows the cut, as for the thin epoch")
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--repeats", type=int, default=3)
    given = parser.parse_args()
    path = NetworkPath(**{name: getattr(given, name) for name in dataclasses.asdict(usual)})
    print(path)
    BUILD.mkdir(exist_ok=True)
    for name in given.contestants * given.repeats:
        contestant, _, variant = name.partition(":")
        other = functools.partial(train_with, contestant.replace("-", "_"))
        run = {"moving": move, "splitledger": train}.get(contestant, other)
        # Not under /tmp, which may be in memory: an fsync must reach a disk.
        with tempfile.TemporaryDirectory(dir=BUILD) as home, laid(path) as ends:
            print(f"{name}: {run(ends, Path(home), variant, given)}", flush=True)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # so that the nodes are ended too
    main()
