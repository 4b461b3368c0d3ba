"""The file by which `serve` tells a trunk server's process which hospitals run."""

import contextlib
import os
from pathlib import Path

import msgspec

from splitledger.protocol.sightings import Roll

_ROOM_BYTES = 1 << 14


def read_roll(folder: Path) -> Roll:
    with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):  # it is soon written again
        return msgspec.json.decode((folder / "roll").read_bytes(), type=Roll)
    return Roll()


def write_roll(folder: Path, roll: Roll) -> None:
    """Writes in place, which a full disk allows. An old roll is worse than none."""
    if read_roll(folder) == roll:
        return
    path = folder / "roll"
    try:
        with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT, 0o666), "wb") as file:
            size_bytes = max(_ROOM_BYTES, path.stat().st_size)
            os.pwrite(file.fileno(), msgspec.json.encode(roll).ljust(size_bytes), 0)
    except OSError:
        path.unlink(missing_ok=True)
        raise
