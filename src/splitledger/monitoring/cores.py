"""Measures how busy the cores are on which this process may run, whoever keeps them busy."""

import contextlib
import os
import time

import psutil

from splitledger.system.control_groups import core_quotas


class Cores:
    def __init__(self) -> None:
        self._allowed = os.sched_getaffinity(0)
        self._usable = min([len(self._allowed), *core_quotas()])
        self._looked_s, self._busy_s = time.monotonic(), self._read_busy_s()
        self._share = 0.0

    def busy_share(self) -> float:
        """Returns a share from 0 to 1, of the time since the last call that could read it."""
        looked_s, busy_s = self._looked_s, self._busy_s
        with contextlib.suppress(OSError):  # a mere gauge must not stop its server
            self._looked_s, self._busy_s = time.monotonic(), self._read_busy_s()
            self._share = (self._busy_s - busy_s) / (self._usable * (self._looked_s - looked_s))
        return min(1.0, max(0.0, self._share))

    def _read_busy_s(self) -> float:
        times = enumerate(psutil.cpu_times(percpu=True))
        own = (of for core, of in times if core in self._allowed)
        return sum(of.user + of.nice + of.system + of.irq + of.softirq + of.steal for of in own)


class OwnThreads:
    """Measures how busy this process keeps the threads that it may compute on, and nothing else."""

    _EVERY_S = 1.0

    def __init__(self, threads: int) -> None:
        self._usable = min([threads, len(os.sched_getaffinity(0)), *core_quotas()])
        self._looked_s, self._busy_s, self._percent = time.monotonic(), time.process_time(), 0

    def busy_percent(self) -> int:
        if (took_s := time.monotonic() - self._looked_s) >= self._EVERY_S:
            share = (time.process_time() - self._busy_s) / (self._usable * took_s)
            self._looked_s, self._busy_s = time.monotonic(), time.process_time()
            self._percent = min(100, 10 * round(10 * share))
        return self._percent
