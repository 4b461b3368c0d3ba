"""What lies on the nodes' disks, read without changing any of it, and with no node running.

Any of it may be missing or damaged, so each reader says how it tells of that.
"""

import contextlib
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec

from splitledger.config.folder import RunFolder
from splitledger.hospital.history_file import as_repaired, progress_path
from splitledger.hospital.state import HospitalState
from splitledger.hospital.store import CHECKPOINT_FACTS
from splitledger.identity.credentials import Credentials
from splitledger.protocol.ports import DamagedError
from splitledger.protocol.steps import Blob, digest
from splitledger.storage.blobs import blob_path
from splitledger.storage.files import files_in, is_in_use, part_path
from splitledger.storage.ownership import OWNER_KEY
from splitledger.storage.records import records_path, records_to_check

T = TypeVar("T")


class HospitalDisk(NamedTuple):
    history: bytes = b""
    checkpoint: HospitalState | DamagedError | None = None
    parts: Sequence[int] = ()  # the snapshots of which it has a part
    is_running: bool = False  # its node, which may then be rebuilding what the disk lacks

    def lacks_a_checkpoint(self, saved: int, in_flight: int) -> bool:
        """Although it has saved so many steps that it must have made one."""
        return self.checkpoint is None and saved > CHECKPOINT_FACTS + in_flight


def read_file(path: Path) -> bytes | None:
    try:
        return path.read_bytes()
    except FileNotFoundError:
        return None


def read_lines(path: Path, kind: type[T]) -> Iterator[T]:
    """Of a file of JSON lines. Skips what a full disk or a crash has torn."""
    decode = msgspec.json.Decoder(kind).decode
    for line in path.read_bytes().splitlines() if path.exists() else ():
        with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
            yield decode(line)


def find_blob(folder: RunFolder, servers: list[str], blob: Blob) -> bytes | None:
    """From the first of these servers that has it whole. Raises if one may, but cannot be read."""
    failure = None
    for server in servers:
        try:
            data = read_file(blob_path(folder.state(server), blob))
        except OSError as error:
            data, failure = None, error
        if data is not None and digest(data) == blob.digest:
            return data
    if failure:
        raise failure
    return None


def read_records(state: Path) -> dict[tuple[str, int], bytes]:
    """All of a node's records, by table and key. Raises `DamagedError` if any is damaged."""
    if not records_path(state).exists():
        return {}
    with records_to_check(state) as records:
        if not records.check_pages():
            return {}
        rows = records.rows()
        return {(table, key): value for table, key, value in rows if (table, key) != OWNER_KEY}


def read_hospital_state(state: Path) -> HospitalState | DamagedError | None:
    """A hospital's checkpoint, or what is wrong with its records."""
    try:
        stored = read_records(state).get(("checkpoint", 0))
        return msgspec.msgpack.decode(stored, type=HospitalState) if stored else None
    except DamagedError as error:
        return error
    except msgspec.DecodeError as error:
        return DamagedError(f"{records_path(state)}: the checkpoint is unreadable: {error}")


def read_snapshot_checkpoints(state: Path) -> Iterator[HospitalState]:
    """Where a hospital stood at each snapshot, as far as its records can be read."""
    with contextlib.suppress(DamagedError), records_to_check(state) as records:
        for _, _, stored in records.rows("snapshots"):
            yield msgspec.msgpack.decode(stored, type=HospitalState)


def read_hospital(folder: RunFolder, name: str) -> HospitalDisk:
    is_running = is_in_use(state := folder.state(name))  # first, as it may end at any moment
    history = read_file(path := folder.history(name)) or b""
    if path.exists() and not is_running:  # so a loss of power may have taken its last lines
        history = as_repaired(history, read_file(progress_path(path)) or b"")
    paths = files_in(part_path(state, 0).parent, "*.safetensors")
    parts = sorted(int(path.stem) for path in paths if path.stem.isdecimal())
    return HospitalDisk(history, read_hospital_state(state), parts, is_running)


def secret_of(folder: RunFolder, hospital: str) -> bytes:
    return Credentials(folder.credentials(hospital)).secret()
