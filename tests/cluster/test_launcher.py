"""Starting, stopping and resuming a real cluster."""

import asyncio
import contextlib
import json
import signal
import socket
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import psutil
import pytest

from splitledger.cluster.launcher import launch
from splitledger.cluster.logbook import Logbook
from splitledger.cluster.machine import free_addresses
from splitledger.cluster.processes import node_command
from splitledger.config.folder import RunFolder
from splitledger.config.node import split_address
from splitledger.errors import FatalError
from tests.barrier import Barrier
from tests.clusters import SPLITLEDGER, Run, event, is_alive, splitledger, wait_until, write_job


@contextlib.contextmanager
def launcher(job_file: Path, root: Path) -> Iterator[subprocess.Popen[str]]:
    command = [*SPLITLEDGER, "run", str(job_file), "--dir", str(root)]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def family_of(process: subprocess.Popen[str]) -> list[psutil.Process]:
    family = psutil.Process(process.pid).children(recursive=True)
    assert sum(member.name() == "etcd" for member in family) >= 3
    return family


def test_a_run_is_killed_interrupted_and_resumed(tmp_path: Path) -> None:
    job_file = write_job(
        tmp_path,
        "studies = [1280, 1290]",
        '[[pace]]\ntarget = "hospital-0"\nrtt_ms = 2',
        # So that each of the first two launchers is stopped with work left, and nodes paused.
        event(0.1, "pause", "hospital-1", for_s=900),
        event(0.1, "pause", "ledger-2", for_s=900),
        event(0.7, "pause", "hospital-*", for_s=900),
    )
    run = Run(folder := RunFolder(tmp_path / "run"))

    with launcher(job_file, folder.root) as first:
        wait_until(lambda: len(run.history("hospital-0", "saved")) >= 20)
        assert "pending, waiting for" in splitledger("snapshot", folder.root, "--wait-s", 0).stdout
        assert "snapshot 0, at step" in splitledger("status", folder.root).stdout
        family = family_of(first)
        assert any(member.status() == psutil.STATUS_STOPPED for member in family)
        first.kill()
    wait_until(lambda: not any(map(is_alive, family)), within_s=60)

    taken = split_address(folder.node("trunk-0").listen or "")
    with socket.create_server(taken), launcher(job_file, folder.root) as second:
        wait_until(lambda: len(Logbook.load(folder).fired) == 3)
        family = family_of(second)
        second.send_signal(signal.SIGINT)
        assert "Run the same command to resume" in second.communicate()[1]
        assert second.returncode == 1
        assert not any(map(is_alive, family))

    assert "not protected" in splitledger("run", job_file, "--dir", folder.root).stdout
    report = run.report
    assert (report["saved_steps"], report["events_fired"], report["resumes"]) == (81, 3, 2)
    assert [snapshot["complete"] for snapshot in report["snapshots"]] == [True, True]
    assert report["activation_bytes"] == report["gradient_bytes"] == (1280 + 1290) << 19
    assert 16 <= report["peak_held_mib"] <= 512
    assert 0 < report["idle_trunk_rss_mib"] < report["peak_trunk_rss_mib"]
    assert report["auroc"]["hospitals"].keys() == {"hospital-0", "hospital-1"}
    assert folder.curves.read_bytes().startswith(b"\x89PNG")
    run.assert_promises_kept()

    moved = folder.root.rename(tmp_path / "moved")
    assert "has already finished" in splitledger("run", job_file, "--dir", moved).stdout
    assert json.loads(RunFolder(moved).report.read_text()) == report
    assert "The run has finished" in splitledger("status", moved, status=1).stderr


def test_a_node_that_dies_is_started_again(tmp_path: Path) -> None:
    victims = ("trunk-0", "hospital-0", "ledger-1")

    async def kill_them() -> None:
        job, barrier = write_job(tmp_path, "studies = [960]"), Barrier(tmp_path, steps=3)
        async with launch(job, tmp_path / "run", barrier.command) as cluster:
            await barrier.until_reached(cluster)
            for name in victims:
                cluster.nodes[name].signal(signal.SIGKILL)
            barrier.lift()
            await cluster.finish()

    asyncio.run(kill_them())
    run = Run(RunFolder(tmp_path / "run"))
    assert {name for name, starts in run.report["starts"].items() if starts == 2} == {*victims}
    run.assert_promises_kept()


def test_a_node_that_stops_with_an_error_fails_the_run(tmp_path: Path) -> None:
    def command(name: str, node_file: Path) -> list[str]:
        complain = [sys.executable, "-c", "raise SystemExit('error: The scans are gone.')"]
        return complain if name == "hospital-0" else node_command(name, node_file)

    async def train() -> None:
        job_file = write_job(tmp_path, "studies = [64]")
        async with launch(job_file, tmp_path / "run", command) as cluster:
            await cluster.finish()

    before = psutil.Process().children()
    with pytest.raises(FatalError, match="hospital-0 stopped: The scans are gone"):
        asyncio.run(train())
    assert set(psutil.Process().children()) <= set(before)


def test_launchers_never_share_a_port() -> None:
    with contextlib.ExitStack() as launchers:
        addresses = [a for _ in range(60) for a in launchers.enter_context(free_addresses(40))]
    assert len(set(addresses)) == 60 * 40


def test_an_operator_retires_a_hospital(tmp_path: Path) -> None:
    async def train() -> None:
        async with launch(
            write_job(tmp_path, "studies = [3200, 320]"), tmp_path / "run"
        ) as cluster:
            await cluster.until_saved(4)
            async with cluster.nodes["hospital-0"].paused():
                await asyncio.to_thread(splitledger, "retire", cluster.folder.root, "hospital-0")
            await cluster.finish()

    asyncio.run(train())
    run = Run(RunFolder(tmp_path / "run"))
    assert run.report["retired"] == ["hospital-0"]
    run.assert_promises_kept()


def test_nodes_are_given_tcmalloc(tmp_path: Path) -> None:
    """`make install` installs it."""

    async def start() -> None:
        async with launch(write_job(tmp_path, "studies = [6400]"), tmp_path / "run") as cluster:
            await cluster.until_saved(1)
            for name in ("trunk-0", "hospital-0"):
                mapped = psutil.Process(cluster.nodes[name].pid).memory_maps()
                assert any("libtcmalloc" in each.path for each in mapped)

    asyncio.run(start())
