"""Keeps what a hospital has of a job whole, without the job's code, its studies or a server.

A site corrects and adds studies for its next job. No step of an earlier job can then be computed
again, but none need be while the state folder or the mirror has the model. The same goes for a job
that has stopped unfinished, whose last checkpoint may be the only way past its pruned history.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from pathlib import Path
from typing import Any, cast

import msgspec
from msgspec.structs import replace

from splitledger.config.folder import RunFolder
from splitledger.config.node import NodeConfig
from splitledger.config.timing import MIRROR_EVERY_S, RETRY_AT_ONCE_S, SCRUB_S
from splitledger.errors import FatalError, LostPartError, StartAgainError
from splitledger.hospital import dropping, rewinds
from splitledger.hospital.aftermath import ask_the_log, mend_history
from splitledger.hospital.gate import has_declined
from splitledger.hospital.job_records import SCORES, JobRecordFiles, key_records
from splitledger.hospital.metrics import mend_scores
from splitledger.hospital.mirror import Mirror
from splitledger.hospital.snapshots import OwnParts
from splitledger.hospital.state import HospitalState
from splitledger.hospital.store import CHECKED_AT_START, REWINDS, TABLES, Store, worth_taking_back
from splitledger.identity.credentials import Credentials
from splitledger.node.process import live_in
from splitledger.protocol.entries import Part, SettledPart, encode
from splitledger.storage.files import PartFiles, read_from_disk, settlement_path
from splitledger.storage.mirror import MirrorDisk, MirrorFolder
from splitledger.storage.ownership import own_records
from splitledger.storage.records import SqliteRecords, salvage
from splitledger.system.concurrency import Signal, Waits, first_cause

_FIRST_CHECK_S = 10.0  # so that the hospital has joined


class _NoModel:
    """Without a checkpoint there is nothing to keep, so the first weights are never used."""

    def initial_state(self) -> bytes:
        return b""


@contextlib.asynccontextmanager
async def records_of(
    config: NodeConfig, waits: Waits, is_urgent: bool = False
) -> AsyncIterator[SqliteRecords]:
    """If it `is_urgent`, records with many snapshots are checked only after their use."""
    state = Path(config.state)
    async with own_records(state, f"{config.name} of run {config.run}", waits) as records:
        snapshots = sum(table == "snapshots" for table, _ in records.listed())
        if not (is_put_off := is_urgent and snapshots > CHECKED_AT_START):
            records.check()
        # Each of a hospital's records stands alone, so damage to one need cost no other.
        is_new = records.read("checkpoint", 0) is None
        if is_new and (whole := worth_taking_back(salvage(state, TABLES))):
            await records.write(whole)
        if is_new and (count := rewinds.noted(config)):
            await records.write([(REWINDS, count, b"rewound")])
        await dropping.restore(config, records)
        try:
            yield records
        except Exception as error:
            if is_put_off and isinstance(first_cause(error), StartAgainError):
                records.check()  # as damage may be the cause, and each start would put this off
            raise
        if is_put_off:
            records.check()


async def keep_checking(records: SqliteRecords) -> None:
    """Reads every record from the disk beside training, and raises if one is damaged."""
    await asyncio.sleep(_FIRST_CHECK_S)
    while True:
        await records.reread()
        for key in records.listed():
            records.read(*key)
            await asyncio.sleep(RETRY_AT_ONCE_S)
        await asyncio.sleep(SCRUB_S)


def mirror_of(config: NodeConfig) -> MirrorFolder | None:
    if not config.mirror:
        return None
    own = Credentials(Path(config.credentials))
    # A `run` of release 0.2.0 has no proof that it is a trial.
    is_a_trial = own.is_of_a_trial() or RunFolder(Path(config.job).parent).is_on_one_machine
    disk = MirrorDisk(Path(config.state), own.mirror_note, is_a_trial)
    return MirrorFolder(Path(config.mirror), config.run, config.name, disk)


async def first_look(config: NodeConfig) -> list[str]:
    """Sets aside what is from before a `rewind`, and returns the names of the mirror's files.

    It gives up on a mirror that does not answer, as training must not wait for that.
    """
    names = list[str]()
    with contextlib.suppress(OSError):
        async with asyncio.timeout(MIRROR_EVERY_S):
            names = await files.names() if (files := mirror_of(config)) else []
    rewinds.set_lost_time_aside(config, names)
    return names


async def keep_model(config: NodeConfig) -> bool:
    """Mends the state folder and the mirror from each other. Returns whether the model is whole."""
    mend_history(config)
    return await _mend(config, Mirror.finish, JobRecordFiles(Path(config.credentials)))


async def keep_unfinished(config: NodeConfig, asks: bool = False) -> None:
    """Mends the history too. It sends nothing, unless it `asks` the log what it lacks."""
    mend_history(config)
    await mend_with_mirror(config)
    if asks:
        await _take_settlements_in(config, await ask_the_log(config))
        await mend_with_mirror(config)  # as `serve` takes the folder, as it is now, for sound
        if dropping.is_due(Path(config.credentials)) and not has_declined(config):
            raise LostPartError(
                "This hospital has dropped patients, and must catch up with this job's log to keep "
                "a checkpoint."
            )


async def _take_settlements_in(config: NodeConfig, filed: Iterable[Part]) -> None:
    """Only a checkpoint takes one to the mirror, and the last may be from before it was filed."""
    if not (settled := [part.snapshot for part in filed if isinstance(part, SettledPart)]):
        return
    async with records_of(config, Waits()) as records:
        if not (stored := records.read("checkpoint", 0)):
            return
        state = msgspec.msgpack.decode(stored, type=HospitalState)
        if lacking := (state.parts.keys() & settled) - state.settlements.keys():
            for snapshot in lacking:
                path = settlement_path(Path(config.state), snapshot)
                state.settlements[snapshot] = read_from_disk(path)
            await records.write([("checkpoint", 0, encode(state))])


async def mend_with_mirror(config: NodeConfig, writes: bool = True) -> None:
    """Raises `FatalError` if the mirror cannot be read, or cannot take what it `writes`."""

    async def copy(mirror: Mirror) -> None:
        if not await mirror.mend(writes):
            raise FatalError(
                f"This hospital cannot use its mirror {config.mirror}, so it may have only one "
                "copy of this job's weights. Repair the mirror."
            )

    await _mend(config, copy, JobRecordFiles(Path(config.credentials), _doubts_start=True))


async def _mend(
    config: NodeConfig, copy: Callable[[Mirror], Awaitable[None]], job_records: JobRecordFiles
) -> bool:
    # The node file's `[scans]` may be for a later job, and no study is read here.
    name, run, job = config.name, config.run, replace(config, scans=None).own_job()
    secret, is_whole = Credentials(Path(config.credentials)).secret(), False
    key_records(Credentials(Path(config.credentials)))
    await first_look(config)
    no_server = cast(Any, None)  # as nothing is proposed

    async def mend(waits: Waits) -> None:
        nonlocal is_whole
        async with records_of(config, waits) as records:
            store = Store(name, run, job, cast(Any, _NoModel()), secret, records)
            store.require_own_state()
            files, state = PartFiles(Path(config.state), waits), store.state
            rest = store, no_server, Signal(), waits
            scores = Path(config.state), Path(config.credentials, SCORES)
            mend_scores(*scores)
            await copy(
                Mirror(name, run, job, mirror_of(config), records, files, *rest, job_records)
            )
            mend_scores(*scores)  # with those that the mirror has given back
            settlements = PartFiles(Path(config.state), waits, settlement_path)
            parts = OwnParts(name, files, settlements, *rest, *[no_server] * 4)
            restored = [await parts.restore(snapshot) for snapshot in state.parts]
            is_whole = state.final_version is not None and not state.unfiled and all(restored)

    await live_in(Path(config.state), mend)
    return is_whole
