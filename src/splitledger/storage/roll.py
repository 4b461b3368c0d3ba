"""The file by which `serve` or `run` tells a trunk server's process which hospitals run."""

import contextlib
from pathlib import Path

import msgspec

from splitledger.protocol.sightings import Roll
from splitledger.storage.files import write_durably


def read_roll(folder: Path) -> Roll:
    with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):  # it is soon written again
        return msgspec.json.decode((folder / "roll").read_bytes(), type=Roll)
    return Roll()


def write_roll(folder: Path, roll: Roll) -> None:
    if read_roll(folder) != roll:
        write_durably(folder / "roll", msgspec.json.encode(roll))
