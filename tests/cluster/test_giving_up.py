"""A node ends for good only if a person must act, and its unit can tell that from a crash."""

import errno
import os
import re
import subprocess
from pathlib import Path

import pytest

from splitledger.errors import BadInputError, is_passing
from splitledger.transport.tls import Tls
from tests.alliance.kits import Kits
from tests.clusters import SPLITLEDGER
from tests.repository import ROOT


def test_the_unit_restarts_a_node_that_python_could_not_load(tmp_path: Path) -> None:
    unit = (ROOT / "deploy" / "splitledger@.service").read_text()
    [lasting] = re.findall(r"^RestartPreventExitStatus=(.*)", unit, re.MULTILINE)
    asked = dict(re.findall(r"^Environment=(SPLITLEDGER\w+)=(.*)", unit, re.MULTILINE))

    def status_of(command: str, **more: str) -> str:
        words, environment = [*SPLITLEDGER, command, tmp_path], os.environ | asked | more
        return str(subprocess.run(words, env=environment, capture_output=True).returncode)

    assert status_of("serve") in lasting.split()  # as that is not a kit
    assert status_of("start") == "2"  # which `serve` runs, and must understand
    (tmp_path / "mmap.py").write_text("raise OSError(5, 'Input/output error')")
    assert status_of("serve", PYTHONPATH=str(tmp_path)) not in lasting.split()


def test_a_certificate_that_cannot_be_read_for_a_moment_is_not_called_bad(tmp_path: Path) -> None:
    with Kits(tmp_path, "studies = [32]") as kits:
        kits.provision("--trial")
    own = kits.credentials("trunk-0")
    own.core_authority.unlink()
    own.core_authority.symlink_to("/proc/self/mem")  # of which every read fails with EIO
    for load in (lambda: Tls(own, is_server=True), own.server_context):
        with pytest.raises(BadInputError, match=os.strerror(errno.EIO)) as raised:
            load()
        assert is_passing(raised.value)
