"""One run of one contestant: its folder, its processes, and the clock that all are timed by.

Every contestant's hospitals write histories as splitledger's do, and are timed from those.
"""

import contextlib
import math
import os
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import psutil
import tomli_w
from msgspec import to_builtins

from benchmarks import meter
from splitledger.config.folder import RunFolder
from splitledger.config.job import Job
from splitledger.errors import FatalError

ROOT = Path(__file__).parent.parent
BUILD = ROOT / "build"
STEADY_SHARES = 0.2, 0.8  # of a job's steps: between them, every hospital is at work
_STALL_S = 180.0  # without a saved step

Result = dict[str, Any]


@dataclass
class Heat:
    job: Job
    folder: RunFolder
    seconds: float  # for a contestant that trains without end
    replay: bool = False
    source: Path = ROOT
    _processes: list[subprocess.Popen[bytes]] = field(default_factory=list)
    _saved: dict[Path, tuple[int, int]] = field(default_factory=dict)  # bytes read, and steps

    def __enter__(self) -> "Heat":
        self._probes.mkdir(parents=True)
        self.write_job(self.job)
        return self

    def __exit__(self, *_: object) -> None:
        for process in list(meter.family(self._pids)):
            with contextlib.suppress(psutil.Error):
                process.kill()
        for child in self._processes:
            child.wait()

    @property
    def job_file(self) -> Path:
        return self.folder.root.with_suffix(".toml")

    @property
    def log(self) -> Path:
        return self.folder.root.with_suffix(".log")

    def write_job(self, job: Job) -> None:
        """Without the defaults, among which are keys that an earlier commit does not know."""
        self.job = job
        self.job_file.write_text(
            tomli_w.dumps(_unlike(to_builtins(job), to_builtins(Job(studies=(1,)))))
        )

    def start(self, *command: object, **environment: str) -> subprocess.Popen[bytes]:
        path = os.pathsep.join(map(str, [self.source / "src", ROOT / "benchmarks/probe", ROOT]))
        environment |= {"PYTHONPATH": path, "BENCHMARK_PROBE": str(self._probes)}
        with self.log.open("ab") as log:
            process = subprocess.Popen(
                list(map(str, command)), stdout=log, stderr=log, env=os.environ | environment
            )
        self._processes.append(process)
        return process

    def finish(self, process: subprocess.Popen[bytes]) -> None:
        """An audit saves no steps, so it is given as long as it takes."""
        self.until(lambda: process.poll() == 0, math.inf)

    def saved(self) -> list[int]:
        """How many steps each hospital has saved so far."""
        for path in (self.folder.root / "history").glob("*.jsonl"):
            offset, steps = self._saved.get(path, (0, 0))
            with path.open("rb") as history:
                history.seek(offset)
                lines = history.read().rpartition(b"\n")[0]
            self._saved[path] = offset + len(lines), steps + lines.count(b'"saved"')
        return [steps for _, steps in self._saved.values()]

    def until(self, condition: Callable[[], object], stall_s: float = _STALL_S) -> None:
        saved, moved_s = 0, time.monotonic()
        while not condition():
            time.sleep(0.1)
            if saved < (saved := sum(self.saved())):
                moved_s = time.monotonic()
            if any(each.poll() for each in self._processes) or time.monotonic() > moved_s + stall_s:
                words = self.log.read_text(errors="replace")[-1500:]
                raise FatalError(f"The run failed or stalled. {self.log} ends:\n{words}")

    def time_job(self) -> Result:
        """The speed and the cost of the middle of a job."""
        first, last = (share * self.job.total_steps for share in STEADY_SHARES)
        self.until(lambda: sum(self.saved()) >= first)
        return self._time_until(lambda: sum(self.saved()) >= last)

    def time_stretch(self) -> Result:
        end_s = time.monotonic() + self.seconds
        return self._time_until(lambda: time.monotonic() >= end_s)

    def _time_until(self, is_over: Callable[[], bool]) -> Result:
        began_s, steps, before = self._reading()
        self.until(is_over)
        ended_s, more_steps, spent = self._reading()
        steps = max(1, more_steps - steps)
        for key in spent:
            spent[key] = (spent[key] - before[key]) * 1000 / steps
        threads = meter.by_thread(spent)
        return {
            "steady_steps_per_s": steps / (ended_s - began_s),
            "cpu_ms": sum(sum(modes.values()) for modes in threads.values()),
            "loopback_mib": spent["loopback", "", ""] / 1000 / 2**20,
            "cpu_ms_by_thread": threads,
            "cpu_ms_by_stage": meter.by_stage(spent),
            "peak_rss_mib": meter.peak_rss_mib(self._pids),
        }

    def _reading(self) -> tuple[float, int, meter.Spent]:
        return time.monotonic(), sum(self.saved()), meter.read(self._pids, self._probes)

    @property
    def _probes(self) -> Path:
        return self.folder.root.with_suffix(".probes")

    @property
    def _pids(self) -> list[int]:
        return [process.pid for process in self._processes if process.poll() is None]


def _unlike(table: dict[str, Any], usual: dict[str, Any]) -> dict[str, Any]:
    return {
        key: _unlike(value, usual.get(key, {})) if isinstance(value, dict) else value
        for key, value in table.items()
        if value != usual.get(key)
    }
