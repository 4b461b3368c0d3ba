"""Makes one log of the trunk servers' copies in a folder, and says why that log may be short.

Any copy may be short, damaged or gone. The longest intact one is taken, and the others continue it
as far as their entries fit its hash chain. A copy that ends at damage, or differs, raises a doubt.
So does any other file in the folder which shows that the run had come further.
"""

import contextlib
from pathlib import Path
from typing import NamedTuple

import msgspec

from splitledger.config.folder import RunFolder
from splitledger.config.names import is_hospital
from splitledger.config.versions import LOGBOOK
from splitledger.protocol.ports import DamagedError
from splitledger.protocol.state import State
from splitledger.protocol.steps import first_chain_hash, next_chain_hash
from splitledger.storage.files import files_in, part_path
from splitledger.storage.records import records_path, records_to_check
from splitledger.storage.stored_note import noted_in
from splitledger.trunk.log.archive import Logged
from splitledger.trunk.log.comparing import judge

decode_logged = msgspec.msgpack.Decoder(Logged).decode


def server_states(folder: RunFolder) -> list[Path]:
    return files_in(folder.state("trunk-0").parent, "trunk-*")


def joined_copies(folder: RunFolder, run: str) -> tuple[list[Logged], str]:
    """Returns the log, and why the copies leave a doubt about it, if they do."""
    states = [state for state in server_states(folder) if records_path(state).exists()]
    rows: list[Logged] = []
    differing = ""
    for state in states:
        if not (rows and _fits(state, rows)):
            _continue(own := list[Logged](), state, run)
            wrong = judge(*([row.entry for row in log] for log in (own, rows)))
            if wrong == "both":
                differing = f"{records_path(state)} has a different log than another trunk server"
            if wrong == "other" or (wrong != "own" and len(own) > len(rows)):
                rows = own
    while True:
        length = len(rows)
        damaged = [state for state in states if not _continue(rows, state, run)]
        if not damaged or len(rows) == length:
            break
    # A sound copy beside them may be an old one. Only the witnesses can tell.
    is_cut = damaged and damaged == states
    return rows, differing or (f"{records_path(damaged[0])} is damaged" if is_cut else "")


def _fits(state: Path, rows: list[Logged]) -> bool:
    """Whether the server is known to have stored this very log, and perhaps more."""
    with contextlib.suppress(DamagedError, msgspec.DecodeError), records_to_check(state) as records:
        return decode_logged(records.read("log", len(rows)) or b"") == rows[-1]
    return False


def _continue(rows: list[Logged], state: Path, run: str) -> bool:
    """Adds the entries of a server's copy that continue the rows. False if damage ends them."""
    chain_hash = rows[-1].chain_hash if rows else first_chain_hash(run)
    with contextlib.suppress(DamagedError, msgspec.DecodeError), records_to_check(state) as records:
        while stored := records.read("log", len(rows) + 1):
            row = decode_logged(stored)
            if row.chain_hash != (chain_hash := next_chain_hash(chain_hash, row.entry)):
                return False
            rows.append(row)
        return records.read("log", len(rows) + 2) is None
    return False


class _Logbook(msgspec.Struct):
    seen: tuple[int, bytes] | None = None
    is_over: bool = True


class Witnesses(NamedTuple):
    """How far the run had come, by the files that lie outside the servers' state folders."""

    position: int
    parts: dict[int, Path]  # a hospital's part of each snapshot
    is_over: bool  # unless a launcher says that it has yet to see the run out

    @classmethod
    def read(cls, folder: RunFolder, run: str) -> "Witnesses":
        """In a live run, they must be read before the log."""
        position = noted_in(files_in(folder.credentials("trunk-0").parent, "trunk-*"), run)
        logbook = _Logbook()
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
            logbook = msgspec.json.decode((folder.root / LOGBOOK).read_bytes(), type=_Logbook)
        nodes = files_in(folder.state("trunk-0").parent, "*")
        kept = (part_path(each, 0).parent for each in nodes if is_hospital(each.name))
        paths = (path for each in kept if each.is_dir() for path in files_in(each, "*.safetensors"))
        parts = {int(path.stem): path for path in paths if path.stem.isdecimal()}
        return cls(max(position, logbook.seen[0] if logbook.seen else 0), parts, logbook.is_over)

    def doubt_about(self, state: State) -> str:
        if state.position < self.position:
            return (
                f"the log had reached position {self.position:,}, and the trunk servers' disks "
                f"have it only up to position {state.position:,}"
            )
        if not state.is_trained and (last := max(self.parts, default=-1)) >= len(state.snapshots):
            return f"{self.parts[last]} is of a snapshot that no trunk server's log has"
        return ""
