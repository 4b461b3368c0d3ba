"""Keeps a hospital's drops through the loss or the restore of any one of its disks.

`data/drops.py` says what is stored. The lists of patients lie with the credentials, in the state
folder and in the mirror, and each of the three is filled from the others before a study is read.
The checkpoint that a drop has kept goes back into a state folder that is empty or older. After a
`rewind`, the log must first confirm it (`starts.py`), and the job then keeps a new one.
"""

import asyncio
import contextlib
import functools
import logging
from collections.abc import Callable, Iterable, Mapping, Sequence, Set
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING

from splitledger.config.node import NodeConfig
from splitledger.config.timing import FAILING_APART_S, LOOK_S, MIRROR_EVERY_S
from splitledger.data import drops, tallies
from splitledger.errors import BadInputError, NewDropError, StartAgainError
from splitledger.hospital import rewinds
from splitledger.hospital.copies import Seals
from splitledger.hospital.gate import Gate, kit_of
from splitledger.hospital.starts import checkpoint_in, rows_from
from splitledger.hospital.state import HospitalState
from splitledger.hospital.store import RESUMES, REWINDS
from splitledger.identity.credentials import Credentials, write_private
from splitledger.protocol.accounts import Batches
from splitledger.protocol.ports import Records
from splitledger.protocol.steps import private_digest
from splitledger.storage.files import (
    files_in,
    make_folder,
    part_path,
    read_from_disk,
    write_durably,
)
from splitledger.storage.mirror import MirrorDisk, MirrorFolder
from splitledger.storage.records import RecordReader
from splitledger.system.concurrency import Waits

if TYPE_CHECKING:
    from splitledger.data.fingerprint import Fingerprint

log = logging.getLogger(__name__)

_OF_A_CHECKPOINT = "checkpoint", "snapshots", RESUMES  # the tables that a drop keeps


def gather_lists(config: NodeConfig) -> None:
    """Gives the credentials every drop that the kit has anywhere. Commands do this first."""
    if trouble := _gathered(config, MIRROR_EVERY_S):
        log.warning("Warning: the mirror cannot be checked for later drops: %s", trouble)


def require_every_list(config: NodeConfig) -> None:
    """Comes before a command sends studies, as a kit cannot tell that it is from a backup."""
    if trouble := _gathered(config, FAILING_APART_S):
        raise BadInputError(
            "No study is sent, because the mirror cannot be checked for dropped patients: "
            f"{trouble}. Repair the mirror. If it is lost, set `mirror` to another folder, and "
            "repeat any `splitledger drop` that is later than the backup that this kit came from."
        )


def _gathered(config: NodeConfig, patience_s: float) -> str:
    if not (config.scans and Credentials(Path(config.credentials)).secret_file.exists()):
        return ""
    with ThreadPoolExecutor(1) as thread:  # as the caller may be in an event loop
        return thread.submit(asyncio.run, spread_lists(config, patience_s)).result()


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
    if _fill(first / drops.FOLDER, lists):  # the cache may be from the same backup
        clear_caches([kit], drops.known_in(own.folder).marks())
    for folder in spares:
        with contextlib.suppress(OSError):
            _fill(folder / drops.FOLDER, lists)
    return trouble


def clear_caches(
    configs: Sequence[NodeConfig],
    marks: Set[bytes],
    is_stray: Callable[[bytes | None], bool] = lambda file: False,
) -> None:
    """Deletes the scans with these IDs or files from the caches of one hospital's jobs.

    A stray file's scan goes too, as it may be anybody's.
    """
    from splitledger.data.cache import Cache, Known  # `serve` seldom needs NumPy
    from splitledger.data.selection import mark_of_digest

    secret = Credentials(Path(configs[0].credentials)).secret()

    def is_theirs(scan: Known) -> bool:
        in_header = scan.patient and mark_of_digest(secret, scan.patient)
        return scan.file in marks or in_header in marks or is_stray(scan.file)

    for cache in filter(None, {each.scans.of(each.name).cache for each in configs if each.scans}):
        Cache(cache).delete(is_theirs)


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


def _fill(folder: Path, lists: Mapping[str, bytes]) -> bool:
    """Returns whether the folder lacked any."""
    lacking = lists.keys() - _whole_lists(folder).keys() if lists else set()
    for name in lacking:
        write_private(folder / name, lists[name])
    return bool(lacking)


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


def is_due(credentials: Path) -> bool:
    """Returns whether the job may still need dropped patients' files, for lack of a checkpoint."""
    return has_no_start(credentials) or _may_lack_a_settlement(drops.replaced_in(credentials))


def has_no_start(credentials: Path) -> bool:
    """Returns whether it is unknown where the steps that can be computed again begin."""
    return bool(drops.pending_in(drops.fixed_in(credentials)) or unconfirmed(credentials))


def _may_lack_a_settlement(replaced: drops.Replaced) -> bool:
    """Release 0.5.0 noted no patients, and could keep a checkpoint from before the last `Join`."""
    kept = replaced.kept
    return bool(kept and not replaced.patients and checkpoint_in(kept.checkpoint).unfiled)


