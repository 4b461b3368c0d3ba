"""Whatever a node loses of a job comes back, under any command and however the job has ended."""

import itertools
import shutil
import subprocess

import pytest

from splitledger.config.folder import RunFolder
from tests.clusters import SPLITLEDGER, Run, event, splitledger, wait_until, write_job
from tests.installation.served import OWN_NETWORK, Served

SITE, OTHER, SERVER = "hospital-0", "hospital-1", "trunk-1"
SAMPLE = "start", "cancelled", "stopped"
ENDINGS = "finished", "cancelled", "cancelled with a snapshot", "failed"
TABLE = itertools.product(["start", "serve"], ENDINGS, ["stopped", "running"])


def files_of(state):
    """The records are left to `verify`, as their bytes depend on how they were written."""
    paths = *state.glob("snapshots/*"), *state.glob("blobs/sum.*")
    return {path: path.read_bytes() for path in paths if path.suffix != ".draft"}


def are_back(files):
    return all(path.exists() and path.read_bytes() == content for path, content in files.items())


@pytest.mark.parametrize(
    ("command", "ending", "harmed"),
    [pytest.param(*row, marks=[pytest.mark.drill] * (row != SAMPLE)) for row in TABLE],
)
def test_every_file_of_a_later_job_returns(tmp_path, command, ending, harmed):
    with Served(tmp_path, "studies = [32, 32]", "trunk_servers = 2") as kits:
        kits.serve()
        kits.until_queue_answers()
        endless = "studies = [96, 640000]", OWN_NETWORK
        kits.submit("later", *endless, approved_by=(SITE, OTHER))
        kits.until_saved("later", 40)
        splitledger("pause", job := kits.folder("later"))
        assert ": complete" in splitledger("snapshot", job, "--wait-s", 300).stdout
        if ending == "finished":
            splitledger("stop", job)
            kits.until("later", "finished")
        elif ending == "failed":
            kits.kill(OTHER)
            (kits.folder("later", OTHER) / "broken").touch()
            kits.serve(OTHER)
            splitledger("stop", job)  # so the final snapshot waits for the hospital that fails
            kits.until("later", "failed")
        else:
            if ending == "cancelled":
                kits.kill(OTHER)  # so there is no final snapshot
            splitledger("cancel", kits.root, "later")

        for name in SERVER, SITE:
            kits.kill(name)
            files = files_of(state := RunFolder(kits.folder("later", name)).state(name))
            assert files
            is_running = harmed == "running" and (name, command) != (SITE, "start")  # which exits
            if is_running:
                said = len(kits.said_by(name))
                kits.start(name, command=command)
                wait_until(lambda: "job later" in kits.said_by(name)[said:])  # noqa: B023
            shutil.move(state, tmp_path / f"lost-{name}")
            if not is_running:
                kits.start(name, command=command)
            wait_until(lambda: are_back(files))  # noqa: B023
        if command == "start":
            assert kits.processes[SITE].wait(300) == 0
        splitledger("verify", kits.folder("later", SITE))


@pytest.mark.drill
@pytest.mark.parametrize("command", ["start", "serve"])
def test_every_file_of_the_first_job_returns_though_the_queue_is_lost_too(tmp_path, command):
    with Served(tmp_path, "studies = [320, 320]", "trunk_servers = 2") as kits:
        kits.start(*kits.job.nodes, command=command)
        kits.until("first", "finished")
        for name in SERVER, SITE:
            if (name, command) == (SITE, "start"):
                assert kits.processes[SITE].wait(300) == 0
            else:
                kits.kill(name)
            files = files_of(RunFolder(kits.kit(name)).state(name))
            assert files
            for folder in "nodes", "jobs":
                shutil.rmtree(kits.kit(name) / folder)
            kits.start(name, command=command)
            wait_until(lambda: are_back(files))  # noqa: B023
        if command == "start":
            assert kits.processes[SITE].wait(300) == 0
        kits.check("first", SITE)


@pytest.mark.drill
@pytest.mark.parametrize("ending", ["finished", "stopped", "interrupted"])
def test_every_file_returns_under_run(tmp_path, ending):
    job = write_job(tmp_path, "studies = [320, 1600]", "trunk_servers = 2", event(0.1, "snapshot"))
    run, command = Run(RunFolder(tmp_path / "run")), ["run", job, "--dir", tmp_path / "run"]
    with subprocess.Popen([*SPLITLEDGER, *command]) as launcher:
        wait_until(lambda: files_of(run.folder.state(SITE)))
        if ending == "stopped":
            splitledger("stop", run.folder.root)
        elif ending == "interrupted":
            launcher.kill()
    for name in SERVER, SITE:
        files = files_of(run.folder.state(name))
        assert files
        if ending == "interrupted":  # a sum that the log has not named yet may be made anew
            files = {path: of for path, of in files.items() if path.parent.name == "snapshots"}
        shutil.rmtree(run.folder.state(name))
        splitledger(*command)
        assert are_back(files)
    run.assert_promises_kept()
