"""One node's process: started, started again, struck from outside, and never left behind.

A node has a process group of its own, so a signal reaches a ledger member and its etcd together,
and Ctrl-C reaches only the launcher. If the launcher dies, the kernel kills the nodes.

Faults may overlap, so they are counted: a node runs when nothing holds it down or pauses it.
"""

import asyncio
import contextlib
import os
import signal
from collections.abc import AsyncIterator, Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

import psutil

from splitledger.cluster.forking import Ancestor
from splitledger.cluster.logbook import Logbook, Usage
from splitledger.config.folder import RunFolder
from splitledger.config.node import role_of
from splitledger.errors import BadInputError, FatalError
from splitledger.jobs.children import SPLITLEDGER, group_of, insist, started, status_of
from splitledger.node.process import CHECKED_CODE
from splitledger.system.concurrency import Signal, now_s
from splitledger.system.outcomes import Notes

Command = Callable[[str, Path], Sequence[str]]  # given a node's name and its file

_RESTART_S = 0.2
_SLOW_CYCLE_S, _SLOW_RUNNING_S = 0.5, 0.05
_SHORT_LIFE_S, _SHORT_LIVES = 10.0, 20  # so many deaths in a row, each so soon, end the run


def node_command(name: str, node_file: Path) -> list[str]:
    return [*SPLITLEDGER, role_of(name), str(node_file)]


def variables_of(logbook: Logbook) -> dict[str, str]:
    """Returns what a node of this run has in its environment."""
    return {CHECKED_CODE: logbook.code}


