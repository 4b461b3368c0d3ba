"""The file of metrics at a hospital under `serve`, which lasts longer than any job's process.

The process of the running job writes a file beside it. `serve` passes that on while it is fresh,
and otherwise says how the hospital stands without one. So the file ages only if `serve` is down.
"""

import asyncio
import contextlib
import re
import threading
import time
from dataclasses import dataclass
from pathlib import Path

from splitledger.config.timing import METRICS_EVERY_S
from splitledger.hospital.gauges import add_progress, of_the_site, write_metrics
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.protocol.queue import Queued
from splitledger.system.concurrency import Waits
from splitledger.transport.trust import Trust

_STAYS = re.compile(rb"^(splitledger_site_stays\{.*\}) .*$", re.MULTILINE)
_WRITING = threading.Lock()


@dataclass
class SiteGauges:
    _path: Path
    _copy: QueueReplica
    _trust: Trust
    _waits: Waits

    def file_of_the_process(self) -> Path:
        """node_exporter passes over it, as its name does not end with `.prom`."""
        return self._path.with_name(f"{self._path.name}.job")

    async def write(self, running: Queued | None, is_done: bool = False) -> None:
        """Only `start` is ever done, as it exits with its job."""
        run = (running or self._copy.queue.first).run
        told = await asyncio.to_thread(self._told_of, run) if running or is_done else None
        told = told or self._without_a_process(run, running)
        exposition = told if is_done else _STAYS.sub(rb"\1 1.0", told)

        def write() -> None:
            with _WRITING:  # as a write that was cancelled goes on in its thread
                write_metrics(self._path, exposition)

        await asyncio.to_thread(write)

    def _without_a_process(self, run: str, running: Queued | None) -> bytes:
        name = self._copy.config.name
        metrics = of_the_site(name, run, self._trust, self._waits, is_done=not running)
        if running and name in running.job.hospitals:  # and its process cannot start, or is slow to
            add_progress(metrics, 0, running.job.steps_of(name), is_paused=False)
        return metrics.exposition()

    def _told_of(self, run: str) -> bytes | None:
        with contextlib.suppress(FileNotFoundError):
            told = (path := self.file_of_the_process()).read_bytes()
            is_fresh = time.time() - path.stat().st_mtime < 3 * METRICS_EVERY_S
            if is_fresh and f'run="{run}"'.encode() in told:
                return told
        return None
