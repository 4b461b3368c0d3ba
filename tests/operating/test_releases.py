"""A node of another wire, or with another PyTorch, is refused, and says why."""

import os
import sys
from importlib.metadata import version
from pathlib import Path

import pytest

from splitledger.config.job import Job
from splitledger.config.versions import FIRST
from splitledger.errors import FatalError
from splitledger.hospital.store import CHECKPOINT_FACTS
from splitledger.protocol.entries import Begin
from splitledger.protocol.release import RELEASE
from tests import clusters
from tests.alliance.kits import Kits
from tests.clusters import splitledger, wait_until

OTHER, OTHER_WIRE = "splitledger 9.0 (wire 77)", "splitledger with wire 77"
AS_OTHER = f"""
import splitledger.protocol.release as release; release.RELEASE = {OTHER!r}
release.WIRE_LABEL = {OTHER_WIRE!r}
import splitledger.cli; splitledger.cli.main()
"""


def test_both_ends_of_a_connection_name_both_releases(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with Kits(tmp_path, "studies = [32]", "trunk_servers = 1") as kits:
        kits.provision("--trial")
        kits.start("trunk-0")
        wait_until(lambda: splitledger("status", kits.root, status=None).returncode == 0)
        monkeypatch.setattr(clusters, "SPLITLEDGER", [sys.executable, "-c", AS_OTHER])
        said = splitledger("status", kits.root, status=1).stderr
        assert f"trunk-0 runs {RELEASE}, but this node runs {OTHER}" in said
        assert f"operator runs {OTHER_WIRE}, but this node runs {RELEASE}" in kits.said_by(
            "trunk-0"
        )


def test_a_log_is_read_by_any_release_that_has_the_versions_of_its_job() -> None:
    new = Job(studies=(32,))
    logged = Begin(new.with_versions(FIRST).identity(), "numerics", release=OTHER)
    logged.require(Begin(new.with_versions(FIRST).identity(), "numerics"))
    with pytest.raises(FatalError, match=r"`versions\.rules` is not set there, and 5 here"):
        logged.require(Begin(new.identity(), "numerics"))


def test_nodes_whose_pytorch_was_changed_in_a_run_stop_before_they_compute(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Each has a checkpoint past the log's first entry, and nobody is there to tell it anything."""
    ours = version("torch").partition("+")[0]
    with Kits(tmp_path, "studies = [64000]", "batch_size = 2", "trunk_servers = 1") as kits:
        kits.provision("--trial")
        kits.start(*kits.job.nodes)
        kits.until_more_saved("hospital-0", 3 * CHECKPOINT_FACTS)
        kits.close()

        (other := tmp_path / "packages/torch-2.0.1.dist-info").mkdir(parents=True)
        (other / "METADATA").write_text("Name: torch\nVersion: 2.0.1\n")
        monkeypatch.setenv("PYTHONPATH", str(other.parent), prepend=os.pathsep)
        kits.start("hospital-0", "trunk-0")
        for name in "hospital-0", "trunk-0":
            assert kits.processes[name].wait(timeout=120) == 1
            assert f"`pip install torch=={ours}`" in kits.said_by(name)