@dataclass(eq=False)
class NodeProcess:
    name: str
    _folder: RunFolder
    _logbook: Logbook
    _command: Command
    _changed: Signal
    _cores: set[int]
    _ancestor: Ancestor | None = None  # of its first process

    def __post_init__(self) -> None:
        self.usage = self._logbook.usage.setdefault(self.name, Usage())
        self.pid: int | None = None  # of its process, and of that one's group
        self.is_done = False  # a hospital that has ended of its own accord
        self.loss: Exception | None = None  # of a part, which it reported as it ended
        self.is_gone = False  # vanished or retired
        self.is_struck = False  # we have killed the present process
        self._downs = self._pauses = 0
        self._earlier_cpu_s = 0.0
        self._forks_bytes = 0  # of a trunk server, when last looked at

    @property
    def is_paused(self) -> bool:
        return self._pauses > 0

    async def run(self) -> None:
        """Keeps the node going until cancelled. Raises if it stops with an error."""
        short_lives = 0
        if self._ancestor:
            await self._ancestor.until_settled()
        while True:
            await self._changed.until(lambda: not (self._downs or self.is_done or self.is_gone))
            started_s, log_start = now_s(), self._log_bytes()
            with Notes() as notes:
                kind = notes.outcome(status := await self._live(notes)).kind
            if self.is_struck:
                continue
            if status == 0 and role_of(self.name) == "hospital":
                self.is_done, self.loss = True, None
            elif status < 0 and short_lives < _SHORT_LIVES:
                short_lives = short_lives + 1 if now_s() - started_s < _SHORT_LIFE_S else 0
                with self._logbook.outage(self.name, restarts=True):
                    await asyncio.sleep(_RESTART_S)
            elif kind == "retired" or (kind == "done" and role_of(self.name) == "trunk"):  # drained
                self.is_gone = True
            elif kind == "lost part":  # so the others may finish too
                self.is_done, self.loss = True, self._failure(status, self._last_words(log_start))
            else:
                raise self._failure(status, self._last_words(log_start))
            self._changed.notify()

    @contextlib.asynccontextmanager
    async def down(self) -> AsyncIterator[None]:
        """Kills it at once, and lets it start again at the end."""
        self._downs += 1
        try:
            with self._logbook.outage(self.name, restarts=True):
                self._kill()
                await self._changed.until(lambda: self.pid is None)
                yield
        finally:
            self._downs -= 1
            self.is_done = False  # its disk may no longer say so
            self._changed.notify()

    @contextlib.asynccontextmanager
    async def paused(self) -> AsyncIterator[None]:
        """Sends SIGSTOP at once, and goes on when no thread of the node can touch its disk."""
        self._pauses += 1
        try:
            with self._logbook.outage(self.name, restarts=False):
                if self.pid is not None:
                    await insist(self.pid, signal.SIGSTOP, "TtZX")
                yield
        finally:
            self._pauses -= 1
            if not self._pauses:
                self.signal(signal.SIGCONT)
                self._changed.notify()

    async def keep_slowing(self) -> None:
        """Lets the node and its children run for only a tenth of the time, until cancelled."""
        try:
            with self._logbook.outage(self.name, restarts=False):
                while True:
                    self.signal(signal.SIGSTOP)
                    # By the clock, so that two such faults at once do not wake it twice as often.
                    await asyncio.sleep(_SLOW_CYCLE_S - now_s() % _SLOW_CYCLE_S)
                    self._wake()
                    await asyncio.sleep(_SLOW_RUNNING_S)
        finally:
            self._wake()

    def _wake(self) -> None:
        if not self._pauses:
            self.signal(signal.SIGCONT)

    def vanish(self) -> None:
        self.is_gone = True
        self._kill()

    def signal(self, number: signal.Signals) -> None:
        if self.pid is not None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.pid, number)

    def measure(self, is_thorough: bool = False) -> None:
        """Notes what it has used so far. The kernel forgets that when the process ends."""
        if self.pid is None:
            return
        usage, role = self.usage, role_of(self.name)
        with contextlib.suppress(psutil.Error, OSError):
            pids = [self.pid] if role == "hospital" else group_of(self.pid)
            cpu_s = sum(sum(psutil.Process(pid).cpu_times()[:4]) for pid in pids)
            usage.cpu_s = max(usage.cpu_s, self._earlier_cpu_s + cpu_s)
            if role == "trunk" and is_thorough:
                self._forks_bytes = _forks_bytes(self.pid)
            peak_bytes = sum(map(_peak_rss_bytes, pids if role == "ledger" else [self.pid]))
            usage.peak_rss_bytes = max(usage.peak_rss_bytes, peak_bytes + self._forks_bytes)

    def measure_idle(self) -> None:
        if self.pid is not None:
            with contextlib.suppress(psutil.Error):
                server = psutil.Process(self.pid)
                sizes = [each.memory_info().rss for each in (server, *server.children())]
                self.usage.idle_rss_bytes = sum(sizes)

    async def _live(self, notes: Notes) -> int:
        """Runs one process, and returns its exit status once nothing of its group is left."""
        log = self._folder.log(self.name)
        log.parent.mkdir(exist_ok=True)
        node_file, ancestor, self._ancestor = (
            self._folder.node_file(self.name),
            self._ancestor,
            None,
        )
        async with contextlib.AsyncExitStack() as stack:
            stack.callback(self._set_pid, None)
            with log.open("ab") as output:
                if fork := ancestor and ancestor.fork(node_file, output.fileno(), notes):
                    await stack.enter_async_context(fork.living())
                    pid = fork.pid
                else:
                    options = {"stdout": output, "stderr": output, "process_group": 0}
                    command = self._command(self.name, node_file)
                    process = await stack.enter_async_context(
                        started(command, notes, variables_of(self._logbook), **options)
                    )
                    pid = process.pid
            stack.callback(self.measure, is_thorough=True)
            with contextlib.suppress(OSError):  # its threads, which it starts later, inherit this
                os.sched_setaffinity(pid, self._cores)
            self.is_struck, self._earlier_cpu_s = False, self.usage.cpu_s
            self.usage.starts += 1
            self._set_pid(pid)
            return await (fork.status() if fork else status_of(process))

    def _set_pid(self, pid: int | None) -> None:
        self.pid = pid
        if self._pauses:
            self.signal(signal.SIGSTOP)
        self._changed.notify()

    def _kill(self) -> None:
        self.measure()
        self.is_struck = True
        self.signal(signal.SIGKILL)

    def _log_bytes(self) -> int:
        log = self._folder.log(self.name)
        return log.stat().st_size if log.exists() else 0

    def _last_words(self, log_start: int) -> str:
        with self._folder.log(self.name).open("rb") as log:
            log.seek(max(log_start, self._log_bytes() - 4096))
            lines = log.read().decode(errors="replace").strip().splitlines()
        errors = [line.removeprefix("error: ") for line in lines if line.startswith("error: ")]
        return (errors or lines or ["It said nothing."])[-1]

    def _failure(self, status: int, words: str) -> Exception:
        how = "stopped" if status >= 0 else f"keeps being killed by signal {-status}"
        message = f"{self.name} {how}: {words} (Its log is {self._folder.log(self.name)}.)"
        return BadInputError(message) if status == 2 else FatalError(message)


def _forks_bytes(server: int) -> int:
    """Its fork server's memory, and what each fork has to itself, which is slow to read."""
    total_bytes = 0
    for fork_server in psutil.Process(server).children():
        total_bytes += fork_server.memory_info().rss
        total_bytes += sum(fork.memory_full_info().uss for fork in fork_server.children())
    return total_bytes


def _peak_rss_bytes(pid: int) -> int:
    _, _, rest = Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")
    return int(rest.split()[0]) << 10 if rest else 0
