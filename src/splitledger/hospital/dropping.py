"""Keeps a hospital's drops through the loss or the restore of any one of its disks.

`data/drops.py` says what is stored. The lists of patients lie with the credentials, in the state
folder and in the mirror, and each of the three is filled from the others before a study is read.
The checkpoint that a drop has kept goes back into a state folder that is empty or older.
"""

import asyncio
import contextlib
import functools
import logging
from collections.abc import Mapping
from pathlib import Path

import msgspec

from splitledger.config.node import NodeConfig
from splitledger.config.timing import FAILING_APART_S, LOOK_S, MIRROR_EVERY_S
from splitledger.data import drops, tallies
from splitledger.errors import BadInputError, StartAgainError
from splitledger.hospital import rewinds
from splitledger.hospital.copies import Seals
from splitledger.hospital.gate import Gate, kit_of
from splitledger.hospital.state import HospitalState
from splitledger.hospital.store import BEFORE_DROP, WAIVERS
from splitledger.identity.credentials import Credentials, write_private
from splitledger.protocol.entries import encode
from splitledger.protocol.ports import Records, Row
from splitledger.protocol.steps import private_digest
from splitledger.storage.files import files_in
from splitledger.storage.mirror import MirrorDisk, MirrorFolder
from splitledger.system.concurrency import Waits

log = logging.getLogger(__name__)


async def spread_lists(config: NodeConfig, patience_s: float = MIRROR_EVERY_S) -> str:
    """Returns why the mirror may lack a list, if it may. Training never waits for a mirror."""
    kit, own = kit_of(config), Credentials(Path(config.credentials))
    first, *spares = dict.fromkeys([own.enrolment, Path(kit.state), Path(config.state)])
    lists, trouble = dict[str, bytes](), ""
    for folder in first, *spares:
        with contextlib.suppress(OSError):  # of which whoever needs that folder will tell
            lists |= _whole_lists(folder / drops.FOLDER)
    if kit.mirror:
        try:
            async with asyncio.timeout(patience_s):
                await _exchange_with_mirror(kit, lists)
        except OSError as error:
            trouble = str(error) or "it does not answer"
    _fill(first / drops.FOLDER, lists)
    for folder in spares:
        with contextlib.suppress(OSError):
            _fill(folder / drops.FOLDER, lists)
    return trouble


async def keep_watching(config: NodeConfig, gate: Gate) -> None:
    """Raises `NewDropError` for a new list, even if the hospital has nothing to send."""
    while True:
        for _ in range(round(FAILING_APART_S / LOOK_S)):
            await asyncio.sleep(LOOK_S)
            gate.require_no_new_drop()
        with contextlib.suppress(BadInputError, OSError):  # as while the node file is being edited
            await spread_lists(config)  # since the mirror may have been away, or been replaced


def dropped_by(credentials: Path, gate: Gate, tally: bytes) -> frozenset[bytes]:
    """Returns the patients with the tally that a `Join` hides. Raises if the kit lacks any."""
    if not tally:
        return frozenset()
    found = tallies.find(tally, drops.in_order(credentials))
    gate.require_no_new_drop()  # or they may be more than this process has read its studies for
    if not found:
        drops.note_logged(credentials, tally)
        raise StartAgainError("the log shows that this kit is from before a drop")
    return found


async def until_none_is_lacking(config: NodeConfig, gate: Gate, waits: Waits) -> None:
    """The list may come from `drop`, or from a mirror that was away. It ends this process."""
    if lack := gate.lacking_drops():
        with waits.on(lack):
            await keep_watching(config, gate)


def _whole_lists(folder: Path) -> dict[str, bytes]:
    found = {path.name: path.read_bytes() for path in files_in(folder, drops.LISTS)}
    return {name: content for name, content in found.items() if name == drops.name_of(content)}


def _fill(folder: Path, lists: Mapping[str, bytes]) -> None:
    for name in lists.keys() - _whole_lists(folder).keys() if lists else ():
        write_private(folder / name, lists[name])


async def _exchange_with_mirror(kit: NodeConfig, lists: dict[str, bytes]) -> None:
    """The lists hold for all jobs, and lie in the first job's folder there."""
    files, seals = sealed_mirror(kit)
    mirrored = set[str]()
    for name in (each for each in await files.names() if Path(each).match(drops.LISTS)):
        if content := await seals.read(files, name):
            lists[name] = content
            mirrored.add(name)
    for name in lists.keys() - mirrored:
        await files.write(name, seals.on(name, lists[name]) + lists[name])


def sealed_mirror(config: NodeConfig) -> tuple[MirrorFolder, Seals]:
    own = Credentials(Path(config.credentials))
    disk = MirrorDisk(Path(config.state), own.mirror_note)
    files = MirrorFolder(Path(str(config.mirror)), config.run, config.name, disk)
    return files, Seals(config.run, config.name, functools.partial(private_digest, own.secret()))


def to_keep(config: NodeConfig, rows: Mapping[tuple[str, int], bytes]) -> drops.Kept:
    """Returns what a drop keeps of these records, whose checkpoint has every saved step."""
    state = _decoded(checkpoint := rows["checkpoint", 0])
    snapshots = [(key, row) for (table, key), row in rows.items() if table == "snapshots"]
    return drops.Kept(state.batches, rewinds.noted(config), checkpoint, snapshots)


def kept_of(config: NodeConfig, records: Records) -> drops.Kept:
    keys = (key for key in records.listed() if key[0] in ("checkpoint", "snapshots"))
    return to_keep(config, {key: row for key in keys if (row := records.read(*key))})


def rows_to_restore(config: NodeConfig, records: Records) -> list[Row]:
    """Returns what the state folder lacks of all that the last drop has kept."""
    kept = drops.replaced_in(Path(config.credentials)).kept
    if not kept or kept.rewinds != rewinds.noted(config):
        return []
    listed, state = set(records.listed()), _decoded(kept.checkpoint)
    rows: list[Row] = [("snapshots", *each) for each in kept.snapshots]
    rows = [
        row for row in [*rows, (BEFORE_DROP, state.heard, kept.checkpoint)] if row[:2] not in listed
    ]
    if not (own := records.read("checkpoint", 0)) or _decoded(own).heard < state.heard:
        log.info("goes on from its checkpoint after %d steps, which a drop has kept", state.applied)
        state.forget_scores()  # they were on the state disk too, as any note of waivers was
        rows += [("checkpoint", 0, encode(state)), (WAIVERS, 0, b"yes")]
    return rows


def _decoded(stored: bytes) -> HospitalState:
    return msgspec.msgpack.decode(stored, type=HospitalState)
