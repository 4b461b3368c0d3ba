"""What a trunk server and a hospital have in common as processes: a folder, and threads."""

import asyncio
import contextlib
import contextvars
import ctypes
import logging
import os
import signal
import threading
from collections.abc import Callable, Coroutine, Iterator
from pathlib import Path
from typing import Any

from splitledger.config.chosen import USABLE_SHARE
from splitledger.config.timing import LOOK_S
from splitledger.errors import StartAgainError, UnansweredError, is_passing
from splitledger.protocol.ports import Args, DamagedError, R
from splitledger.storage import memory, room
from splitledger.storage.bad_sectors import BadSectors
from splitledger.storage.blobs import blob_folder
from splitledger.storage.files import exclusive, identity_of, lock_path, part_path
from splitledger.storage.records import (
    MalformedError,
    is_malformed,
    records_path,
    set_aside,
    set_aside_if_unreadable,
)
from splitledger.system.concurrency import Waits, first_cause, race
from splitledger.system.threads import Threads, never_preempt

log = logging.getLogger(__name__)

# On a saturated machine, heartbeats and decisions must not queue for a processor behind passes.
PASS_NICENESS = 10
NODE_BYTES = 512 << 20  # that Python, PyTorch and a library of networks take by themselves
# In the environment of a node of `run`: the digest of the code that the launcher has checked.
CHECKED_CODE = "SPLITLEDGER_CHECKED_CODE"
_PR_SET_PDEATHSIG = 1

# On a worker's thread: an event that is set once nobody wants the result of its work.
given_up = contextvars.ContextVar[threading.Event | None]("given_up", default=None)


class ThreadWorkers:
    def __init__(self, threads: int, name: str, niceness: int = 0) -> None:
        self._threads = Threads(threads, name, lambda: yield_by(niceness))

    async def run(self, function: Callable[[*Args], R], *args: *Args) -> R:
        def call() -> R:
            given_up.set(event)
            return function(*args)

        event = threading.Event()
        return await self._threads.run(call, give_up=event.set)

    def unawaited(self) -> Callable[[Callable[[], None]], object]:
        """Returns a function by which any thread can hand over work that never raises."""
        loop = asyncio.get_running_loop()
        return lambda work: loop.call_soon_threadsafe(lambda: self._threads.start(work))


def yield_by(niceness: int) -> None:
    """Lowers the calling thread's priority, if the system allows that."""
    if niceness:
        never_preempt()
    thread = threading.get_native_id()
    with contextlib.suppress(OSError):
        os.setpriority(os.PRIO_PROCESS, thread, os.getpriority(os.PRIO_PROCESS, thread) + niceness)


def waiting_path(state: Path) -> Path:
    """While a node is held up, this file says what for."""
    return state / "waiting"


def waiting_for(state: Path) -> str:
    """What that file says, if anything."""
    with contextlib.suppress(OSError):
        return waiting_path(state).read_text(errors="replace").strip()
    return ""


async def live_in(state: Path, node: Callable[[Waits], Coroutine[Any, Any, None]]) -> None:
    """Runs a node in its state folder. If the machine or the records fail it, it starts again."""
    waits = Waits()
    with contextlib.ExitStack() as locks:
        locks.enter_context(exclusive(state))
        locked = {identity_of(lock_path(state))}

        async def live(waits: Waits) -> None:
            if identity_of(lock_path(state)) not in locked:  # it went with the folder
                locks.enter_context(exclusive(state))
                locked.add(identity_of(lock_path(state)))
            await race(node(waits), _keep_watching_for_loss(state))

        await race(
            _outlive_damage(state, live, waits),
            _publish(waits, waiting_path(state)),
            room.keep_watching(state),
        )


