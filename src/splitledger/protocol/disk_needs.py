"""Works out how much of a trunk server's disk a job takes, with its history whole or pruned.

`run`, `preflight` and the servers all go by these figures. Three things grow with a job's length:
the history, which can be pruned, and the log and the snapshots, which cannot.
"""

import dataclasses
import math
from collections.abc import Sequence

from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.versions import SECOND
from splitledger.protocol.entries import Saved
from splitledger.protocol.epochs import most_spare_snapshots
from splitledger.protocol.rounds import CHECKPOINT_ROUNDS, history_bytes, round_span, rounds_within

# History goes one checkpoint at a time, and hospitals take a while to mirror.
FEWEST_ROUNDS = 3 * CHECKPOINT_ROUNDS
# The rounds of a trunk beyond this size take seconds, so hospitals mirror within a few of them.
_HUGE_BYTES, _HUGE_MIRRORING_ROUNDS = 192 << 20, 8
# So little room is easily made. For less, no job is refused and no history is pruned unasked.
SMALL_BYTES = 1 << 30
JOURNAL_BYTES = 4 << 20  # SQLite's
_LOG_STEP_BYTES = 400
_LATE_BLOBS = 8  # gradients and sums of the steps that start before every server has heard
_WAITING_BYTES = 4 << 30  # of gradients on one disk, beyond which only a round's needs count
_COPIES = 3  # of each gradient
_STORING_BYTES = 1 << 30  # beyond that, of the gradients that are stored and not yet saved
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

    There is always room for a round of lone steps, and for those that end while it is made.
    """
    on_each = max(math.ceil(1.25 * job.round_steps), _WAITING_BYTES // max(1, weights_bytes))
    return max(on_each, on_each * job.trunk_servers // _COPIES)


def are_backed_up(unapplied: Sequence[Saved], most_stored: int) -> bool:
    return len(unapplied) >= most_stored and sum(each.leads for each in unapplied) >= most_stored


def fewest_rounds(weights_bytes: int) -> int:
    """Returns the lowest limit on the history to which pruning can keep."""
    return 2 * CHECKPOINT_ROUNDS if weights_bytes > _HUGE_BYTES else FEWEST_ROUNDS


def unpruned_rounds(most_rounds: int, weights_bytes: int) -> int:
    """Returns how many of the last rounds are never pruned, under a limit of `most_rounds`.

    The rest of the limit is for a whole checkpoint's rounds, and for hospitals that mirror late.
    """
    if weights_bytes <= _HUGE_BYTES:
        return most_rounds // 2
    left = most_rounds - CHECKPOINT_ROUNDS - _HUGE_MIRRORING_ROUNDS
    return max(0, min(most_rounds // 2, left))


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
        return max(FEWEST_ROUNDS, self._small_rounds)

    @property
    def _small_rounds(self) -> int:
        return rounds_within(SMALL_BYTES, self.weights_bytes, self.state_bytes)

    @property
    def fitted(self) -> "DiskNeeds":
        """The same job with a low `history_mib`, to suggest if it does not fit as it is."""
        rounds = max(fewest_rounds(self.weights_bytes), self._small_rounds)
        size_bytes = history_bytes(rounds, self.weights_bytes, self.state_bytes)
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
            rounds = min(rounds, unpruned_rounds(fitting, self.weights_bytes) + CHECKPOINT_ROUNDS)
        elif is_pruned and prunes_to_fit(job):
            rounds = min(rounds, self.least_rounds)
        # Steps wait for a round, run ahead of a slow one, or are still open.
        waiting = max(round_span(job.round_steps)[1], job.staleness_steps)
        storing = max(job.trunk_servers, _STORING_BYTES // max(1, self.weights_bytes))
        most = most_stored_gradients(job, self.weights_bytes) + storing
        gradients = min(self.steps, waiting + job.open_steps, most)
        snapshot_bytes = (1 + share) * (self.state_bytes + self.frozen_bytes)  # a part, a replica
        blobs_bytes = share * history_bytes(rounds, *sizes)
        # No gradient waits any more when the last snapshot is taken.
        passing_bytes = max(share * gradients * self.weights_bytes, snapshot_bytes)
        snapshots_bytes = (planned_snapshots(job) - 1) * snapshot_bytes
        log_bytes = self.steps * _LOG_STEP_BYTES + JOURNAL_BYTES
        return round(blobs_bytes + passing_bytes + snapshots_bytes) + log_bytes

    def history_in_words(self) -> str:
        """What `run` and `submit` say of a history that is large, and that nothing bounds."""
        job = self.job
        if self.is_small or job.disks.history_mib or prunes_to_fit(job):
            return ""
        rounds = self.steps // job.round_steps
        size_bytes = history_bytes(rounds, self.weights_bytes, self.state_bytes)
        return (
            f"The trunk's history grows to about {spelt(size_bytes)}, and is kept on up to three "
            "servers. To bound it, set `history_mib` under `[disks]`, to "
            f"{self.fitted.job.disks.history_mib} or more, and give every hospital a mirror."
        )

    def needed_bytes(self, share: float, is_pruned: bool) -> int:
        """Returns the free room with which such a server never has to wait for more."""
        reserve = reserve_bytes(self.weights_bytes, self.state_bytes, self.frozen_bytes)
        return self.taken_bytes(share, is_pruned) + reserve
