"""How a run stands, for whoever watches: a live bar on a terminal, and plain lines elsewhere."""

import asyncio
import collections
import datetime
import io
import logging
import sys
from typing import Any

from rich.console import Console, Group
from rich.live import Live
from rich.progress_bar import ProgressBar
from rich.text import Text

from splitledger.cluster.launcher import Cluster
from splitledger.console.pace import Pace, outlook
from splitledger.console.terminal.status import describe_steps, describe_waits, some_of
from splitledger.system.concurrency import now_s

_REFRESH_S = 0.5
_PLAIN_EVERY_S = 5.0
_MOST_WAITS = 6


class Printer(logging.Handler):
    """Prints what the launcher logs. A live bar moves down to make room."""

    def emit(self, record: logging.LogRecord) -> None:
        print(record.getMessage(), flush=True)


class _Terminal(io.FileIO):
    def write(self, data: Any) -> int:
        try:
            return super().write(data)
        except OSError:  # it has been closed
            return len(data)


def outlive_the_terminal() -> None:
    """A run that has been left to itself must not fail because nobody can watch it any more."""
    if sys.stdout.isatty():
        terminal = io.BufferedWriter(_Terminal(sys.stdout.fileno(), "w", closefd=False))
        encoding, errors = sys.stdout.encoding, sys.stdout.errors
        sys.stdout = io.TextIOWrapper(terminal, encoding, errors, line_buffering=True)


async def show_progress(cluster: Cluster) -> None:
    """Until it is cancelled."""
    console, meter = Console(), _Meter(cluster)
    if not console.is_terminal:
        while True:
            for _ in range(round(_PLAIN_EVERY_S / _REFRESH_S)):  # as each is a reading of the pace
                await asyncio.sleep(_REFRESH_S)
                headline = meter.headline()
            print(headline, *_holdups(cluster), sep="\n  ", flush=True)
    with Live(console=console, auto_refresh=False, transient=True) as live:
        while True:
            status = cluster.progress.newest
            total = status.saved + status.steps_left if status else None
            bar = ProgressBar(total, cluster.progress.saved)
            holdups = (Text(f"  {line}", "yellow") for line in _holdups(cluster))
            live.update(Group(bar, Text(f"\n{meter.headline()}"), *holdups), refresh=True)
            await asyncio.sleep(_REFRESH_S)


class _Meter:
    """Measures each hospital's pace, and from those the time that is left."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._pace, self._paces = Pace(), collections.defaultdict[str, Pace](Pace)

    def headline(self) -> str:
        if (status := self._cluster.progress.newest) is None:
            return "starting the nodes"
        if not status.steps_left:
            awaited = list(self._cluster.awaited()) or ["the drill"]
            return f"{describe_steps(status)}; nodes yet to finish: {some_of(awaited)}"
        self._pace.note(status.saved, now_s(), status.paused)
        needs_s = {}
        for name, saved in status.saved_by_hospital.items():
            if name not in status.retired:
                self._paces[name].note(saved, now_s(), status.paused)
                needs_s[name] = self._paces[name].time_for_s(status.steps_by_hospital[name] - saved)
        if status.paused or (rate := self._pace.steps_per_s) is None:
            return describe_steps(status)
        words, (left_s, behind) = f"{describe_steps(status)}; {rate:.1f} steps/s", outlook(needs_s)
        if left_s is not None:
            words += f", {datetime.timedelta(seconds=round(left_s))} left"
            words += f" at the pace of {some_of(behind)}" * bool(behind) + ", and then settling"
        return words


def _holdups(cluster: Cluster) -> list[str]:
    """A line for the nodes that are down, for those paused, and for each thing waited for."""
    nodes = [node for node in cluster.nodes.values() if not (node.is_done or node.is_gone)]
    down = [node.name for node in nodes if node.pid is None]
    paused = [node.name for node in nodes if node.pid and node.is_paused]
    stopped = {"down": down, "paused": paused}
    lines = [f"{some_of(names)}: {how}" for how, names in stopped.items() if names]
    running = [node.name for node in nodes if node.pid and not node.is_paused]
    return [*lines, *describe_waits(cluster.folder, running)][:_MOST_WAITS]
