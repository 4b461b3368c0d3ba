"""Installs a copy of this package that has the next number and the next wire."""

import shutil
import site
import sysconfig
import venv
from pathlib import Path

import splitledger
from splitledger.protocol.release import RUNNING, VERSION, WIRE, Release

NEXT = Release(WIRE + 1, RUNNING.major, RUNNING.minor + 1, 0)


def packages_of(program: Path) -> Path:
    return Path(sysconfig.get_path("purelib", "venv", {"base": str(program)}))


def install(program: Path, release: Release = NEXT) -> Path:
    """Makes a real virtual environment, which borrows this one's libraries."""
    venv.create(program, symlinks=True)
    (packages_of(program) / "libraries.pth").write_text("\n".join(site.getsitepackages()))
    package = packages_of(program) / "splitledger"
    shutil.copytree(Path(splitledger.__file__).parent, package)
    text = (path := package / "protocol" / "release.py").read_text()
    text = text.replace(f'"{VERSION}"', f'"{release.version}"')
    path.write_text(text.replace(f"WIRE = {WIRE}", f"WIRE = {release.wire}"))
    return program


def spoil(program: Path, module: str, line: str) -> None:
    with (packages_of(program) / "splitledger" / module).open("a") as source:
        source.write(f"{line}\n")
