"""Keeps the checkpoints from which a hospital may go on after a restore of the servers' backup.

The servers are backed up while a job stands still. If that job prunes its history, or the hospital
has dropped a patient, the backup can take the hospital on only from about the checkpoint that it
had then. That is the checkpoint from which its next process starts, or from which it goes on after
a pause. `rewind` cannot tell which that was, so it keeps them all. The hospital later asks the log
about them, and takes the furthest that the log confirms (`state.furthest`).
"""

import logging
from collections.abc import Sequence

import msgspec

from splitledger.config.job import Job
from splitledger.data.drops import Kept
from splitledger.errors import StartAgainError
from splitledger.hospital.home import ForkedError, HomeServer
from splitledger.hospital.state import HospitalState, furthest
from splitledger.hospital.store import (
    BEFORE_DROP,
    RESTORED,
    RESUMES,
    REWOUND,
    STARTS,
    WAIVERS,
    Store,
)
from splitledger.protocol.disk_needs import prunes_to_fit
from splitledger.protocol.entries import encode
from splitledger.protocol.messages import Follow
from splitledger.protocol.ports import Parts, Records, Row

log = logging.getLogger(__name__)

FEWEST_KEPT = 4
_KEPT_BYTES = 128 << 20  # of smaller checkpoints, as many as fit are kept


def keeps_starts(job: Job, has_mirror: bool) -> bool:
    """Whoever waives steps lets the servers prune past its last snapshot, in any job."""
    may_waive = has_mirror or job.disks.prune_unmirrored
    return may_waive or bool(job.disks.history_mib) or prunes_to_fit(job)


async def keep_start(state: HospitalState, records: Records) -> None:
    """Keeps the first checkpoint from which it starts after each incarnation."""
    if state.applied and not state.scored and not records.read(STARTS, state.incarnation):
        stored = encode(state)
        oldest = oldest_kept(state.incarnation, stored)
        await records.write([(STARTS, state.incarnation, stored)], drop_below=(STARTS, oldest))


def restored_start(state: HospitalState, records: Records) -> list[Row]:
    """Returns the record that keeps a checkpoint from the mirror, if `keep_start` would not.

    Both are kept. The earlier may be of an old disk, and the later of a time that a restore loses.
    """
    is_passed_over = (STARTS, state.incarnation) in records.listed()
    return [(RESTORED, state.heard, encode(state))] if is_passed_over else []


def oldest_kept(incarnation: int, stored: bytes) -> int:
    """Returns the first incarnation whose start is kept beside this one."""
    return incarnation + 1 - max(FEWEST_KEPT, _KEPT_BYTES // len(stored))


async def keep_end_of_pause(state: HospitalState, records: Records) -> None:
    """Keeps the first after each snapshot, as steps that were in flight may have ended since."""
    if state.applied and not records.read(RESUMES, len(state.parts)):
        await records.write([(RESUMES, len(state.parts), encode(state))])


def checkpoint_in(stored: bytes) -> HospitalState:
    return msgspec.msgpack.decode(stored, type=HospitalState)


def rows_from(kept: Kept, start: HospitalState, records: Records) -> list[Row]:
    """Returns the records that are lacking of what a drop has kept, up to this true checkpoint."""
    listed, own = set(records.listed()), records.read("checkpoint", 0)
    rows: list[Row] = [("snapshots", *each) for each in kept.snapshots if each[0] in start.parts]
    rows = [
        row for row in [*rows, (BEFORE_DROP, start.heard, encode(start))] if row[:2] not in listed
    ]
    if furthest([checkpoint_in(own) if own else None, start]) is start:
        log.info("goes on from its checkpoint after %d steps, which a drop has kept", start.applied)
        start.forget_scores()  # they were on the state disk too, as any note of waivers was
        rows += [("checkpoint", 0, encode(start)), (WAIVERS, 0, b"yes")]
    return rows


async def go_on_from_what_is_kept(
    kept: Kept, state: HospitalState, records: Records, settlements: Parts, home: HomeServer
) -> None:
    """For after a `rewind`. Returns only if the log confirms none of it that is beyond `state`."""
    last = checkpoint_in(kept.checkpoint)
    earlier = [checkpoint_in(each) for each in (*dict(kept.snapshots).values(), *kept.pauses)]
    start = await _confirmed([last, *earlier], state.heard, home)
    for snapshot in last.settlements.keys() & (start or state).unfiled:
        if not await settlements.read(snapshot):  # it is used only if the log has its digest
            await settlements.write(snapshot, last.settlements[snapshot])
    if start:
        await records.write(rows_from(kept, start, records))
        raise StartAgainError(f"it goes on from its checkpoint after {start.applied:,} steps")


async def go_on_from_a_start(store: Store, records: Records, home: HomeServer) -> None:
    """For when a step cannot be computed again. Returns only if the log has no later start."""
    stored = (records.read(*key) for key in records.listed() if key[0] == REWOUND)
    starts = [checkpoint_in(each) for each in stored if each]
    if start := await _confirmed(starts, store.most_heard, home):
        start.forget_scores()
        await records.write([("checkpoint", 0, encode(start))])
        raise StartAgainError(f"it goes on from its checkpoint after {start.applied:,} steps")


async def _confirmed(
    checkpoints: Sequence[HospitalState], heard: int, home: HomeServer
) -> HospitalState | None:
    """Returns the furthest checkpoint that the log confirms, if that has `heard` more facts."""
    refuted = list[Follow]()
    while (start := furthest(checkpoints, refuted)) and start.heard > heard:
        try:
            await home.news(start.follow)
        except ForkedError:  # it is of the time that the servers have lost
            refuted.append(start.follow)
        else:
            return start
    return None
