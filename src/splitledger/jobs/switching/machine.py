"""How a node has its site's programs rehearse, and how it becomes one of them.

A rehearsal is a child of the node, so it meets the same user, sandbox and mounts as a switch would.
The switch itself is a crash as far as the node's files and peers can tell.
"""

import asyncio
import contextlib
import logging
import os
import subprocess
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from splitledger.config.node import role_of
from splitledger.identity.credentials import write_private
from splitledger.identity.switch_order import SwitchOrder
from splitledger.jobs import code
from splitledger.jobs.children import SPLITLEDGER, kill_all_children, started, status_of
from splitledger.jobs.folders import folder_of, node_file_of
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.jobs.switching import programs
from splitledger.jobs.switching.rehearsal import pytorch_for
from splitledger.monitoring.escaping import one_line
from splitledger.protocol.release import RUNNING, Release, release_in
from splitledger.system.memory_files import memory_file
from splitledger.system.outcomes import Notes

log = logging.getLogger(__name__)

_REHEARSAL_S = 600.0
_MOST_SAID_BYTES = 4096


class Verdict(NamedTuple):
    release: Release | None = None  # if the program has said
    obstacle: str = ""

    def describe(self, program: Path, running: Release) -> str:
        if self.obstacle:
            return f"{program} is not ready: {self.obstacle.removeprefix('error: ').rstrip('.')}"
        if self.release and self.release > running:
            return f"{program} is ready, with {self.release}"
        return f"{program} has {self.release}, which is not a later release"


def ready_in(verdicts: Mapping[Path, Verdict], running: Release = RUNNING) -> dict[Release, Path]:
    passed = {its.release: at for at, its in verdicts.items() if its.release and not its.obstacle}
    return {release: program for release, program in passed.items() if release > running}


class _Ending(NamedTuple):
    printed: str  # the last line
    error: str = ""


@dataclass
class Machine:
    _name: str
    _node_file: Path
    _open_jobs: Callable[[], Sequence[Path]] = tuple  # returns their node files

    async def stamps(self) -> dict[Path, object]:
        """Returns for each program all that would call for another rehearsal if it changed."""
        stamps = await asyncio.to_thread(lambda: {p: _stamp_of(p) for p in programs.installed()})
        jobs = tuple(self._open_jobs()) if stamps else ()
        return {program: (stamp, jobs) for program, stamp in stamps.items()}

    async def verdicts(self) -> dict[Path, Verdict]:
        return {program: await self.rehearse(program) for program in programs.installed()}

    async def rehearse(self, program: Path) -> Verdict:
        command = programs.command_of(program)
        ending = await _run([*command, "--version"], programs.ASKING_S)
        if ending.error or not (release := release_in(ending.printed)):
            return Verdict(None, ending.error or "it does not say which release it is")
        if release <= RUNNING:
            return Verdict(release)
        await asyncio.to_thread(programs.make_durable, program)
        tried = {job: await _with_both(command, job) for job in self._open_jobs()}
        if tried and all(new == own and not own.error for new, own in tried.values()):
            return Verdict(release)  # as a job's rehearsal includes that of the kit
        in_jobs = (_obstacle_in(job, *endings) for job, endings in tried.items())
        in_kit = await self._obstacle_in_the_kit(command)
        return Verdict(release, in_kit or next(filter(None, in_jobs), ""))

    async def _obstacle_in_the_kit(self, command: Sequence[str]) -> str:
        ending, own = await _rehearsal(command, self._node_file), pytorch_for(role_of(self._name))
        if ending.error or ending.printed == own:
            return ending.error
        return (
            f"it has {ending.printed}, and this node has {own}. Install it with the alliance's "
            "present constraints.txt"
        )

    async def switch(self, program: Path, release: Release, order: SwitchOrder) -> None:
        """Returns only if the program has changed since its rehearsal. The node then runs on."""
        if await asyncio.to_thread(programs.release_of, program) != release:
            return
        # Nothing is awaited from here on, so that no task can start another child.
        write_private(order.path, order.content)  # for the later release to pass on
        programs.note_switch(order.path.parent, release)
        try:
            kill_all_children()
            programs.become(program)
        except Exception as error:
            log.error("cannot switch, and ends: %s", error)
        finally:
            os._exit(1)  # as it would take a child that it has reaped for one that has succeeded


def open_jobs_of(copy: QueueReplica) -> list[Path]:
    """Returns the node file of each open job that computes here. No other job's code may be run."""
    name = copy.config.name
    if role_of(name) == "hospital":
        jobs = [job for job in copy.queue.open if job.holds(name)]
    else:
        jobs = [job for job in copy.queue.open if copy.runs_on(job, name)]
    with_code = (job for job in jobs if code.is_here(job.plan, folder_of(copy, job).code))
    return [*filter(Path.exists, (node_file_of(copy, job) for job in with_code))]


def _stamp_of(program: Path) -> list[int]:
    """pip changes the folder of packages whenever it installs or removes one."""
    stamps = []
    for path in program, program / "bin", *sorted(program.glob("lib/*/site-packages")):
        with contextlib.suppress(OSError):
            stamps.append(path.stat().st_ctime_ns)
    return stamps


def _obstacle_in(job: Path, new: _Ending, own: _Ending) -> str:
    """A job that fails in the same way with the running release is no reason to stay."""
    if new == own and (not own.error or own.error.startswith("error: ")):  # so it is no crash
        return ""
    if new.error:
        return new.error
    if own.error:
        return f"it cannot be compared with the running release, which says: {own.error}"
    return (
        f"it would compute other bits for the job of {job}. Install the same versions of the "
        "packages that the job's network uses"
    )


async def _with_both(command: Sequence[str], job: Path) -> tuple[_Ending, _Ending]:
    """Returns how that program's rehearsal of a job ends, and how the running release's does."""
    return await _rehearsal(command, job, "--job"), await _rehearsal(SPLITLEDGER, job, "--job")


async def _rehearsal(command: Sequence[str], node_file: Path, *options: str) -> _Ending:
    return await _run([*command, "upgrade", str(node_file), "--rehearse", *options], _REHEARSAL_S)


async def _run(command: Sequence[str], longest_s: float) -> _Ending:
    with Notes() as notes:
        notes.callback(os.close, output := memory_file("output"))
        notes.callback(os.close, errors := memory_file("errors"))
        try:
            async with (
                asyncio.timeout(longest_s),
                started(command, notes, {}, stdout=output, stderr=errors) as process,
            ):
                status = await status_of(process)
        except TimeoutError:
            return _Ending("", f"it has not finished in {longest_s:g} s")
        except (OSError, subprocess.SubprocessError) as error:
            return _Ending("", f"it cannot be run: {error}")
        printed, said = _end_of(output), _end_of(errors)
    # A message may have further lines, which are indented. A traceback ends with its error.
    words = one_line(said.replace("\n  ", " ").rpartition("\n")[2])
    why = words if status > 0 and words else f"it ends with status {status}"
    return _Ending(printed.rpartition("\n")[2], why if status else "")


def _end_of(descriptor: int) -> str:
    start = max(0, os.fstat(descriptor).st_size - _MOST_SAID_BYTES)
    return os.pread(descriptor, _MOST_SAID_BYTES, start).decode(errors="replace").strip()
