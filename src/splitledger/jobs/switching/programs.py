"""The releases that a site has installed beside the running one, and which of them runs a kit.

Each is a virtual environment in one folder. Only the installation or the site's own environment
says where that folder is. No message and no file of a kit can name a program, so a node runs
nothing but what its site has put there.

A node notes among its credentials to which release it has switched. A service manager still starts
the first program, and people still type its name. So every command looks for that note first, and
leaves the kit to the later release. It reads as little of the kit as it can, as that release may
have added keys.
"""

import contextlib
import ctypes
import os
import subprocess
import sys
import tomllib
from collections.abc import Sequence
from pathlib import Path
from typing import NoReturn

from splitledger.config.folder import enrolment_of
from splitledger.errors import BadInputError, NoReleaseError
from splitledger.protocol.release import RELEASE, RUNNING, Release, release_in
from splitledger.protocol.switching import choice
from splitledger.storage.files import files_in, write_durably

FOLDER_VARIABLE = "SPLITLEDGER_RELEASES"
FOLDER_NAME = "later-releases"
ASKING_S = 60.0  # for a program to say which release it is
_ENVIRONMENT = dict(os.environ)  # before this release has pinned its numerics
_NOTE = "switched-to"


def releases_folder() -> Path:
    """Whoever can write to the usual folder could change the running program anyway."""
    if named := os.environ.get(FOLDER_VARIABLE):
        return Path(named).absolute()
    own = Path(sys.prefix)
    return own.parent if own.parent.name == FOLDER_NAME else own / FOLDER_NAME


def installed() -> list[Path]:
    """Returns the folder of each other program. One whose name begins with a dot is left out."""
    with contextlib.suppress(NotADirectoryError):
        found = files_in(releases_folder(), "[!.]*")
        return [each for each in found if each.is_dir() and each != Path(sys.prefix)]
    return []


def command_of(program: Path) -> list[str]:
    """Not its script `splitledger`, which works only where the environment was made."""
    return [str(program / "bin" / "python"), "-P", "-m", "splitledger"]


def release_of(program: Path) -> Release | None:
    """Returns None if it does not start."""
    with contextlib.suppress(OSError, subprocess.SubprocessError):
        command = [*command_of(program), "--version"]
        said = subprocess.check_output(
            command, stdin=subprocess.DEVNULL, stderr=subprocess.DEVNULL, timeout=ASKING_S
        )
        return release_in(said.decode(errors="replace"))
    return None


def make_durable(program: Path) -> None:
    """Syncs the program's file system. pip syncs nothing, and a switch cannot be taken back."""
    descriptor = os.open(program, os.O_RDONLY)
    try:
        if ctypes.CDLL(None, use_errno=True).syncfs(descriptor):
            raise OSError(number := ctypes.get_errno(), os.strerror(number), str(program))
    finally:
        os.close(descriptor)


def note_switch(enrolment: Path, release: Release) -> None:
    write_durably(enrolment / _NOTE, f"{release}\n".encode(), is_shared=True)


def become(program: Path) -> NoReturn:
    """Runs this very command with that program, under the same process ID."""
    command = [*command_of(program), *sys.argv[1:]]
    try:
        os.execve(command[0], command, _ENVIRONMENT)
    except OSError as error:
        raise NoReleaseError(f"{command[0]} cannot be run: {error}. Install it again.") from None


def leave_to_a_later_release(arguments: Sequence[str]) -> None:
    """Returns only if the kit that the arguments name, if any, is for this release to use."""
    enrolment = next(filter(None, map(_enrolment_at, arguments)), None)
    if not (enrolment and (noted := _noted_in(enrolment)) and noted > RUNNING):
        return
    programs = {release: each for each in installed() if (release := release_of(each))}
    if not (chosen := choice(noted, RUNNING, programs)):
        raise NoReleaseError(
            f"{enrolment / _NOTE} says that this kit has been switched to {noted}, so {RELEASE} "
            f"may no longer use it. No such release starts in {releases_folder()}. Install it "
            "there, or run this command with that release or a later one."
        )
    if chosen > noted:  # or the kit would go back if the earlier one were installed again
        with contextlib.suppress(OSError):
            make_durable(programs[chosen])
            note_switch(enrolment, chosen)
    become(programs[chosen])


def _noted_in(enrolment: Path) -> Release | None:
    """A node whose note is lost or damaged hears the order again, like one that was down."""
    with contextlib.suppress(FileNotFoundError, NotADirectoryError, PermissionError):
        return release_in((enrolment / _NOTE).read_text(errors="replace"))
    return None


def _enrolment_at(argument: str) -> Path | None:
    """The command itself says what is wrong with any argument that is no kit and no node file."""
    place = Path(argument.rpartition("=")[2] if argument.startswith("--") else argument)
    with contextlib.suppress(OSError, ValueError, BadInputError):
        files = files_in(place / "config", "*.toml") if place.is_dir() else [place]
        if len(files) == 1 and files[0].suffix == ".toml" and files[0].is_file():
            named = tomllib.loads(files[0].read_text("utf-8-sig")).get("credentials")
            return enrolment_of(files[0].parent / named) if isinstance(named, str) else None
    return None
