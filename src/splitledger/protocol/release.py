"""Names this release of splitledger, and the version of the wire on which its nodes talk.

Nodes of two releases work together if they share the wire's version, and both know the versions of
the job (`config/versions.py`).

All of an alliance's jobs use the same certificates and ports. So a connection's handshake names a
*label*, which is the wire and the job, and no message of one job can be heard in another.
"""

import re
from typing import Annotated, NamedTuple, cast

from msgspec import Meta

VERSION = "0.6.0"
# Of `VERSION`. A node tells these, as no text may leave a hospital.
NUMBERS = cast(tuple[int, int, int], tuple(map(int, VERSION.split(".")[:3])))
WIRE = 18  # raised with every change to a message, and with every new kind of entry or notice
RELEASE = f"splitledger {VERSION} (wire {WIRE})"  # no release may change this form
WIRE_LABEL = f"splitledger with wire {WIRE}"
QUEUE = "queue"  # in place of a job, on the connections that tell which jobs there are
VERSION_PATTERN = r"([0-9]{1,3})\.([0-9]{1,3})\.([0-9]{1,3})"

_Small = Annotated[int, Meta(ge=0, le=999)]


class Release(NamedTuple):
    """A later one is greater."""

    wire: _Small
    major: _Small
    minor: _Small
    patch: _Small

    @property
    def version(self) -> str:
        return f"{self.major}.{self.minor}.{self.patch}"

    def __str__(self) -> str:
        return f"splitledger {self.version} (wire {self.wire})"


RUNNING = Release(WIRE, *NUMBERS)


def release_in(words: str) -> Release | None:
    """Reads what `RELEASE` is in any release."""
    found = re.fullmatch(rf"splitledger {VERSION_PATTERN} \(wire ([0-9]{{1,3}})\)", words.strip())
    return Release(int(found[4]), *map(int, found.groups()[:3])) if found else None


def label_of(job: str) -> str:
    """`job` is a run ID, or empty for the job that was provisioned."""
    return f"{WIRE_LABEL} for {job}" if job else WIRE_LABEL


def is_of_this_wire(release: str) -> bool:
    """`release` is as `RELEASE` names one."""
    return release.endswith(f"(wire {WIRE})")


def may_read_on(servers: int, alike: int, unlike: int) -> bool:
    """Whether a server may disregard an `Upgraded` that names a later wire.

    Of so many servers, `alike` are known to speak its own wire, and `unlike` another.
    """
    return 2 * alike > servers and unlike < 2


def job_in(label: str) -> str | None:
    """Returns None if the label is of another wire."""
    wire, _, job = label.partition(" for ")
    return job if wire == WIRE_LABEL else None
