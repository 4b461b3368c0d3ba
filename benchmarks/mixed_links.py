"""How much of its own link each hospital gets, in one job with unlike links. Needs root.

    python -m benchmarks.mixed_links moving splitledger splitledger:COMMIT

Each `--links` word is a hospital: its link's Mbit/s, its round trip in ms, and its studies. The
contestants are as in `links.py`, and `moving` is plain TCP on 16 connections of every link at once.
"""

import argparse
import contextlib
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from benchmarks import moving, waits
from benchmarks.heat import BUILD
from benchmarks.links import refused_in, running, trace_alliance
from benchmarks.paths import SERVERS_HOST, Ends, NetworkPath, all_laid


def move(ends: list[Ends], home: Path, seconds: float) -> list[str]:
    program = [sys.executable, moving.__file__]
    options = [SERVERS_HOST, f"--seconds={seconds}", "--connections=16"]
    with running([*ends[0].servers, *program], home / "moving.log"), contextlib.ExitStack() as ran:
        time.sleep(1)
        commands = ([*end.hospital, *program, *options] for end in ends)
        movers = [ran.enter_context(subprocess.Popen(e, stdout=subprocess.PIPE)) for e in commands]
        return [mover.communicate()[0].decode().strip() for mover in movers]


def train(ends: list[Ends], home: Path, version: str, job: str, seconds: float) -> list[str]:
    traces = trace_alliance(ends, home, version, job, seconds)
    lines = [waits.in_one_line(each) if each.exists() else "no step" for each in traces]
    return [*lines, f"{refused_in(home)} refused"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("contestants", nargs="*", default=["moving", "splitledger"])
    usual = ["1000:20:180000", "100:40:60000", "25:80:20000"]
    parser.add_argument("--links", nargs="+", default=usual)
    parser.add_argument("--loss-percent", type=float, default=0.1)
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument("--repeats", type=int, default=3)
    given = parser.parse_args()
    links = [[*map(int, link.split(":"))] for link in given.links]
    paths = [NetworkPath(*link[:2], loss_percent=given.loss_percent) for link in links]
    job = f"studies = {[link[2] for link in links]}\n"
    BUILD.mkdir(exist_ok=True)
    for name in given.contestants * given.repeats:
        contestant, _, version = name.partition(":")
        with tempfile.TemporaryDirectory(dir=BUILD) as home, all_laid(paths) as ends:
            if contestant == "moving":
                lines = move(ends, Path(home), given.seconds)
            else:
                lines = train(ends, Path(home), version, job, given.seconds)
        print(f"{name}:", *lines, sep="\n    ", flush=True)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # so that the nodes are ended too
    main()
