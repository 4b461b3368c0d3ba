"""Podman with a store of its own, and the images of deploy/Containerfile, built with no registry.

The base comes from debootstrap. The wheels are fetched beforehand by this machine's own pip, so
the build needs only Debian's mirror.
"""

import contextlib
import os
import resource
import shutil
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from tests.repository import ROOT

TOOLS = ("podman", "runc", "catatonit", "docker-compose", "debootstrap", "systemd-nspawn")
IMAGE, MEMBER_IMAGE = "localhost/splitledger", "localhost/splitledger-ledger"
# Some machines let not even root raise a limit, so a container asks for no more than we have.
MOST_FILES = min(resource.getrlimit(resource.RLIMIT_NOFILE)[1], 1 << 16)
_MOST_PROCESSES = 4096


def run(
    *words: object, status: int | None = 0, **options: object
) -> subprocess.CompletedProcess[str]:
    """Runs a program, and checks its exit status unless that is None."""
    done = subprocess.run(
        [*map(str, words)], capture_output=True, text=True, stdin=subprocess.DEVNULL, **options
    )
    assert status in (None, done.returncode), (words, done.stdout[-4000:], done.stderr[-4000:])
    return done


@dataclass(frozen=True)
class Engine:
    home: Path

    @property
    def environment(self) -> dict[str, str]:
        files = {"CONTAINERS_CONF": "engine.conf", "CONTAINERS_STORAGE_CONF": "storage.conf"}
        return os.environ | {name: str(self.home / file) for name, file in files.items()}

    def podman(self, *words: object, status: int | None = 0) -> str:
        return run("podman", *words, status=status, env=self.environment).stdout.strip()

    def build(self, tag: str, file: Path, context: Path, *options: object) -> None:
        how = "--isolation", "chroot", "--pull-never", "--layers"
        self.podman("build", *how, "--file", file, "--tag", tag, *options, context)


@contextlib.contextmanager
def engine_with_images(home: Path) -> Iterator[Engine]:
    engine = Engine(home)
    (home / "storage.conf").write_text(
        f'[storage]\ndriver = "overlay"\ngraphroot = "{home}/store"\nrunroot = "{home}/run"\n'
    )
    limits = [f"nofile={MOST_FILES}:{MOST_FILES}", f"nproc={_MOST_PROCESSES}:{_MOST_PROCESSES}"]
    (home / "engine.conf").write_text(
        f"[containers]\ndefault_ulimits = {limits}\n"
        f'[engine]\nruntime = "runc"\ntmp_dir = "{home}/tmp"\n'
        f'[network]\nnetwork_backend = "netavark"\nnetwork_config_dir = "{home}/networks"\n'
    )
    try:
        _import_base(engine, "localhost/bookworm")
        options = [
            *("--ignorefile", ROOT / "deploy/Containerfile.dockerignore"),
            *("--volume", f"{_wheels(home / 'wheels')}:/wheels:ro"),
            "--build-arg=BASE=localhost/bookworm",
            "--build-arg=PIP_NO_INDEX=true",
            "--build-arg=PIP_FIND_LINKS=/wheels",
        ]
        engine.build(IMAGE, ROOT / "deploy/Containerfile", ROOT, *options)
        options.append("--build-arg=EXTRA=")
        engine.build(MEMBER_IMAGE, ROOT / "deploy/Containerfile", ROOT, *options)
        yield engine
    finally:
        engine.podman("rm", "--all", "--force", "--time=0", status=None)
        engine.podman("network", "prune", "--force", status=None)
        engine.podman("rmi", "--all", "--force", status=None)  # they take some gigabytes
        run("umount", home / "store/overlay", status=None)  # which podman leaves mounted


def _import_base(engine: Engine, tag: str) -> None:
    folder, archive = engine.home / "base", engine.home / "base.tar"
    run("debootstrap", "--variant=minbase", "bookworm", folder)
    run("tar", "--create", "--file", archive, "--directory", folder, ".")
    shutil.rmtree(folder)
    engine.podman("import", archive, tag)
    archive.unlink()


def _wheels(folder: Path) -> Path:
    """Those of a hospital, for Debian 12's Python."""
    package = tomllib.loads((ROOT / "pyproject.toml").read_text())
    extras = package["project"]["optional-dependencies"]
    needed = [*package["build-system"]["requires"], *package["project"]["dependencies"]]
    needed += [*extras["trunk"], *extras["operator"], *extras["hospital"]]
    run(
        *(sys.executable, "-m", "pip", "download", "--dest", folder, "--only-binary=:all:"),
        *("--python-version=3.11", "--constraint", ROOT / "constraints.txt"),
        *(each for each in needed if not each.startswith("splitledger")),
    )
    return folder
