"""The versions that let a run outlive the release that began it.

A run records the version of the log's rules and the version of the arithmetic, and keeps both to
its end. Any later release can therefore resume, verify, replay and export the run with the same
bits. Code that differs between versions asks `job.versions`, in one place for each rule.

The format of a folder has a number too. The wire's version is in `protocol/release.py`, as nothing
that is stored depends on the wire. CONTRIBUTING.md says when to raise each number.
"""

import contextlib
import tomllib
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec import Meta

from splitledger.config.files import Section
from splitledger.errors import BadInputError

FOLDER_FORMAT = 9
OLDEST_FORMAT = 5  # of release 0.2.0, which recorded no versions
LOGBOOK = Path("launcher", "memory.json")  # in a folder that `run` has made
FROM_A_LATER_RELEASE = (
    "a later release of splitledger began this job. Install that release, or a newer one."
)


class Versions(Section, frozen=True, kw_only=True):
    rules: Annotated[int, Meta(ge=1)]  # by which `protocol/state.py` turns entries into facts
    # All that lies between a hospital's files and the bits of a weight or a prediction.
    arithmetic: Annotated[int, Meta(ge=1)]

    @property
    def are_known(self) -> bool:
        return self.rules <= NEWEST.rules and self.arithmetic <= NEWEST.arithmetic


FIRST = Versions(rules=1, arithmetic=1)  # of release 0.2.0
SECOND = Versions(rules=2, arithmetic=2)  # of release 0.3.0
THIRD = Versions(rules=3, arithmetic=3)  # of release 0.4.0
FOURTH = Versions(rules=4, arithmetic=4)  # of release 0.5.0
NEWEST = Versions(rules=5, arithmetic=5)
UNRECORDED = Versions(rules=0, arithmetic=0)  # no file can say this


def require_known_format(job_file: Path) -> None:
    """Refuses a run or a kit whose format this release cannot read, before anything touches it."""
    try:
        keys = tomllib.loads(job_file.read_text("utf-8"))
    except (OSError, ValueError):
        return  # whoever reads the file next says what is wrong with it
    if "added_servers" not in keys:  # so a person wrote the file, as every release spells that out
        return
    found = keys.get("folder_format", 0)
    if not isinstance(found, int) or OLDEST_FORMAT <= found <= FOLDER_FORMAT:
        return
    if found > FOLDER_FORMAT:
        writer, fix = "a later release of splitledger", "Install that release, or a newer one."
    else:
        writer = "a version of splitledger before 0.2.0"
        fix = "Use the version that wrote it, or make a new folder with `run` or `provision`."
    raise BadInputError(
        f"{job_file.parent} was written by {writer}. This release cannot continue, check or use "
        f"that folder, and has changed nothing in it. {fix}"
    )


class _Logbook(msgspec.Struct):
    job: str  # its identity


def versions_of_run(root: Path) -> Versions | None:
    """Returns the versions of the run that `run` has begun in this folder, if there is one.

    The folder's job file may be the user's own, which `run` never writes to. So the record that
    counts is the job's identity in the launcher's logbook.
    """
    try:
        logbook = (root / LOGBOOK).read_bytes()
    except (FileNotFoundError, NotADirectoryError):
        return None
    except OSError as error:
        raise BadInputError(f"{root / LOGBOOK}: {error.strerror}. Try again.") from None
    # `run` refuses a damaged logbook. Other commands compare the job's versions with the log's.
    with contextlib.suppress(msgspec.DecodeError, ValueError):
        identity = msgspec.json.decode(logbook, type=_Logbook).job
        keys = msgspec.json.decode(identity, type=dict[str, str])
        found = Versions(
            rules=int(keys.get("versions.rules", FIRST.rules)),
            arithmetic=int(keys.get("versions.arithmetic", FIRST.arithmetic)),
        )
        if not found.are_known:
            raise BadInputError(f"{root}: {FROM_A_LATER_RELEASE}")
        return found
    return None
