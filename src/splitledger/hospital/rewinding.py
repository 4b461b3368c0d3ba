"""Takes a hospital back to an earlier point of a job, after the servers have lost the later steps.

A hospital stops at a log that contradicts its checkpoint, its mirror or its history. That is right
until its people decide to go on with servers that were restored from a backup. `rewind` then moves
those three into folders `rewound-TIME`, and deletes nothing. The hospital starts as after a lost
disk, from the seed or from its checkpoint of a snapshot that the backup has. If the history
since then is pruned, it turns to the checkpoints of `starts.py`.

Nothing here vouches for the new log. If it lacks that snapshot, the hospital stops again.
"""

import contextlib
from pathlib import Path

import msgspec

from splitledger.config.node import NodeConfig
from splitledger.errors import BadInputError, FatalError
from splitledger.hospital import rewinds
from splitledger.hospital.aftermath import mend_history
from splitledger.hospital.job_records import JobRecordFiles
from splitledger.hospital.keeping import mend_with_mirror, mirror_of, records_of
from splitledger.hospital.mirror import of_the_model
from splitledger.hospital.rewinds import ASIDE
from splitledger.hospital.state import HospitalState
from splitledger.hospital.store import REWINDS, REWOUND, STARTING_POINTS
from splitledger.protocol.ports import DamagedError, Row
from splitledger.storage.files import (
    exclusive,
    files_in,
    make_folder,
    move_aside,
    part_path,
    settlement_path,
    write_durably,
)
from splitledger.storage.ownership import written_in
from splitledger.storage.records import RecordReader
from splitledger.system.concurrency import Waits


async def rewind(config: NodeConfig, snapshot: int | None) -> list[Path]:
    """Returns the folders with what was set aside. If it is cut short, it can be called again."""
    state = Path(config.state)
    if config.mirror:  # which may have snapshots that the state disk has lost
        mend_history(config)
        await mend_with_mirror(config, writes=False)
    with exclusive(state):
        async with records_of(config, Waits()) as records:  # closing them empties their journal
            counts = [key for table, key in records.listed() if table == REWINDS]
        rows, files = _kept_as_of(state, snapshot) if snapshot is not None else ([], {})
        rows += _starts_in(state)
        # The mirror goes first, or it would give the later checkpoint back.
        folders = await _set_mirror_aside(config)
        folders += rewinds.set_history_aside(config) + rewinds.set_job_records_aside(config)
        folders.append(move_aside(written_in(state), state, ASIDE))
        rewinds.note(config, max([rewinds.noted(config), *counts]) + 1)
        async with records_of(config, Waits()) as records:
            for path, content in files.items():
                make_folder(path.parent)
                write_durably(path, content)
            await records.write(rows)
    if config.mirror:
        with contextlib.suppress(FatalError):  # if the mirror is full, the hospital keeps trying
            await mend_with_mirror(config)
    return folders


async def _set_mirror_aside(config: NodeConfig) -> list[Path]:
    """The mirror keeps the job's starting weights and its record of studies, which still hold."""
    if (mirror := mirror_of(config)) is None:
        return []
    try:
        lost = of_the_model(await mirror.names(), JobRecordFiles(Path(config.credentials)))
        folder = await mirror.set_aside(lost, ASIDE)
    except OSError as error:
        raise BadInputError(
            f"The mirror {config.mirror} cannot be used: {error}. It would give the hospital its "
            "later weights back, so repair the mirror and run the command again."
        ) from None
    return [folder] if folder else []


def _with_earlier(state: Path) -> list[Path]:
    return [state, *reversed(files_in(state, f"{ASIDE}-*"))]


def _starts_in(state: Path) -> list[Row]:
    """Returns the checkpoints from which the hospital has started, numbered from the furthest."""
    starts = set[bytes]()
    for folder in _with_earlier(state):
        with contextlib.suppress(DamagedError), contextlib.closing(RecordReader(folder)) as records:
            for table in STARTING_POINTS:  # the folders of an earlier `rewind` may have been lost
                starts.update(row[2] for row in records.rows(table))
    heard = {stored: msgspec.msgpack.decode(stored, type=HospitalState).heard for stored in starts}
    return [(REWOUND, *each) for each in enumerate(sorted(starts, key=lambda it: -heard[it]))]


def _kept_as_of(state: Path, snapshot: int) -> tuple[list[Row], dict[Path, bytes]]:
    """Returns the checkpoints, parts and settlements of that snapshot and of the earlier ones."""
    for folder in _with_earlier(state):
        with contextlib.suppress(DamagedError), contextlib.closing(RecordReader(folder)) as records:
            if records.read("snapshots", snapshot):
                rows = [row for row in records.rows("snapshots") if row[1] <= snapshot]
                rows.append(("checkpoint", 0, rows[-1][2]))
                return rows, {
                    path_of(state, number): path_of(folder, number).read_bytes()
                    for path_of in (part_path, settlement_path)
                    for number in range(snapshot + 1)
                    if path_of(folder, number).exists()
                }
    raise BadInputError(
        f"{state} has no checkpoint of snapshot {snapshot}, so nothing was changed. Give "
        "`--snapshot` an earlier snapshot, or leave it out to rebuild from the job's first step."
    )
