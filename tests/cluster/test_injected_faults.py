"""A full, failing or slow disk and a jumping clock cost time only.

These need a library preloaded into the node (injected_faults.c), so they are not events of a job
file. etcd calls the kernel directly, so its disk is filled by a limit on the size of its files.
"""

import asyncio
import contextlib
import resource
import struct
import subprocess
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import pytest

from splitledger.cluster.launcher import Cluster, launch
from splitledger.cluster.processes import node_command
from splitledger.config.folder import RunFolder
from splitledger.jobs.children import group_of
from tests.clusters import Run, wait_until, write_job

DAY_S = 86_400
DISK_FULL, DISK_FAILS = ("disk is full", "No space left"), ("I/O error", "Input/output error")


class Machines:
    def __init__(
        self, home: Path, disk_of: Callable[[RunFolder, str], Path] = RunFolder.state
    ) -> None:
        self._disk_of = disk_of
        self.folder = RunFolder(home / "run")
        self._home = home
        self._library = home / "injected_faults.so"
        source = Path(__file__).with_name("injected_faults.c")
        subprocess.run(["gcc", "-shared", "-fPIC", "-o", self._library, source, "-ldl"], check=True)

    def command(self, name: str, node_file: Path) -> list[str]:
        if not self._injected_faults(name).exists():
            self._injected_faults(name).write_bytes(bytes(32))
        preload = [f"LD_PRELOAD={self._library}", f"INJECTED_FAULTS={self._injected_faults(name)}"]
        disk = f"FAULTY_DISK={self._disk_of(self.folder, name)}/"
        return ["env", *preload, disk, *node_command(name, node_file)]

    @contextlib.contextmanager
    def injecting(self, names: list[str], **injected_faults: int) -> Iterator[None]:
        self._set(names, **injected_faults)
        yield
        self._set(names)

    def _set(
        self, names: list[str], disk_full=0, fsync_fails=0, fsync_ms=0, clock_ahead_s=0
    ) -> None:
        for name in names:
            with self._injected_faults(name).open("r+b") as file:
                file.write(struct.pack("4q", disk_full, fsync_fails, fsync_ms, clock_ahead_s))

    def _injected_faults(self, name: str) -> Path:
        return self._home / f"{name}.injected_faults"


@contextlib.contextmanager
def with_full_disk(cluster: Cluster, member: str) -> Iterator[None]:
    def limit(size_bytes: int) -> None:
        for pid in group_of(cluster.nodes[member].pid or -1):
            with contextlib.suppress(ProcessLookupError):
                resource.prlimit(pid, resource.RLIMIT_FSIZE, (size_bytes, resource.RLIM_INFINITY))

    limit(0)
    yield
    limit(resource.RLIM_INFINITY)


@pytest.mark.parametrize(
    ("studies", "for_s"), [(1280, 2), pytest.param(9600, 12, marks=pytest.mark.drill)]
)
def test_faulty_machines(tmp_path: Path, studies: int, for_s: float) -> None:
    machines, pair = Machines(tmp_path), ["hospital-0", "trunk-0"]
    run = Run(machines.folder)
    job_file = write_job(tmp_path, f"studies = [{2 * studies}, {studies}]", "trunk_servers = 4")

    def has_said(name: str, wordings: tuple[str, ...]) -> bool:
        return any(words in run.said_by(name) for words in wordings)

    async def train() -> None:
        async with launch(job_file, machines.folder.root, machines.command) as cluster:

            async def until_two_more_are_saved() -> None:
                await cluster.until_saved(min(cluster.progress.saved + 2, cluster.job.total_steps))

            for fault, complaint in ("disk_full", DISK_FULL), ("fsync_fails", DISK_FAILS):
                await until_two_more_are_saved()
                with machines.injecting(pair, **{fault: 1}):
                    await asyncio.sleep(for_s)
                    # A hospital has nothing to write while its steps wait for the faulty server.
                    # And that server may still be sitting out the fault before.
                    for name in pair:
                        await asyncio.to_thread(wait_until, partial(has_said, name, complaint))
            injected_faults = [
                machines.injecting(cluster.job.servers, disk_full=1),
                machines.injecting(cluster.job.servers, fsync_fails=1),
                with_full_disk(cluster, "ledger-0"),
                machines.injecting(pair, fsync_ms=700),
                machines.injecting(pair, clock_ahead_s=DAY_S),
                machines.injecting(pair, clock_ahead_s=-DAY_S),
            ]
            for injected_fault in injected_faults:
                await until_two_more_are_saved()
                with injected_fault:
                    await asyncio.sleep(for_s)
            await cluster.finish()
            # The member's etcd died of its full disk, and must have been replaced.
            await asyncio.to_thread(wait_until, lambda: run.said_by("ledger-0").count("voting") > 1)

    asyncio.run(train())
    assert run.report["saved_steps"] == 3 * studies // 32
    for name in pair:
        assert has_said(name, DISK_FULL)
        assert has_said(name, DISK_FAILS)
    run.assert_promises_kept()


def test_steps_are_saved_while_clocks_are_a_day_out(tmp_path: Path) -> None:
    """On a fast machine, `test_faulty_machines` has no steps left when its clocks go back.

    A server cannot tell a jump forward from a pause that only its time of day shows, so each of the
    two such jumps may cost the one step that is open. Nothing else may cost a lease.
    """
    machines = Machines(tmp_path)
    job_file = write_job(
        tmp_path, "studies = [3200]\ntrunk_servers = 1\nin_flight = 1\nlease_s = 600"
    )
    run, began = Run(machines.folder), time.time()

    def until_saved_on(day: int) -> None:
        def days() -> list[int]:
            saves = run.history("hospital-0", "saved")
            return [round((line["time"] - began) / DAY_S) for line in saves]

        wait_until(lambda: days().count(day) >= 3)

    def expired() -> int:
        return [step.get("reason") for step in run.steps()].count("lease-expired")

    async def train() -> None:
        async with launch(job_file, machines.folder.root, machines.command) as cluster:
            await cluster.until_saved(2)
            for day in (1, -1):
                with machines.injecting(["trunk-0", "hospital-0"], clock_ahead_s=day * DAY_S):
                    await asyncio.to_thread(until_saved_on, day)
                    expired_by[day] = await asyncio.to_thread(expired)
            await cluster.finish()

    expired_by: dict[int, int] = {}
    asyncio.run(train())
    assert expired_by[1] <= 1 and expired_by[-1] == expired_by[1]
    assert expired() <= expired_by[-1] + 1
    run.assert_promises_kept()


def test_a_full_disk_costs_no_line_of_a_history(tmp_path: Path) -> None:
    machines = Machines(tmp_path, lambda folder, name: folder.history(name).parent)
    job_file = write_job(tmp_path, "studies = [1280]", "trunk_servers = 1")
    run = Run(machines.folder)

    async def train() -> None:
        async with launch(job_file, machines.folder.root, machines.command) as cluster:
            await cluster.until_saved(2)
            with machines.injecting(["hospital-0"], disk_full=1):
                await asyncio.to_thread(wait_until, lambda: "No space" in run.said_by("hospital-0"))
            await cluster.finish()

    asyncio.run(train())
    run.assert_promises_kept()
