"""Reads from /proc what a contestant's processes have spent, by role, thread and stage."""

import collections
import contextlib
import json
import os
import re
from collections.abc import Iterator
from pathlib import Path

import psutil

# Seconds by ("thread", role, name, "user" or "system"), and by ("loop", role, stage).
# The bytes that the whole machine has sent over loopback come along.
Spent = collections.Counter[tuple[str, ...]]

MAIN, ENDED = "main", "ended threads"
_THREAD_STAGES = {
    "passes": "arithmetic",
    "updates": "arithmetic",
    "pumps": "moving",
    "rounds": "rounds",
    "blobs": "replication",
    "asyncio": "replication",
    "records": "ledger",
    "history": "ledger",
}


def read(pids: list[int], probes: Path) -> Spent:
    """What these processes and their descendants have spent since they began."""
    spent: Spent = collections.Counter()
    spent["loopback", "", ""] = psutil.net_io_counters(pernic=True)["lo"].bytes_sent
    for process in family(pids):
        with contextlib.suppress(OSError, psutil.Error):
            role, home = role_of(process.cmdline()), Path(f"/proc/{process.pid}")
            for mode, seconds in _times(home)[1].items():
                spent["thread", role, ENDED, mode] += seconds
            for thread in (home / "task").iterdir():
                name, times = _times(thread)
                is_main = thread.name == str(process.pid) and name not in (
                    "etcd",
                    "passes",
                    "rounds",
                )
                for mode, seconds in times.items():
                    spent["thread", role, MAIN if is_main else name, mode] += seconds
                    spent["thread", role, ENDED, mode] -= seconds
            for stage, seconds in json.loads((probes / f"{process.pid}.json").read_text()).items():
                spent["loop", role, stage] += seconds
    return spent


def peak_rss_mib(pids: list[int]) -> dict[str, float]:
    """By role: the most that any one of its processes has held since it began."""
    peaks: dict[str, float] = collections.defaultdict(float)
    for process in family(pids):
        with contextlib.suppress(OSError, psutil.Error):
            role = role_of(process.cmdline())
            status = Path(f"/proc/{process.pid}/status").read_text()
            if peak := re.search(r"VmHWM:\s*(\d+) kB", status):  # one that has ended has none
                peaks[role] = max(peaks[role], int(peak[1]) / 1024)
    return dict(peaks)


def family(pids: list[int]) -> Iterator[psutil.Process]:
    for pid in pids:
        with contextlib.suppress(psutil.Error):
            process = psutil.Process(pid)
            yield from [process, *process.children(recursive=True)]


def by_thread(spent: Spent) -> dict[str, dict[str, float]]:
    threads: dict[str, dict[str, float]] = collections.defaultdict(dict)
    for (kind, role, name, *mode), amount in sorted(spent.items()):
        if kind == "thread":
            threads[f"{role}: {name}"][mode[0]] = amount
    return dict(threads)


def by_stage(spent: Spent) -> dict[str, float]:
    """For splitledger's nodes. What an event loop spends outside its tasks counts as `other`."""
    stages: dict[str, float] = collections.defaultdict(float)
    for (kind, role, name, *_), amount in spent.items():
        if role == "ledger":
            stages["ledger"] += amount if kind == "thread" else 0
        elif kind == "loop":
            stages[name] += amount
            stages["other"] -= amount
        elif (role, name) == ("hospital", "records"):
            stages["replication"] += amount  # a hospital's gradients, made durable
        elif kind == "thread":
            stages[_THREAD_STAGES.get(name, "other")] += amount
    return dict(stages)


def role_of(command: list[str]) -> str:
    if command and Path(command[0]).name == "etcd":
        return "ledger"
    if "splitledger.trunk.fork_server" in command:
        return "trunk"
    return next((word for word in command if word in ("hospital", "trunk", "ledger")), "launcher")


def _times(folder: Path) -> tuple[str, dict[str, float]]:
    name, _, rest = (folder / "stat").read_text().partition("(")[2].rpartition(") ")
    user, system = (int(ticks) / os.sysconf("SC_CLK_TCK") for ticks in rest.split()[11:13])
    return name, {"user": user, "system": system}
