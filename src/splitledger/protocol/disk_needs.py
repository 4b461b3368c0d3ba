"""Works out how much of a trunk server's disk a job takes, with its history whole or pruned.

`run`, `preflight` and the servers all go by these figures. Three things grow with a job's length:
the history, which can be pruned, and the log and the snapshots, which cannot.
"""

import dataclasses
import math

from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.versions import SECOND
from splitledger.protocol.epochs import most_spare_snapshots
from splitledger.protocol.rounds import CHECKPOINT_ROUNDS, history_bytes, round_span, rounds_within

# History goes one checkpoint at a time, and hospitals take a while to mirror.
FEWEST_ROUNDS = 3 * CHECKPOINT_ROUNDS
# So little room is easily made. For less, no job is refused and no history is pruned unasked.
SMALL_BYTES = 1 << 30
JOURNAL_BYTES = 4 << 20  # SQLite's
_LOG_STEP_BYTES = 400
_LATE_BLOBS = 8  # gradients and sums of the steps that start before every server has heard
_WAITING_BYTES = 4 << 30  # of stored gradients, beyond which only the rounds' needs count
_RESERVED_STATES = 3  # a checkpoint, and a snapshot as a replica and as a part
_FROZEN_COPIES = 2  # only the snapshot has the frozen weights


def prunes_to_fit(job: Job) -> bool:
    """Says whether the servers choose the history's limit themselves, by their disks.

    Only a job of 0.3.0 was let in on those terms, and may not fit otherwise.
    """
    return job.disks.history_mib is None and job.versions.rules == SECOND.rules


def planned_snapshots(job: Job) -> int:
    """Counts the snapshots that a job may take without an operator's order."""
    if not job.training.keeps_best:
        return 1
    has_spares = job.versions.rules > SECOND.rules and len(job.hospitals) > 1
    return job.epochs + has_spares * most_spare_snapshots(job.epochs)


def most_stored_gradients(job: Job, weights_bytes: int) -> int:
    """Returns how many gradients and groups' sums may wait for rounds before no step may start.

    There is always room for the largest round, and for the smallest to be added up beside it.
    """
    return max(sum(round_span(job.round_steps)), _WAITING_BYTES // max(1, weights_bytes))


def reserve_bytes(weights_bytes: int, state_bytes: int, frozen_bytes: int) -> int:
    """Returns the room that a server keeps free, so that it can still be pruned."""
    states_bytes = _RESERVED_STATES * state_bytes + _FROZEN_COPIES * frozen_bytes
    return JOURNAL_BYTES + _LATE_BLOBS * weights_bytes + states_bytes


def spelt(size_bytes: int) -> str:
    is_large = size_bytes >= 1 << 30
    return f"{size_bytes / 2**30:,.1f} GiB" if is_large else f"{size_bytes / 2**20:,.0f} MiB"


@dataclasses.dataclass(frozen=True)
class DiskNeeds:
    job: Job
    steps: int  # that are yet to be saved
    weights_bytes: int  # without the frozen weights, as is `state_bytes`
    state_bytes: int
    frozen_bytes: int

    @property
    def least_rounds(self) -> int:
        """The lowest limit on the history that the servers choose themselves."""
        return max(FEWEST_ROUNDS, rounds_within(SMALL_BYTES, self.weights_bytes, self.state_bytes))

    @property
    def fitted(self) -> "DiskNeeds":
        """The same job with a low `history_mib`, to suggest if it does not fit as it is."""
        size_bytes = history_bytes(self.least_rounds, self.weights_bytes, self.state_bytes)
        disks = replace(self.job.disks, history_mib=math.ceil(size_bytes / 2**20))
        return dataclasses.replace(self, job=replace(self.job, disks=disks))

    @property
    def is_small(self) -> bool:
        return self.taken_bytes(1, is_pruned=False) <= SMALL_BYTES

    def taken_bytes(self, share: float, is_pruned: bool) -> int:
        """Returns the most that a server holds, if it has this share of all blobs."""
        job, sizes = self.job, (self.weights_bytes, self.state_bytes)
        rounds = self.steps // job.round_steps
        if is_pruned and job.disks.history_mib:
            fitting = rounds_within(job.disks.history_mib << 20, *sizes)
            rounds = min(rounds, fitting // 2 + CHECKPOINT_ROUNDS)
        elif is_pruned and prunes_to_fit(job):
            rounds = min(rounds, self.least_rounds)
        # Steps wait for a round, run ahead of a slow one, or are still open.
        waiting = max(round_span(job.round_steps)[1], job.staleness_steps)
        waiting = min(waiting, most_stored_gradients(job, self.weights_bytes))
        gradients = min(self.steps, waiting + job.open_steps)
        snapshots_bytes = planned_snapshots(job) * (self.state_bytes + self.frozen_bytes)
        blobs_bytes = history_bytes(rounds, *sizes) + gradients * self.weights_bytes
        log_bytes = self.steps * _LOG_STEP_BYTES + JOURNAL_BYTES
        return round(share * (blobs_bytes + snapshots_bytes)) + snapshots_bytes + log_bytes

    def needed_bytes(self, share: float, is_pruned: bool) -> int:
        """Returns the free room with which such a server never has to wait for more."""
        reserve = reserve_bytes(self.weights_bytes, self.state_bytes, self.frozen_bytes)
        return self.taken_bytes(share, is_pruned) + reserve
