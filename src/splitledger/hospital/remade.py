"""Tells a snapshot's part that was rebuilt past a wrong step (`wrong_steps.py`) from a damaged one.

A closed job's log takes no new digest, so only the hospital's checkpoint can vouch for such a part.
"""

import contextlib
from pathlib import Path
from typing import NamedTuple

import msgspec

from splitledger.hospital.state import HospitalState
from splitledger.protocol.ports import DamagedError
from splitledger.protocol.steps import private_digest
from splitledger.storage.files import part_path
from splitledger.storage.records import records_to_check


class Remade(NamedTuple):
    """The digests that the files have instead of the log's."""

    part: bytes
    settlement: bytes  # empty if the job settles no model


def remade_part(state: Path, secret: bytes, snapshot: int, filed: bytes) -> Remade | None:
    """Reads the checkpoint only if the part does not have the digest that was `filed`."""
    path = part_path(state, snapshot)
    with contextlib.suppress(DamagedError, OSError, msgspec.DecodeError):  # which the caller meets
        if private_digest(secret, path.read_bytes()) != filed:
            with records_to_check(state) as records:
                stored = records.read("checkpoint", 0) or b""
            own = msgspec.msgpack.decode(stored, type=HospitalState)
            if own.remade.get(snapshot) == filed:
                settlement = own.settlements.get(snapshot, b"")
                return Remade(
                    own.parts[snapshot], settlement and private_digest(secret, settlement)
                )
    return None
