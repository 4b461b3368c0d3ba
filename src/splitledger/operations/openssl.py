"""Gives a virtual environment a quick OpenSSL, if the system's is slow.

    python -m splitledger.operations.openssl    # installs the copy, or updates it

Before 3.2, OpenSSL's AES does not use AVX-512, and takes three or four times as long on a processor
that has it (journal/openssl.md). The copy is conda-forge's newest OpenSSL 3. It has the same
interface as the system's library, so nothing is compiled against it.

A process gets whichever `libssl.so.3` is loaded first, and almost any import loads the system's
through `hashlib`. So a `.pth` file loads the copy while the environment's Python starts.
"""

import asyncio
import ctypes
import json
import shutil
import ssl
import subprocess
import sys
import sysconfig
import tempfile
from importlib.util import find_spec
from pathlib import Path
from typing import NamedTuple

from splitledger.system.whole_files import copy_whole, write_whole
from splitledger.transport.session import compiled

QUICK_RELEASE = (3, 2)
_LIBRARY = "libssl.so.3"
_PACKAGE = "openssl >=3.5,<4"  # OpenSSL 4 has another interface
_FETCHING_S = 90  # a firewall may drop the packets without an answer
# It is the first of the `.pth` files, in case another imports `hashlib`.
_LOADER_NAME = "00-splitledger-openssl.pth"
_TRIAL = """
import ctypes, json, sys
library = ctypes.CDLL(sys.argv[1])
library.OpenSSL_version.restype = library.OPENSSL_info.restype = ctypes.c_char_p
import ssl
suites = ssl.create_default_context().get_ciphers()
print(json.dumps({
    "version": library.OpenSSL_version(0).decode(),
    "settings": library.OPENSSL_info(1001).decode(),  # OPENSSL_INFO_CONFIG_DIR
    "ciphers": [suite["name"] for suite in suites if suite["protocol"] == "TLSv1.3"],
    "is_fips": bool(library.OSSL_PROVIDER_available(None, b"fips")),
}))
"""


class UnavailableError(Exception):
    """A library could not be fetched, or may not be used here."""


class _Library(NamedTuple):
    version: str
    settings: str  # the folder of `openssl.cnf` and of the trusted certificates
    ciphers: list[str]
    is_fips: bool


class OwnCopy:
    """The OpenSSL of one virtual environment."""

    def __init__(self, environment: Path, packages: Path) -> None:
        self._folder = environment / "openssl"
        self._loader = packages / _LOADER_NAME

    @classmethod
    def of_this_python(cls) -> "OwnCopy":
        return cls(Path(sys.prefix), Path(sysconfig.get_path("purelib")))

    @property
    def is_installed(self) -> bool:
        return self._loader.exists()

    def update(self) -> str:
        """Installs, replaces or removes the copy, and says what the environment now uses."""
        system = _try(_LIBRARY)
        if system.is_fips or is_quick(system.version):
            self._loader.unlink(missing_ok=True)
            self._remove_all_but(None)
            reason = "is in FIPS mode" if system.is_fips else "is quick"
            return f"splitledger uses the system's {system.version}, which {reason}."
        self._folder.mkdir(exist_ok=True)
        # Each copy has a new folder, so a node that starts meanwhile finds a whole one.
        prefix = Path(tempfile.mkdtemp(prefix="", dir=self._folder))
        try:
            shutil.copymode(self._folder, prefix)  # as nodes may run as another user
            _fetch(prefix)
            (prefix / "ssl").symlink_to(system.settings)  # so the host's policy stays in force
            own = _try(str(library := prefix / "lib" / _LIBRARY))
            if own.ciphers != system.ciphers:
                raise UnavailableError("it would not keep to the ciphers that this machine allows")
        except BaseException:
            shutil.rmtree(prefix)
            raise
        # An image's environment is copied elsewhere to be a later release: see deploy/README.md.
        within = f"/{library.relative_to(self._folder.parent)}"
        loading = f"import ctypes, sys; ctypes.CDLL(sys.prefix + {within!a})\n"
        write_whole(self._loader, loading.encode())
        self._remove_all_but(prefix)
        return (
            f"splitledger uses conda-forge's {own.version}, as the system's is slower. The "
            f"system's updates do not patch this copy. To update it, run `{command()}`."
        )

    def _remove_all_but(self, kept: Path | None) -> None:
        for prefix in set(self._folder.glob("*")) - {kept}:
            shutil.rmtree(prefix)


