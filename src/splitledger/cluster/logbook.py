"""What the launcher remembers from one start to the next. No node ever reads it."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

import msgspec

from splitledger.config.chosen import Chosen
from splitledger.config.folder import RunFolder
from splitledger.config.job import Event
from splitledger.config.limits import LimitsOf
from splitledger.config.names import Sites
from splitledger.config.scans import Scans
from splitledger.config.versions import LOGBOOK
from splitledger.errors import BadInputError
from splitledger.protocol.stages import StepTimes
from splitledger.storage.files import write_durably
from splitledger.system.clock import time_of_day_s

EVERY_NODE = "*"  # whose outage a pause of the run is
SAVED_EVERY_S = 1.0


class Fired(msgspec.Struct):
    event: Event
    nodes: list[str]
    time: float
    saved: int


class Outage(msgspec.Struct):
    """A time for which a node was itself under a fault."""

    node: str
    restarts: bool
    start: float
    end: float | None = None  # None if it lasted until the launcher stopped
    is_rest: bool = False  # and no fault: the hospital is outside its hours


class Stretch(msgspec.Struct):
    """The time for which one `splitledger run` kept the nodes going, in Unix seconds."""

    start: float
    end: float
    outages: list[Outage] = []


class Usage(msgspec.Struct):
    """What one node has used, over all its lives."""

    cpu_s: float = 0
    peak_rss_bytes: int = 0
    idle_rss_bytes: int = 0  # of a trunk server that is ready and has yet to grant any memory
    peak_held_bytes: int = 0
    starts: int = 0


class Logbook(msgspec.Struct):
    run: str
    job: str  # its identity
    code: str  # the digest of its network
    scans: Scans | None = None  # the job's, as the node files were last given it
    start: str | None = None  # the ID of the run whose weights it began with
    chosen: Chosen = Chosen()  # for the settings that the job file leaves out
    limits: tuple[LimitsOf, ...] = ()  # the job's, as the node files were last given them
    counts: dict[str, tuple[int, int]] = {}  # training and held-out studies, to predict bytes
    stretches: list[Stretch] = []
    fired: list[Fired] = []
    usage: dict[str, Usage] = {}
    step_times: dict[
        str, dict[str, StepTimes]
    ] = {}  # by server and hospital, over all their starts
    admitted: Sites = ()  # with the next, the nodes that it has set up since the start
    added_servers: int = 0
    seen: tuple[int, bytes] | None = None  # of the log. If every node forgets, only we can notice.
    completed: float | None = None  # when the final snapshot was first seen to be complete
    is_over: bool = False  # and every node has caught up with that

    @classmethod
    def load(cls, folder: RunFolder) -> "Logbook":
        path = logbook_path(folder)
        try:
            return msgspec.json.decode(path.read_bytes(), type=cls)
        except (OSError, msgspec.DecodeError) as error:
            raise BadInputError(
                f"{path}: {error}. Restore that file, or name another folder."
            ) from None

    @property
    def latest_s(self) -> float:
        """The latest time that an earlier start can have noted, also one that was killed."""
        return self.stretches[-1].end + SAVED_EVERY_S if self.stretches else 0.0

    def save(self, folder: RunFolder) -> None:
        write_durably(logbook_path(folder), msgspec.json.encode(self))

    @contextlib.contextmanager
    def outage(self, node: str, restarts: bool, is_rest: bool = False) -> Iterator[None]:
        outage = Outage(node, restarts, time_of_day_s(), is_rest=is_rest)
        self.stretches[-1].outages.append(outage)
        yield
        outage.end = time_of_day_s()


def logbook_path(folder: RunFolder) -> Path:
    return folder.root / LOGBOOK
