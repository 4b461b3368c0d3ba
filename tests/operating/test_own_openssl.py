"""A virtual environment gets its own OpenSSL, and keeps what it has if that fails.

A copy of this process's library stands in for conda-forge's, so the tests need no network.
"""

import shutil
import subprocess
import venv
from pathlib import Path

import psutil
import pytest

from splitledger.operations import openssl, preflight
from splitledger.operations.openssl import OwnCopy, UnavailableError

NAMES = ("libssl.so.3", "libcrypto.so.3")


def copy_libraries(prefix: Path) -> None:
    (prefix / "lib").mkdir()
    for mapped in psutil.Process().memory_maps():
        if Path(mapped.path).name in NAMES:
            shutil.copy(mapped.path, prefix / "lib")


def loaded_from(environment: Path) -> set[Path]:
    """Returns the folders of OpenSSL in a program that begins with `hashlib`, as most do."""
    program = "import hashlib, ssl; print(open('/proc/self/maps').read())"
    command = [environment / "bin/python", "-c", program]
    done = subprocess.run(command, env={}, cwd="/", capture_output=True, text=True, check=True)
    assert not done.stderr
    lines = (line for line in done.stdout.splitlines() if line.endswith(NAMES))
    return {Path(line.split(maxsplit=5)[5]).parent for line in lines}


@pytest.fixture
def environment(tmp_path: Path) -> Path:
    venv.create(folder := tmp_path / "l'hôpital env", symlinks=True)
    return folder


@pytest.fixture
def copy(environment: Path, monkeypatch: pytest.MonkeyPatch) -> OwnCopy:
    monkeypatch.setattr(openssl, "_fetch", copy_libraries)
    monkeypatch.setattr(openssl, "QUICK_RELEASE", (99, 0))
    copy = OwnCopy(environment, next(environment.glob("lib/*/site-packages")))
    assert "To update it, run" in copy.update()
    return copy


def test_an_update_replaces_the_copy_that_python_loads(environment: Path, copy: OwnCopy) -> None:
    (first,) = loaded_from(environment)
    copy.update()
    (second,) = loaded_from(environment)
    assert first.is_relative_to(environment) and not first.exists()
    assert second.is_relative_to(environment)
    assert (second.parent / "ssl/openssl.cnf").exists()
    assert second.parent.stat().st_mode == environment.stat().st_mode


def test_an_environment_that_is_moved_keeps_its_copy(environment: Path, copy: OwnCopy) -> None:
    (found,) = loaded_from(moved := environment.rename(environment.with_name("moved")))
    assert found.is_relative_to(moved)


def test_a_copy_that_does_not_work_is_not_taken(
    environment: Path, copy: OwnCopy, monkeypatch: pytest.MonkeyPatch
) -> None:
    (before,) = loaded_from(environment)
    monkeypatch.setattr(openssl, "_fetch", lambda prefix: None)
    with pytest.raises(UnavailableError, match="does not work here"):
        copy.update()
    assert loaded_from(environment) == {before}
    assert list((environment / "openssl").iterdir()) == [before.parent]


def test_the_copy_goes_once_the_system_has_a_quick_library(
    environment: Path, copy: OwnCopy, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(openssl, "QUICK_RELEASE", (3, 0))
    assert "the system's" in copy.update()
    (folder,) = loaded_from(environment)
    assert not folder.is_relative_to(environment) and not copy.is_installed


@pytest.mark.parametrize(
    ("release", "has_avx512", "is_slow"),
    [("3.0.19", True, True), ("3.0.19", False, False), ("3.10.1", True, False)],
)
def test_preflight_warns_only_where_a_newer_library_would_gain(
    monkeypatch: pytest.MonkeyPatch, release: str, has_avx512: bool, is_slow: bool
) -> None:
    monkeypatch.setattr(openssl, "version_in_use", lambda: f"OpenSSL {release} 1 Jan 2026")
    monkeypatch.setattr(openssl, "processor_would_gain", lambda: has_avx512)
    if is_slow:
        with pytest.raises(preflight.DoubtError, match=r"-m splitledger\.operations\.openssl"):
            preflight._openssl()
    else:
        assert release in preflight._openssl()
