"""Orders for a folder of `run` in which nothing runs."""

import asyncio
import json
import shutil
import sys
from collections.abc import Sequence
from pathlib import Path

import pytest

from splitledger.cluster.launcher import Cluster, launch
from splitledger.cluster.preparation import prepared
from splitledger.cluster.processes import node_command
from splitledger.config.folder import RunFolder
from splitledger.console.web.store import Store
from splitledger.errors import BadInputError
from tests.clusters import Run, splitledger, write_job


def without_scans(name: str, node_file: Path) -> Sequence[str]:
    if name != "hospital-1":
        return node_command(name, node_file)
    return [sys.executable, "-c", "print('error: its scans are gone'); raise SystemExit(2)"]


def test_a_hospital_that_cannot_start_is_retired_and_the_run_finishes(tmp_path: Path) -> None:
    job, root = write_job(tmp_path, "studies = [32, 32]", "trunk_servers = 1"), tmp_path / "run"

    async def run() -> Run:
        async with launch(job, root, without_scans) as cluster:
            await cluster.finish()
        return Run(cluster.folder)

    with pytest.raises(BadInputError, match="hospital-1 stopped: its scans are gone"):
        asyncio.run(run())
    splitledger("retire", root, "hospital-1")
    assert asyncio.run(run()).report["retired"] == ["hospital-1"]


def with_an_idle_hospital(name: str, node_file: Path) -> Sequence[str]:
    return ["sleep", "3600"] if name == "hospital-0" else node_command(name, node_file)


def test_an_order_for_a_copy_does_not_reach_the_original(tmp_path: Path) -> None:
    job, copy = write_job(tmp_path, "studies = [32]", "trunk_servers = 1"), tmp_path / "copy"

    async def run() -> None:
        async with launch(job, tmp_path / "run", with_an_idle_hospital) as cluster:
            await cluster.operator.newest()
            changing = shutil.ignore_patterns("nodes", "*.draft")
            shutil.copytree(cluster.folder.root, copy, ignore=changing)
            for command in ("stop", "status"):
                done = await asyncio.to_thread(splitledger, command, copy, status=1)
                assert "No trunk server of the run in" in done.stderr
            assert not (await cluster.operator.newest()).stopped
            page = tmp_path / "page.html"
            done = await asyncio.to_thread(splitledger, "console", copy, "--html", page, status=1)
            assert "has not read this run's log" in done.stderr and not page.exists()
            shown = json.loads(Store(RunFolder(copy).console).overview_json() or b"")
            assert not any(server["vitals"] for server in shown["servers"])
            revoke = "certificate", "revoke", copy, "hospital-0"
            done = await asyncio.to_thread(splitledger, *revoke, status=1)
            assert "no trunk server has stored it" in done.stderr

    asyncio.run(run())


def test_a_copy_is_not_run_beside_an_original_that_has_added_a_server(tmp_path: Path) -> None:
    """The copy's log may have the address of the original's server, which has the same keys."""
    job, copy = write_job(tmp_path, "studies = [32]", "trunk_servers = 1"), tmp_path / "copy"
    with prepared(job, original := RunFolder(tmp_path / "run")) as (_, logbook):
        shutil.copytree(original.root, copy)
        with prepared(copy / "job.toml", RunFolder(copy)):
            logbook.added_servers = 1
            logbook.save(original)
        with pytest.raises(BadInputError, match="is a copy of"), prepared(job, RunFolder(copy)):
            pass
    with prepared(job, RunFolder(copy)):
        pass


def test_a_copy_has_its_own_port_for_a_server_that_was_added_as_the_run_was_killed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    job = write_job(tmp_path, "studies = [32]", "trunk_servers = 1")

    async def run() -> None:
        with monkeypatch.context() as meanwhile:
            meanwhile.setattr(Cluster, "_start_new_nodes", lambda _: asyncio.sleep(3600))
            async with launch(job, root := tmp_path / "run", with_an_idle_hospital) as cluster:
                await cluster.operator.newest()
                await asyncio.to_thread(splitledger, "add-server", root, "trunk-1")
        copy = shutil.copytree(root, tmp_path / "copy")
        async with launch(job, copy, with_an_idle_hospital) as cluster:
            status = await cluster.operator.until(lambda now: "trunk-1" in now.roster.at("serving"))
            own = cluster.folder.node("trunk-1").listen
            assert own != status.roster.addresses["trunk-1"]  # which the original would take too
            assert own == cluster.folder.node("hospital-0").servers["trunk-1"]

    asyncio.run(run())
