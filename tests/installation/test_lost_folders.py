"""Whatever a node loses of a job comes back, under either command and however the job has ended."""

import itertools
import shutil

import pytest

from splitledger.config.folder import RunFolder
from tests.clusters import splitledger, wait_until
from tests.installation.served import OWN_NETWORK, Served

SITE, OTHER, SERVER = "hospital-0", "hospital-1", "trunk-1"
SAMPLE = "start", "cancelled", "stopped"
TABLE = itertools.product(["start", "serve"], ["finished", "cancelled"], ["stopped", "running"])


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
        endless = "studies = [96, 640000]", OWN_NETWORK
        kits.submit("later", *endless, approved_by=(SITE, OTHER))
        kits.until_saved("later", 40)
        splitledger("pause", job := kits.folder("later"))
        assert ": complete" in splitledger("snapshot", job, "--wait-s", 300).stdout
        if ending == "finished":
            splitledger("stop", job)
            kits.until("later", "finished")
        else:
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