def unconfirmed(credentials: Path, keys: Iterable[tuple[str, int]] = ()) -> drops.Kept | None:
    """Returns what a drop has kept, if the job has been rewound since. `keys` are the records'."""
    kept = drops.replaced_in(credentials).kept
    return kept if kept and kept.rewinds < _rewinds_of(credentials, keys) else None


def _rewinds_of(credentials: Path, keys: Iterable[tuple[str, int]]) -> int:
    """The credentials may be from a backup, so the records are asked too."""
    return max([rewinds.noted_in(credentials), *(key for table, key in keys if table == REWINDS)])


def to_keep(config: NodeConfig, records: Records | RecordReader) -> drops.Kept:
    """Returns what a drop keeps of these records, whose checkpoint has heard all that was saved."""
    keys, own = records.listed(), Credentials(Path(config.credentials))
    rows = {key: row for key in keys if key[0] in _OF_A_CHECKPOINT and (row := records.read(*key))}
    state = checkpoint_in(checkpoint := rows["checkpoint", 0])
    snapshots = {n: rows["snapshots", n] for n in state.parts if ("snapshots", n) in rows}
    paths = {n: part_path(Path(config.state), n) for n in state.parts.keys() - snapshots.keys()}
    files = {n: read_from_disk(path) for n, path in paths.items() if path.exists()}
    parts = {n: e for n, e in files.items() if private_digest(own.secret(), e) == state.parts[n]}

    earlier = drops.replaced_in(own.folder).kept
    pauses = {row for key, row in rows.items() if key[0] == RESUMES}
    pauses.update(earlier.pauses if earlier else ())
    later = sorted(each for each in pauses if _has_later_steps(checkpoint_in(each), snapshots))
    count = _rewinds_of(own.folder, keys)
    return drops.Kept(
        state.batches, count, checkpoint, [*snapshots.items()], sorted(parts.items()), later
    )


def _has_later_steps(state: HospitalState, snapshots: Mapping[int, bytes]) -> bool:
    """Returns whether it has applied steps since its last snapshot."""
    last = snapshots.get(max(state.parts, default=-1))
    return not last or checkpoint_in(last).applied < state.applied


def has_every_part(kept: drops.Kept) -> bool:
    return checkpoint_in(kept.checkpoint).parts.keys() <= dict(kept.snapshots + kept.parts).keys()


async def restore(config: NodeConfig, records: Records) -> None:
    """Gives the state folder what it lacks of all that the last drop has kept."""
    if not (kept := drops.replaced_in(Path(config.credentials)).kept):
        return
    is_true = kept.rewinds >= _rewinds_of(Path(config.credentials), records.listed())
    if is_true and (rows := rows_from(kept, checkpoint_in(kept.checkpoint), records)):
        await records.write(rows)
    own = records.read("checkpoint", 0) if kept.parts else None
    for snapshot, part in kept.parts:
        path = part_path(Path(config.state), snapshot)
        if own and snapshot in checkpoint_in(own).parts and not path.exists():
            make_folder(path.parent)
            write_durably(path, part)


@dataclass
class Taking:
    """Takes the hospital's drops into one job, for a process that follows that job's feed."""

    _config: NodeConfig
    _records: Records
    _fingerprint: "Fingerprint"
    _gate: Gate

    def __post_init__(self) -> None:
        self._credentials = Path(self._config.credentials)
        self.unconfirmed = unconfirmed(self._credentials, self._records.listed())
        patients = self._fingerprint.own.selection.patients
        self.tally = tallies.tally_of(patients)
        is_new = not patients <= drops.replaced_in(self._credentials).patients
        self.is_due = bool(is_new or self._fingerprint.pending or self.unconfirmed)

    def take_all(self, saved: Batches) -> None:
        """The checkpoint on the disk must have every batch that can ever be `saved` so far."""
        if self.unconfirmed or _may_lack_a_settlement(drops.replaced_in(self._credentials)):
            patients = self._fingerprint.own.selection.patients
            drops.replace(self._credentials, frozenset(), self._kept(), patients)
        self._fingerprint.replace_pending(saved, self._kept)
        self.is_due, self.unconfirmed = False, None

    def at(self, tally: bytes) -> Callable[[Batches], None] | None:
        """Returns what takes in the drops that an earlier `Join` hides, if the job has yet to."""
        fingerprint = self._fingerprint
        places = fingerprint.pending_of(dropped_by(self._credentials, self._gate, tally))

        def take(saved: Batches) -> None:
            fingerprint.replace_pending(saved, self._kept, places)
            if fingerprint.pending & fingerprint.own.selection.gone:  # it reads all or none
                raise NewDropError("This hospital must read its studies again, after a drop.")

        return take if places and fingerprint.is_listed else None  # or it must accept them first

    def _kept(self) -> drops.Kept:
        return to_keep(self._config, self._records)
