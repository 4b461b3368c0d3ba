"""Each role runs with its own extra alone, and a command that lacks one says which to install."""

import contextlib
import os
import re
import tomllib
from collections.abc import Iterator
from pathlib import Path

import pytest

from splitledger.system.extras import MODULES
from tests.alliance.kits import Kits
from tests.clusters import splitledger
from tests.repository import ROOT


@contextlib.contextmanager
def installed_for(role: str, home: Path) -> Iterator[None]:
    """Programs that start meanwhile, and their children, cannot import the other roles' modules."""
    hidden = sorted(set(MODULES["hospital"]) - set(MODULES.get(role, ())))
    (folder := home / f"{role}-site").mkdir(exist_ok=True)
    hiding = f"import sys\nsys.modules.update(dict.fromkeys({hidden}))\n"
    (folder / "sitecustomize.py").write_text(hiding)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(folder), prepend=os.pathsep)
        yield


def test_a_ledger_member_and_a_trunk_server_run_without_the_larger_extras(tmp_path: Path) -> None:
    with Kits(tmp_path, "studies = [64]", "trunk_servers = 1") as kits:
        kits.provision("--trial")
        with installed_for("ledger", tmp_path):
            splitledger("preflight", kits.kit("ledger-0"))
            kits.start(*kits.job.members, command="serve")
        with installed_for("trunk", tmp_path):
            kits.start("trunk-0", command="serve")
        kits.start("hospital-0")
        assert kits.processes["hospital-0"].wait(timeout=300) == 0
        assert all(kits.processes[name].poll() is None for name in kits.hosts)


def test_a_command_that_lacks_a_package_names_the_extra(tmp_path: Path) -> None:
    with Kits(tmp_path, "studies = [64]", "trunk_servers = 1") as kits:
        kits.provision("--trial")
    job = tmp_path / "job.toml"
    for role, extra, *command in [
        ("ledger", "trunk", "serve", kits.kit("trunk-0")),
        ("ledger", "trunk", "baseline", job, "--pooled"),
        ("trunk", "hospital", "preflight", kits.kit("hospital-0")),
        ("trunk", "hospital", "run", job, "--dir", tmp_path / "run"),
    ]:
        with installed_for(role, tmp_path):
            said = splitledger(*command, status=2).stderr
        assert f"Run `pip install 'splitledger[{extra}]'`" in said, command


def test_the_extras_are_those_of_the_package() -> None:
    project = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]
    brought: set[str] = set()
    for extra, modules in MODULES.items():
        names = (re.split(r"\W", each)[0] for each in project["optional-dependencies"][extra])
        imported_as = {"pillow": "PIL", "beautifulsoup4": "bs4"}
        brought |= {imported_as.get(name, name) for name in names} - {"splitledger"}
        assert brought == set(modules)
    assert not [each for each in project["dependencies"] if re.split(r"\W", each)[0] in brought]
