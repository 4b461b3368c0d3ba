"""A Python has some names of `os` and `socket` only if the system that built it had them."""

import asyncio
import errno
import os
import resource
import subprocess
import sys
import sysconfig
from pathlib import Path

import pytest

from splitledger.system.memory_files import memory_file
from tests.clusters import train

LIKE_CONDA = """
import _socket, os, posix, socket

for module in os, posix, socket, _socket:
    for name in list(vars(module)):
        if name.startswith(("memfd_create", "MFD_", "TCP_NOTSENT_LOWAT")):
            delattr(module, name)
"""
JOB = "studies = [128, 64]\ntrunk_servers = 1"


def test_a_job_trains_without_the_names_that_conda_forges_python_lacks(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(LIKE_CONDA)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    train(tmp_path, JOB).assert_promises_kept()


def test_a_memory_file_is_not_inherited_and_a_shortage_is_an_error():
    with os.fdopen(memory_file("test"), "rb") as file:
        assert not os.get_inheritable(file.fileno())
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
    try:
        with pytest.raises(OSError) as raised:
            memory_file("test")
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    assert raised.value.errno == errno.EMFILE


async def install_conda_python(prefix: Path) -> None:
    import rattler

    records = await rattler.solve(
        ["conda-forge"],
        [f"python {sysconfig.get_python_version()}.*"],
        virtual_packages=rattler.VirtualPackage.detect(),
    )
    await rattler.install(records, prefix, show_progress=False)


@pytest.mark.drill
def test_a_job_trains_verifies_replays_and_exports_under_conda_forges_python(tmp_path):
    """That Python is of this one's version, so it can use this environment's packages."""
    asyncio.run(install_conda_python(prefix := tmp_path / "conda"))
    packages = prefix / Path(sysconfig.get_path("purelib")).relative_to(sys.prefix)
    borrowed = sysconfig.get_path("purelib")
    (packages / "borrowed.pth").write_text(f"import site; site.addsitedir({borrowed!r})\n")
    (tmp_path / "job.toml").write_text(JOB)
    for command in (
        "run job.toml --dir run",
        "verify run",
        "replay run",
        "export run --hospital hospital-0 --out model.pt2",
    ):
        words = prefix / "bin" / "python", "-m", "splitledger", *command.split()
        subprocess.run(words, cwd=tmp_path, check=True)
    assert (tmp_path / "model.pt2").stat().st_size
