"""Small alliances of real processes, for tests.

    run = train(tmp_path, "studies = [320, 640]", event(0.5, "kill", "trunk-0", for_s=1))
    run.assert_promises_kept()

To start nodes another way, or to strike at them while they train, use the launcher itself:

    async with launch(write_job(tmp_path, ...), tmp_path / "run", command) as cluster:
        await cluster.until_saved(5)
        cluster.nodes["trunk-0"].signal(signal.SIGKILL)  # it is started again
        await cluster.finish()
    Run(cluster.folder).assert_promises_kept()
"""

import contextlib
import itertools
import json
import math
import os
import resource
import secrets
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psutil

from splitledger.config.folder import RunFolder
from splitledger.console.report.figures import write_report
from splitledger.jobs.children import _is_in, group_of

SPLITLEDGER = [sys.executable, "-m", "splitledger"]


def splitledger(*arguments: object, status: int | None = 0) -> subprocess.CompletedProcess[str]:
    """Runs a command, and checks its exit status unless that is None."""
    done = subprocess.run([*SPLITLEDGER, *map(str, arguments)], capture_output=True, text=True)
    assert status in (None, done.returncode), done.stdout + done.stderr
    assert "Traceback" not in done.stderr, done.stderr
    return done


def own_subnet() -> str:
    """Returns three numbers of a loopback address, which no other worker of this suite can draw."""
    worker = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    return f"127.{1 + worker % 25 + 25 * secrets.randbelow(10)}.{secrets.randbelow(250)}"


def event(at: float, action: str, target: str | None = None, for_s: float = 0) -> str:
    aim = f'target = "{target}"\nfor_s = {for_s}' if target else ""
    return f'[[event]]\nat = {at}\naction = "{action}"\n{aim}'


def write_job(home: Path, *lines: str) -> Path:
    """Unless the lines have a `[data]` table, few studies are held out, so scoring is quick.

    Unless they speak of `lease_s`, it is 10 s, as a measured lease could outlast a test's faults.
    """
    text = "\n".join(lines)
    text = text if "lease_s" in text else f"lease_s = 10\n{text}"
    path = home / "job.toml"
    path.write_text(text if "[data]" in text else f"{text}\n[data]\nheld_out = 64\n")
    return path


def train(home: Path, *lines: str) -> "Run":
    """Runs the job that these lines make up to its end, in `home / "run"`."""
    splitledger("run", write_job(home, *lines), "--dir", home / "run")
    return Run(RunFolder(home / "run"))


def wait_until(condition: Callable[[], object], within_s: float = 300) -> None:
    deadline_s = time.monotonic() + within_s
    while not condition():
        assert time.monotonic() < deadline_s, "it never happened"
        time.sleep(0.05)


def signal_group(leader: int, number: signal.Signals) -> None:
    """Returns once a SIGSTOP or a SIGKILL has reached every thread of every process of the group.

    `os.killpg` returns before that. A SIGSTOP waits for one thread to get a core, and the others
    work on meanwhile. A killed leader can be reaped while its children still hold ports and locks.
    """
    states = {signal.SIGSTOP: "TtZX", signal.SIGKILL: "ZX"}.get(number)  # of proc(5)
    deadline_s = time.monotonic() + 300
    with contextlib.suppress(ProcessLookupError):
        os.killpg(leader, number)
        while states and not all(_is_in(states, pid) for pid in group_of(leader)):
            assert time.monotonic() < deadline_s, f"{number.name} never took effect"
            time.sleep(0.002)
            os.killpg(leader, number)


@contextlib.contextmanager
def without_descriptors(*pids: int) -> Iterator[None]:
    """These processes keep the files and sockets that they have, and can open no other."""
    limits = {pid: resource.prlimit(pid, resource.RLIMIT_NOFILE) for pid in pids}
    try:
        for pid, (_, hard) in limits.items():
            resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, hard))
        yield
    finally:
        for pid, limit in limits.items():
            with contextlib.suppress(ProcessLookupError):
                resource.prlimit(pid, resource.RLIMIT_NOFILE, limit)


def is_alive(process: psutil.Process) -> bool:
    """A process shows as a zombie once its first thread ends, while others still hold its files."""
    with contextlib.suppress(psutil.NoSuchProcess):
        is_zombie = process.status() == psutil.STATUS_ZOMBIE
        return process.is_running() and (not is_zombie or process.num_threads() > 1)
    return False


@dataclass(frozen=True)
class Run:
    folder: RunFolder

    @property
    def report(self) -> dict[str, Any]:
        if not self.folder.report.exists():
            write_report(self.folder)
        return json.loads(self.folder.report.read_text())

    def history(self, hospital: str, event: str | None = None) -> list[dict[str, Any]]:
        path = self.folder.history(hospital)
        whole_lines = path.read_text().split("\n")[:-1] if path.exists() else []
        return [line for line in map(json.loads, whole_lines) if event in (None, line["event"])]

    def longest_gap_s(self, hospital: str, start: float, end: float) -> float:
        """Between saved steps, of the gaps that lie at least partly in this span."""
        saves = [line["time"] for line in self.history(hospital, "saved")]
        before = max((time for time in saves if time <= start), default=start)
        within = [before, *(time for time in saves if start < time < end), end]
        return max(later - earlier for earlier, later in itertools.pairwise(within))

    def first_new_save(self, hospital: str, after: float) -> float:
        """When it was first told that a step which it submitted after this time was saved."""
        new = {
            each["step_id"] for each in self.history(hospital, "submitted") if each["time"] > after
        }
        saves = (line["time"] for line in self.history(hospital, "saved") if line["step_id"] in new)
        return min(saves, default=math.inf)

    def steps(self) -> list[dict[str, Any]]:
        """The decided steps, in log order."""
        printed = splitledger("log", self.folder.root, "--json").stdout
        return [json.loads(line) for line in printed.splitlines()]

    def said_by(self, node: str) -> str:
        return self.folder.log(node).read_text()

    def assert_promises_kept(self) -> None:
        """`verify` is clean, and replay gives the weights of every party still in the run."""
        splitledger("verify", self.folder.root)
        parties = json.loads(splitledger("replay", self.folder.root, "--json").stdout)
        job, later = self.folder.job(), self.report["admitted"] + self.report["added_servers"]
        assert parties.keys() == {*job.hospitals, *job.servers, *later} - {
            *self.report["retired"],
            *self.report["drained"],
        }
        assert all(each["live"] == each["replayed"] for each in parties.values()), parties


def consent_to_pruning(place: Path) -> None:
    """Edits the job file of a run's folder or a kit, as a site without a mirror would."""
    path = RunFolder(place).job_file
    path.write_text(path.read_text().replace("prune_unmirrored = false", "prune_unmirrored = true"))
