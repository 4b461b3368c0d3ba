"""Keeps a backup from before `rewind` from bringing the lost time back.

Such a backup may have heard more facts than the true state, so the count of facts cannot choose.
`rewind` therefore counts itself in the credentials, and among the records, which the mirror copies.
Whichever of the three has a lower count than another was restored, and its model is set aside.
The history may be restored with any of them or alone, so it has a count of its own beside it.
"""

import contextlib
import logging
from collections.abc import Sequence
from pathlib import Path

from splitledger.config.node import NodeConfig
from splitledger.hospital.history_file import progress_path
from splitledger.hospital.job_record_rows import rewinds_among
from splitledger.hospital.job_records import OF_THE_MODEL
from splitledger.hospital.store import REWINDS
from splitledger.identity.credentials import write_private
from splitledger.protocol.ports import DamagedError
from splitledger.storage.files import (
    exclusive,
    files_in,
    make_folder,
    move_aside,
    read_line,
    with_checksum,
    write_durably,
)
from splitledger.storage.ownership import written_in
from splitledger.storage.records import RecordReader

log = logging.getLogger(__name__)

ASIDE = "rewound"


def noted(config: NodeConfig) -> int:
    return noted_in(Path(config.credentials))


def noted_in(credentials: Path) -> int:
    """Returns how often the job was rewound, as the hospital's credentials know."""
    return int(read_line(credentials / REWINDS) or 0)


def note(config: NodeConfig, rewinds: int) -> None:
    write_private(Path(config.credentials, REWINDS), with_checksum(b"%d" % rewinds))


def set_history_aside(config: NodeConfig) -> list[Path]:
    history = config.history_path
    told = [path for path in (history, progress_path(history)) if path.exists()]
    return [move_aside(told, history.parent, ASIDE)] if told else []


def set_job_records_aside(config: NodeConfig) -> list[Path]:
    own = Path(config.credentials)
    lost = [path for pattern in OF_THE_MODEL for path in files_in(own, pattern)]
    return [move_aside(lost, own, ASIDE)] if lost else []


def set_lost_time_aside(config: NodeConfig, in_mirror: Sequence[str]) -> None:
    """To be called before the state folder is opened, with the names of the mirror's files."""
    state, rewinds = Path(config.state), max(noted(config), rewinds_among(in_mirror))
    if not rewinds:
        return
    with exclusive(state):
        is_old = has_missed(state, rewinds)
        if noted(config) < rewinds:
            set_job_records_aside(config)
            note(config, rewinds)
        _bring_history_to(config, rewinds)
        if is_old:
            aside = move_aside(written_in(state), state, ASIDE)
            log.warning("its state folder is from before `rewind`, and has been moved to %s", aside)


def _bring_history_to(config: NodeConfig, rewinds: int) -> None:
    """If the history's own count is lost, each history that was set aside shows one `rewind`.

    A backup that is unpacked over the kit leaves the count, but begins as such a history does.
    """
    history = config.history_path
    own = int(read_line(path := progress_path(history).with_suffix(f".{REWINDS}")) or 0)
    folders = files_in(history.parent, f"{ASIDE}-*")
    earlier = [line for folder in folders if (line := _first_line(folder / history.name))]
    if (own or len(earlier)) < rewinds or _first_line(history) in earlier:
        for aside in set_history_aside(config):
            log.warning("its history is from before `rewind`, and has been moved to %s", aside)
    if own < rewinds:
        make_folder(history.parent)
        write_durably(path, with_checksum(b"%d" % rewinds))


def _first_line(history: Path) -> bytes:
    """It has the time of day, so no two histories share it."""
    with contextlib.suppress(FileNotFoundError), history.open("rb") as lines:
        return lines.readline()
    return b""


def has_missed(state: Path, rewinds: int) -> bool:
    """Returns whether the folder has a checkpoint from before the last of so many rewinds."""
    with contextlib.suppress(DamagedError), contextlib.closing(RecordReader(state)) as records:
        marks = [key for table, key in records.listed() if table == REWINDS]
        if records.read("checkpoint", 0) and max(marks, default=0) < rewinds:
            records.check()  # as damage could hide the count
            return True
    return False
