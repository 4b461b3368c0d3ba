"""What lies on the nodes' disks, read without changing any of it."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

import msgspec
import safetensors

from splitledger.config.folder import RunFolder
from splitledger.hospital.standing import Standing
from splitledger.identity.credentials import Credentials
from splitledger.protocol.ports import DamagedError
from splitledger.protocol.steps import Blob, digest
from splitledger.storage.blobs import blob_path
from splitledger.storage.files import part_path
from splitledger.storage.records import RecordReader, records_path


def read_file(path: Path) -> bytes | None:
    try:
        return path.read_bytes()
    except OSError:
        return None


def read_blob(state: Path, blob: Blob) -> bytes | None:
    """None unless it is there and whole."""
    data = read_file(blob_path(state, blob))
    return data if data and digest(data) == blob.digest else None


def read_records(state: Path) -> dict[tuple[str, int], bytes]:
    """All of a node's records, by table and key. Raises `DamagedError` if any is damaged."""
    if not records_path(state).exists():
        return {}
    with contextlib.closing(RecordReader(state)) as records:
        if not records.check_pages():
            return {}
        return {(table, key): value for table, key, value in records.rows()}


def read_standing(state: Path) -> Standing | DamagedError | None:
    """A hospital's checkpoint, or what is wrong with its records."""
    try:
        stored = read_records(state).get(("checkpoint", 0))
        return msgspec.msgpack.decode(stored, type=Standing) if stored else None
    except DamagedError as error:
        return error
    except msgspec.DecodeError as error:
        return DamagedError(f"{records_path(state)}: the checkpoint is unreadable: {error}")


def read_markers(state: Path) -> Iterator[Standing]:
    """Where a hospital stood at each snapshot's marker, as far as its records can be read."""
    with contextlib.suppress(DamagedError), contextlib.closing(RecordReader(state)) as records:
        for _, _, stored in records.rows("markers"):
            yield msgspec.msgpack.decode(stored, type=Standing)


def parts_held(state: Path) -> list[int]:
    """The snapshots of which a node has a part."""
    paths = part_path(state, 0).parent.glob("*.safetensors")
    return sorted(int(path.stem) for path in paths if path.stem.isdecimal())


def secret_of(folder: RunFolder, hospital: str) -> bytes:
    return Credentials(folder.credentials(hospital)).secret()


def miscount(weights: bytes, expected: int | None) -> str | None:
    """Says so if a state's own count of its updates is not the log's."""
    from splitledger.learning import optimisers, tensors

    try:
        updates = optimisers.updates_in(tensors.decode(weights))
    except safetensors.SafetensorError as error:
        return f"is unreadable: {error}"
    return None if updates == expected else f"has had {updates} updates, but the log has {expected}"
