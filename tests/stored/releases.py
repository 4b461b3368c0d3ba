"""Installs an earlier commit of this repository beside the current one, and runs its commands."""

import subprocess
import sys
import tempfile
from pathlib import Path

from splitledger.protocol.release import VERSION
from tests.repository import ROOT

# Of each release whose folders must open.
COMMITS = {"0.2.0": "90df1a59", "0.3.0": "3f33f931", "0.4.0": "c7274107", "0.5.0": "e7328ca2"}
EARLIER = [release for release in COMMITS if release != VERSION]  # from which one can upgrade


def install(commit: str, folder: Path) -> Path:
    """Builds that commit's package into `folder`. It uses this environment's libraries."""
    with tempfile.TemporaryDirectory() as checkout:
        files = subprocess.check_output(["git", "-C", ROOT, "archive", commit])
        subprocess.run(["tar", "-x", "-C", checkout], input=files, check=True)
        offline = "--no-deps", "--no-build-isolation", "--no-index"
        pip = sys.executable, "-m", "pip", "install", "--quiet", *offline
        subprocess.run([*pip, "--target", folder, checkout], check=True)
    return folder


def program_in(folder: Path) -> list[str]:
    """Returns the command `splitledger` of such an installation. Its children inherit the path."""
    return ["env", f"PYTHONPATH={folder}", sys.executable, "-m", "splitledger"]