def command() -> str:
    """Returns the command that installs or updates this environment's copy."""
    return f"{sys.executable} -m splitledger.operations.openssl"


def version_in_use() -> str:
    """Names the library that encrypts this process's steps, as in "OpenSSL 3.0.19 27 Jan 2026"."""
    if not (module := compiled()):
        return ssl.OPENSSL_VERSION
    # Some builds of Python have an OpenSSL inside them, which the compiled module does not use.
    version = ctypes.CDLL(module.__file__).OpenSSL_version
    version.restype = ctypes.c_char_p
    return str(version(0), "ascii")


def is_quick(version: str) -> bool:
    return tuple(map(int, version.split()[1].split(".")[:2])) >= QUICK_RELEASE


def processor_would_gain() -> bool:
    """Says whether this processor has the instructions that only a newer OpenSSL uses."""
    return {"avx512f", "vaes", "vpclmulqdq"} <= set(Path("/proc/cpuinfo").read_text().split())


def _try(library: str) -> _Library:
    """Loads the library in a new process, which reads no `.pth` file, and describes it."""
    done = subprocess.run(
        [sys.executable, "-I", "-S", "-c", _TRIAL, library], capture_output=True, text=True
    )
    if done.returncode:
        reason = done.stderr.strip().rpartition("\n")[2] or f"status {done.returncode}"
        raise UnavailableError(f"{library} does not work here: {reason}")
    return _Library(**json.loads(done.stdout))


def _fetch(prefix: Path) -> None:
    """Puts the two libraries into `prefix`/lib. They look for their settings in `prefix`/ssl."""
    if not find_spec("rattler"):
        raise UnavailableError("it needs the package py-rattler, which `pip` can install")
    import rattler

    async def install(scratch: Path) -> None:
        records = await rattler.solve(
            ["conda-forge"],
            [_PACKAGE],
            gateway=rattler.Gateway(cache_dir=scratch / "index"),
            virtual_packages=rattler.VirtualPackage.detect(),
        )
        await rattler.install(  # which checks the package against the index's SHA-256
            [record for record in records if record.name.normalized == "openssl"],
            scratch / "unpacked",
            cache_dir=scratch / "packages",
            show_progress=False,
            alternative_target_prefix=prefix,
        )

    with tempfile.TemporaryDirectory(dir=prefix) as scratch:
        try:
            asyncio.run(asyncio.wait_for(install(Path(scratch)), _FETCHING_S))
        except Exception as error:  # rattler's errors have no class in common
            reason = str(error).partition("\n")[0] or f"no answer in {_FETCHING_S} s"
            raise UnavailableError(f"conda-forge: {reason}") from error
        for name in (_LIBRARY, "libcrypto.so.3"):
            copy_whole(Path(scratch, "unpacked", "lib", name), prefix / "lib" / name)


def main() -> None:
    copy = OwnCopy.of_this_python()
    try:
        if sys.prefix == sys.base_prefix:
            raise UnavailableError("splitledger is not in a virtual environment")
        print(copy.update())
    except (UnavailableError, OSError) as error:
        whose = "its own" if copy.is_installed else "the system's"
        sys.exit(
            f"No newer OpenSSL was installed ({error}). splitledger still works, on {whose} "
            f"{version_in_use()}. To try again, run `{command()}`."
        )


if __name__ == "__main__":
    main()