async def _keep_watching_for_loss(state: Path) -> None:
    """A node makes its files and folders as it starts, and from then on counts on having them."""
    paths = lock_path(state), records_path(state), blob_folder(state), part_path(state, 0).parent
    seen: dict[Path, object] = {}
    thread = Threads(1, "folder")

    def look() -> dict[Path, object]:
        found: dict[Path, object] = {}
        for path in paths:
            with contextlib.suppress(OSError):  # which says nothing about a loss
                found[path] = identity_of(path)
        return found

    while True:
        await asyncio.sleep(LOOK_S)
        with contextlib.suppress(RuntimeError):  # for want of a thread
            for path, found in (await thread.start(look)).items():
                if seen.get(path) not in (None, found):
                    raise StartAgainError(f"{path} has been deleted or replaced")
                seen[path] = found


async def _outlive_damage(
    state: Path, node: Callable[[Waits], Coroutine[Any, Any, None]], waits: Waits
) -> None:
    damage: DamagedError | None = None
    bad_sectors, has_failed = BadSectors(), False
    while True:
        try:
            if has_failed and (aside := set_aside_if_unreadable(state, bad_sectors)):
                log.warning("a part of its records never reads, so they were moved to %s", aside)
                damage = None
            has_failed = False
            if damage and (not isinstance(damage, MalformedError) or is_malformed(state)):
                aside = set_aside(state)
                log.warning("%s: the damaged records have been moved to %s", damage, aside)
            damage = None
            return await node(waits)
        except Exception as error:
            cause = first_cause(error)
            if isinstance(cause, DamagedError):
                damage = cause
            elif isinstance(cause, StartAgainError):
                log.info("restarts, because %s", cause)
            elif isinstance(cause, UnansweredError):
                with waits.on(f"its scans ({cause})"):
                    await asyncio.sleep(2 * Waits.NOTICE_S)
            elif isinstance(cause, OSError) or is_passing(cause):
                has_failed = True
                log.warning("cannot use the disk or memory, and will restart: %r", cause)
                with waits.on(f"its disk or memory ({cause})"):
                    await asyncio.sleep(2 * Waits.NOTICE_S)
            else:
                raise cause from None


async def _publish(waits: Waits, path: Path) -> None:
    said, is_written = "", say_waiting(path, "")
    try:
        while True:
            await asyncio.sleep(LOOK_S)
            if (saying := waits.describe()) != said:
                said, is_written = saying, False
                log.info(f"waiting for {said}" if said else "no longer waiting")
            with contextlib.suppress(RuntimeError):  # for want of a thread
                is_written = is_written or await asyncio.to_thread(say_waiting, path, said)
    finally:
        say_waiting(path, "")


def say_waiting(path: Path, words: str) -> bool:
    """Returns False if the disk refuses, which must not end the wait.

    The file is renamed instead of deleted, so it keeps its room on a full disk.
    """
    spare = path.with_suffix(".spare")
    try:
        held = path if path.exists() else spare
        with os.fdopen(os.open(held, os.O_WRONLY | os.O_CREAT, 0o666), "wb") as file:
            if not words:
                held.rename(spare)
            file.truncate(file.write(f"{words}\n".encode(errors="replace")))
        if words:
            held.rename(path)
    except OSError:
        return False
    return True


def usable_memory_bytes() -> int:
    """Returns how much of this machine's memory nodes may take, or of a container's if less."""
    installed_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return int(USABLE_SHARE * memory.total_bytes(installed_bytes))


@contextlib.contextmanager
def in_background(work: Callable[[], None]) -> Iterator[None]:
    """Does the work in a fork, which is killed as the context ends. Enter it before any thread."""
    die_with_us = dying_with_us()
    if not (child := os.fork()):
        try:
            die_with_us()
            work()
        except Exception:
            log.exception("Work in the background has failed.")
        finally:
            os._exit(0)  # it must never return into its parent's work
    try:
        yield
    finally:
        os.kill(child, signal.SIGKILL)
        os.waitpid(child, 0)


def dying_with_us() -> Callable[[], None]:
    """A `preexec_fn` by which the kernel kills a child when we end, even if it is paused."""
    parent, prctl = os.getpid(), ctypes.CDLL(None).prctl

    def die_with_parent() -> None:
        prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        if os.getppid() != parent:
            os._exit(1)

    return die_with_parent
