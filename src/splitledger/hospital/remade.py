"""Tells a snapshot's part or settlement that was rebuilt past a wrong number from a damaged one.

A closed job's log takes no new digest, so only the hospital's checkpoint can vouch for such a part.
"""

import contextlib
import logging
from pathlib import Path
from typing import NamedTuple

import msgspec

from splitledger.hospital.state import HospitalState
from splitledger.protocol.ports import DamagedError
from splitledger.protocol.steps import private_digest
from splitledger.storage.files import part_path, settlement_path
from splitledger.storage.records import records_to_check


class Remade(NamedTuple):
    """The digests that the files have instead of the log's."""

    part: bytes
    settlement: bytes  # empty if the job settles no model


def remade_part(
    state: Path, secret: bytes, snapshot: int, filed: bytes, settlement: bytes | None
) -> Remade | None:
    """Reads the checkpoint only if a file does not have the digest that the log has for it."""
    files = {part_path(state, snapshot): filed, settlement_path(state, snapshot): settlement}
    with contextlib.suppress(DamagedError, OSError, msgspec.DecodeError):  # which the caller meets
        if any(own and private_digest(secret, at.read_bytes()) != own for at, own in files.items()):
            with records_to_check(state) as records:
                stored = records.read("checkpoint", 0) or b""
            own = msgspec.msgpack.decode(stored, type=HospitalState)
            if own.remade.get(snapshot) == filed:
                kept = own.settlements.get(snapshot, b"")
                return Remade(own.parts[snapshot], kept and private_digest(secret, kept))
    return None


def warn_of_remade(hospital: str, snapshot: int, wrong: str) -> None:
    logging.getLogger(__name__).warning(
        "Warning: %s has rebuilt its part of snapshot %d past a %s that was saved wrongly, so "
        "the model differs from the one that it filed.",
        *(hospital, snapshot, wrong),
    )
