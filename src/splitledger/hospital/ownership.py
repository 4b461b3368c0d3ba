"""Sees to it that a hospital never takes another's state folder, or another run's, for its own.

The file `owner` names the hospital and the run. If it names others, what they left is moved into a
folder `foreign-TIME`, and the hospital starts as it would on an empty disk. Nothing is deleted or
written over, as it may be the only copy of a model.
"""

import logging
import time
from pathlib import Path

from splitledger.protocol.steps import digest
from splitledger.storage.files import make_folder, sync_folder, write_durably

log = logging.getLogger(__name__)

_WRITTEN = ("records.*", "snapshots", "metrics.jsonl", "tensorboard")


def take_over(state: Path, hospital: str, run: str) -> None:
    """Call it before anything in `state` is opened. If it is cut short, the next call finishes."""
    path, own = state / "owner", f"{hospital} of run {run}"
    owner = _read_owner(path)
    if owner == own:
        return
    if owner is not None:
        aside = make_folder(state / f"foreign-{time.time_ns()}")
        log.warning("its state folder is that of %s: moving what is there to %s", owner, aside)
        for left in [left for pattern in _WRITTEN for left in state.glob(pattern)]:
            left.rename(aside / left.name)
        sync_folder(aside)
        sync_folder(state)
    write_durably(path, _with_checksum(own.encode()))


def _read_owner(path: Path) -> str | None:
    """A missing or damaged file names nobody, so that it never costs a hospital its own records."""
    try:
        content = path.read_bytes()
    except OSError:
        return None
    owner = content.partition(b"\n")[0]
    return owner.decode() if content == _with_checksum(owner) else None


def _with_checksum(line: bytes) -> bytes:
    return b"%b\n%b\n" % (line, digest(line).hex().encode())
