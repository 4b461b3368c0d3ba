"""However a command is cut short or comes too late, it ends, and what it says is true."""

import asyncio
import contextlib
import os
import signal
import subprocess
from pathlib import Path

import pytest

from splitledger.cluster.launcher import launch
from splitledger.config.folder import RunFolder
from splitledger.errors import FatalError
from splitledger.operations import orders
from tests.clusters import SPLITLEDGER, splitledger, wait_until, write_job

STUCK = """
import pathlib, time

pathlib.Path(__file__).with_name("begun").touch()
time.sleep(3600)
"""


@pytest.mark.parametrize("stop", [signal.SIGINT, signal.SIGTERM])
def test_a_run_can_be_stopped_while_it_checks_the_job(tmp_path: Path, stop: int) -> None:
    (tmp_path / "stuck.py").write_text(STUCK)
    job = write_job(tmp_path, "studies = [64]", '[network]\nbuild = "stuck:build"\npath = "."')
    command = [*SPLITLEDGER, "run", job, "--dir", tmp_path / "run"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as run:
        try:
            wait_until((tmp_path / "begun").exists)
            run.send_signal(stop)
            complaint = run.communicate(timeout=60)[1]
        finally:
            run.kill()
    assert (run.returncode, complaint.partition(",")[0]) == (1, "error: Stopped")


def test_output_that_cannot_be_written(monkeypatch: pytest.MonkeyPatch) -> None:
    def version_to(output: int) -> tuple[int, str]:
        command = [*SPLITLEDGER, "--version"]
        done = subprocess.run(command, stdout=output, stderr=subprocess.PIPE, text=True)
        os.close(output)
        return done.returncode, done.stderr

    monkeypatch.delenv("PYTHONUNBUFFERED", raising=False)
    reading, writing = os.pipe()
    os.close(reading)
    assert version_to(writing) == (1, "")
    status, complaint = version_to(os.open("/dev/full", os.O_WRONLY))
    assert (status, complaint.count("\n")) == (1, 1) and "No space left" in complaint


def test_a_revocation_that_no_server_has_heard_says_so(tmp_path: Path) -> None:
    async def revoke() -> str:
        async with launch(write_job(tmp_path, "studies = [64]"), tmp_path / "run"):
            pass
        return splitledger("certificate", "revoke", tmp_path / "run", "hospital-0", status=1).stderr

    assert "not shut out yet" in asyncio.run(revoke())


def test_commands_after_the_end(tmp_path: Path) -> None:
    job, root = write_job(tmp_path, "studies = [32]", "trunk_servers = 1"), tmp_path / "run"

    async def while_the_servers_are_still_up() -> None:
        async with launch(job, root) as cluster:
            await cluster.finish()
            paused = await asyncio.to_thread(splitledger, "pause", root, status=1)
            assert "has finished" in paused.stderr
            assert not (await cluster.operator.newest()).paused
            resumed = await asyncio.to_thread(splitledger, "resume", root)
            assert "has trained all its steps" in resumed.stdout

    asyncio.run(while_the_servers_are_still_up())
    assert "Not a directory" in splitledger("export", root, "--out", job / "a.pt2", status=2).stderr


def test_orders_end_when_the_ledger_or_the_servers_go_away(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    job, folder = write_job(tmp_path, "studies = [3200, 3200]"), RunFolder(tmp_path / "run")

    async def operate() -> None:
        async with launch(job, folder.root) as cluster, contextlib.AsyncExitStack() as faults:
            await cluster.until_saved(1)
            await orders.pause(cluster.operator)
            await faults.enter_async_context(cluster.nodes["hospital-0"].down())
            command = ("snapshot", folder.root, "--wait-s", 20)
            snapshot = asyncio.create_task(asyncio.to_thread(splitledger, *command, status=None))
            await cluster.operator.until(lambda now: any(s.parts for s in now.snapshots))
            for name in cluster.job.members:
                await faults.enter_async_context(cluster.nodes[name].down())
            monkeypatch.setattr(orders, "ORDER_PATIENCE_S", 5)
            with pytest.raises(FatalError, match="may or may not take effect"):
                await asyncio.to_thread(orders.give, folder, orders.retire, "hospital-0")
            for name in cluster.job.servers:
                await faults.enter_async_context(cluster.nodes[name].down())
            done = await snapshot  # on a slow machine, it had not yet seen its `Mark` land
            assert "pending, waiting for" in done.stdout or "may or may not" in done.stderr

    asyncio.run(operate())
