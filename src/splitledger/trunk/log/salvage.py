"""Takes the log back from records that were set aside as damaged.

The damage may have been in an index, and no other server may have the log. Each entry is stored
with the chain hash up to it, so whatever continues the chain is the log, in whichever folder it is.
The state and the indexes follow from the entries, as when they are copied from another server.

Entries beyond a damaged one are kept in memory, and are taken back as soon as another server has
filled the gap. So the log survives damage at every server, if each entry is whole on some disk.

A folder for which there is too little memory is left out, and marked. It is tried again at every
start, even if the server has a part of the log by then, and whenever the log stands still. There
may be memory for only one folder at a time, so those that were read are then marked too, with how
far the log had come. Until it has come further, they go last, and no start is made for them.
"""

import asyncio
import collections
import logging
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import NoReturn

import msgspec

from splitledger.config.timing import ROOM_EVERY_S
from splitledger.errors import StartAgainError
from splitledger.protocol.generations import FIRST_GENERATION, Generation
from splitledger.protocol.ports import Row
from splitledger.protocol.steps import next_chain_hash
from splitledger.storage.files import files_in, write_durably
from splitledger.storage.records import fits_in_memory, salvage
from splitledger.trunk.log.archive import Archive, Checkpoint, Logged

log = logging.getLogger(__name__)

_MEMORY_PER_BYTE = 8  # of the records, to take the log back. About 5 were measured.
_LEFT_OUT = "left-out"


Found = dict[int, set[Logged]]  # by position


def take_back_if_due(
    archive: Archive, state: Path, is_new: bool, keep: Callable[[Found], None] = lambda _: None
) -> list[Path]:
    """Returns the folders that it has left out, and that may still continue the log.

    `keep` is given the entries that lie beyond a gap.
    """
    folders = list(filter(Path.is_dir, files_in(state, "damaged-*")))
    left_out: list[Path] = []

    def is_due(aside: Path) -> bool:
        mark = aside / _LEFT_OUT
        return not mark.exists() or mark.read_bytes() != archive.state.chain_hash

    is_short = archive.state.position < archive.once_stored
    if is_new or is_short or any((aside / _LEFT_OUT).exists() for aside in folders):
        logs = salvaged_logs(state, left_out.append, list(filter(is_due, folders)))
        keep(take_back(archive, logs))
    for aside in folders if left_out else ():
        if aside not in left_out:
            write_durably(aside / _LEFT_OUT, archive.state.chain_hash)
        elif is_due(aside):
            write_durably(aside / _LEFT_OUT, b"")
    return list(filter(is_due, left_out))


async def start_again_for(left_out: list[Path], archive: Archive) -> NoReturn:
    """Once there is memory for one of them, unless the log is coming from elsewhere."""
    while True:
        position = archive.state.position
        await asyncio.sleep(ROOM_EVERY_S)
        for aside in left_out if archive.state.position == position else ():
            if fits_in_memory(aside, _MEMORY_PER_BYTE):
                raise StartAgainError(f"it now has the memory to read {aside}")


def salvaged_logs(
    state: Path, leave_out: Callable[[Path], None] = lambda _: None, first: Sequence[Path] = ()
) -> Iterator[list[Row]]:
    """Not those that would get the server killed at every start: it can copy the log instead."""
    return salvage(state, ("checkpoint", "log"), _MEMORY_PER_BYTE, leave_out, first)


def take_back(archive: Archive, set_aside: Iterable[list[Row]]) -> Found:
    """`set_aside` has the whole rows of each folder. Returns the entries that lie beyond a gap."""
    found = collections.defaultdict[int, set[Logged]](set)
    for rows in set_aside:
        if _is_of(archive.generation, rows):
            for _, position, value in (row for row in rows if row[0] == "log"):
                found[position].add(msgspec.msgpack.decode(value, type=Logged))
    _continue_the_log(archive, found)
    return {position: rows for position, rows in found.items() if position > archive.state.position}


async def keep_taking_back(archive: Archive, found: Found) -> None:
    state, last = archive.state, max(found, default=0)
    while state.position < last:
        await archive.until(lambda: state.position + 1 in found or state.position >= last)
        _continue_the_log(archive, found)
    found.clear()
    await asyncio.Event().wait()


def _continue_the_log(archive: Archive, found: Found) -> None:
    state, before = archive.state, archive.state.position
    while True:
        following = [
            each.entry
            for each in found.pop(state.position + 1, ())
            if each.chain_hash == next_chain_hash(state.chain_hash, each.entry)
        ]
        if len(following) != 1:  # two would be of different logs, and either may be the wrong one
            break
        archive.extend(following)
    if taken := state.position - before:
        log.warning("has taken back %d entries of the log from its damaged records", taken)


def _is_of(generation: Generation, rows: list[Row]) -> bool:
    """Not if `recover` went without this log. Without a checkpoint, that may always be so."""
    written_in = FIRST_GENERATION
    for _, _, value in (row for row in rows if row[0] == "checkpoint"):
        written_in = msgspec.msgpack.decode(value, type=Checkpoint).generation
    end = max((position for table, position, _ in rows if table == "log"), default=0)
    return written_in.number <= generation.number and generation.keeps(written_in, end)
