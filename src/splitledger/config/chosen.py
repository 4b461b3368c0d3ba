"""The settings that splitledger chooses for a job that leaves them out, and their record.

`operations/sizing.py` chooses them once, when a run is made. The run's copy of the job then spells
each value out under its own key, like any other, and repeats it under `[chosen]`. A key counts as
chosen only while the two agree, so a value that a person has edited is obeyed.
"""

import contextlib
import tomllib
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec import Meta

from splitledger.config.files import Section
from splitledger.config.versions import LOGBOOK

MOST_IN_FLIGHT = 64
USABLE_SHARE = 0.95  # of a machine's memory. The rest is for the kernel, and for the ledger.
_TABLES = {
    "in_flight": None,
    "threads_a_pass": "numerics",
    "round_steps": "training",
    "trunk_memory_mib": None,
}

_Few = Annotated[int, Meta(ge=1, le=MOST_IN_FLIGHT)]
_Many = Annotated[int, Meta(ge=1, le=10**9)]


class Chosen(Section, frozen=True, kw_only=True):
    # These three decide the bits, or what `verify` checks, so a run keeps them to its end.
    in_flight: _Few | None = None  # at the largest hospital: see `Job.in_flight_of`
    threads_a_pass: _Few | None = None
    round_steps: _Many | None = None
    # These two are chosen again for the machine on which a run resumes.
    trunk_memory_mib: _Many | None = None
    pass_s: _Many | None = None  # a generous guess at a long pass, for waits that have no lease


class Machine(Section, frozen=True, kw_only=True):
    """What a machine has for the nodes that run on it."""

    cores: _Many
    memory_mib: _Many


class _Logbook(msgspec.Struct):
    chosen: Chosen = Chosen()


def left_open(job_file: Path) -> set[str]:
    """Returns the fields of `Chosen` that a valid job file leaves to us."""
    keys = tomllib.loads(job_file.read_text("utf-8"))
    given = {
        key: (keys.get(table, {}) if table else keys).get(key) for key, table in _TABLES.items()
    }
    before = keys.get("chosen", {})
    return {key for key in Chosen.__struct_fields__ if given.get(key) in (None, before.get(key))}


def only(keys: set[str], chosen: Chosen) -> Chosen:
    return Chosen(**{key: getattr(chosen, key) for key in keys})


def chosen_for_run(root: Path) -> Chosen | None:
    """Returns what was chosen for the run that `run` has begun in this folder, if there is one.

    The logbook records it, as the folder's job file may be the user's own, which is never written.
    """
    with contextlib.suppress(OSError, msgspec.DecodeError):  # which `versions_of_run` explains
        return msgspec.json.decode((root / LOGBOOK).read_bytes(), type=_Logbook).chosen
    return None
