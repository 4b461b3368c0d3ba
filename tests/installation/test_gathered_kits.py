"""The checks of a trial's kits in one folder, after the installation's servers have changed."""

import shutil
from pathlib import Path

import pytest

from tests.clusters import splitledger, wait_until
from tests.installation.served import OWN_NETWORK, Served


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="A folder's checks take a closed job's servers from that job's own log.",
)
def test_an_earlier_job_passes_its_checks_without_a_drained_servers_disk(tmp_path: Path) -> None:
    with Served(tmp_path, "studies = [64]", "trunk_servers = 2", OWN_NETWORK) as kits:
        kits.serve()
        kits.until("first", "finished")
        kits.enrol_servers("trunk-2")
        wait_until(lambda: not splitledger("drain", kits.root, "trunk-1", status=None).returncode)
    for name in "hospital-0", "trunk-0", "trunk-2":
        shutil.copytree(kits.kit(name), kits.root, dirs_exist_ok=True)
    for command in "verify", "replay":
        if (done := splitledger(command, kits.root, status=None)).returncode:
            pytest.fail(done.stdout + done.stderr)
