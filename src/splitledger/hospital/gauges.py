"""Writes metrics to a file for node_exporter, so that a hospital needs no listening port."""

import asyncio
import logging
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from pathlib import Path

from splitledger.config.node import NodeConfig
from splitledger.config.timing import METRICS_EVERY_S
from splitledger.hospital.metrics import MetricsFiles
from splitledger.hospital.state import HospitalState
from splitledger.monitoring.metrics import Metrics
from splitledger.storage.files import write_durably
from splitledger.system.concurrency import Waits
from splitledger.transport.trust import Trust

log = logging.getLogger(__name__)


def write_metrics(path: Path, exposition: bytes) -> None:
    try:
        # node_exporter runs as another user, so the folder must limit who reads the file.
        write_durably(path, exposition, mode=0o644)
    except OSError as error:
        log.warning("could not write the metrics to %s: %s", path, error.strerror)


def of_the_site(name: str, run: str, trust: Trust, waits: Waits, is_done: bool) -> Metrics:
    """Returns the metrics that a hospital has between jobs too."""
    metrics = Metrics("splitledger_site", run=run, hospital=name)
    metrics.gauge("written_timestamp_seconds", "When this file was written", time.time())
    metrics.gauge("done", "1 if the hospital has no job to finish", is_done)
    metrics.gauge("stays", "1 if the hospital is to keep running after its job", False)
    metrics.gauge("waiting", "1 if the hospital is waiting", bool(waits.describe()))
    expires = trust.own.expires.timestamp()
    metrics.gauge("certificate_expiry_timestamp_seconds", "When the certificate expires", expires)
    return metrics


def add_progress(
    metrics: Metrics, saved: int, total: int, is_paused: bool, back_s: int = 0
) -> None:
    metrics.gauge("back_timestamp_seconds", "When its hours begin, or 0 within them", back_s)
    metrics.gauge("job_steps", "This hospital's steps in the job", total)
    metrics.gauge("saved_steps", "Saved steps applied to the weights", saved)
    metrics.gauge("paused", "1 if the operator has paused the run", is_paused)


@dataclass
class Gauges:
    _path: Path
    _config: NodeConfig
    _state: HospitalState
    _told: Mapping[str, int]  # the history's events since the start
    _latest: MetricsFiles
    _trust: Trust
    _waits: Waits
    _back_s: Callable[[], int] = int  # when its hours begin, or 0 within them

    async def keep_writing(self) -> None:
        """And once more at the end, so that a hospital that is done does not look dead."""
        try:
            while True:
                await asyncio.to_thread(write_metrics, self._path, self._exposition())
                await asyncio.sleep(METRICS_EVERY_S)
        finally:
            write_metrics(self._path, self._exposition())

    def _exposition(self) -> bytes:
        state, latest, config = self._state, self._latest, self._config
        metrics = of_the_site(config.name, config.run, self._trust, self._waits, state.scored)
        add_progress(
            metrics, state.batches.saved, state.batches.total, state.paused, self._back_s()
        )
        for event in ("submitted", "saved", "refused"):
            metrics.counter(
                "steps", "Steps since the process started", self._told[event], event=event
            )
        if latest.loss is not None:
            metrics.gauge("loss", "The loss of the last saved step", latest.loss)
        if latest.scores and latest.scores.mean is not None:
            words = "The latest held-out score. The node's log lists the findings that it covers"
            metrics.gauge(latest.scores.metric.lower(), words, latest.scores.mean)
        return metrics.exposition()
