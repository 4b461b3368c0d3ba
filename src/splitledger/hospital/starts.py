"""Keeps the checkpoints from which a hospital started, for a restore of the servers' backup.

The servers are backed up while a job stands still. If that job prunes its history, the backup can
take a hospital on only from about the checkpoint that it had then. That is the checkpoint from
which its next process starts, or from which it goes on after a pause. `rewind` cannot tell which
start that was, so it keeps them all, and the hospital later takes the last one that the log has.
"""

import itertools

import msgspec

from splitledger.config.job import Job
from splitledger.errors import StartAgainError
from splitledger.hospital.home import ForkedError, HomeServer
from splitledger.hospital.state import HospitalState
from splitledger.hospital.store import RESTORED, RESUMES, REWOUND, STARTS, Store
from splitledger.protocol.disk_needs import prunes_to_fit
from splitledger.protocol.entries import encode
from splitledger.protocol.ports import Records, Row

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


async def go_on_from_a_start(store: Store, records: Records, home: HomeServer) -> None:
    """For when the history is pruned. Returns only if the log has no later start."""
    for number in itertools.count():
        if not (stored := records.read(REWOUND, number)):
            return
        if (state := msgspec.msgpack.decode(stored, type=HospitalState)).heard <= store.most_heard:
            return
        try:
            await home.news(state.follow)
        except ForkedError:  # it is of the time that the servers have lost
            continue
        state.forget_scores()
        await records.write([("checkpoint", 0, encode(state))])
        raise StartAgainError(f"it goes on from its checkpoint after {state.applied:,} steps")
