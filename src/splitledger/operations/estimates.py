"""How much disk, memory and time a job will take, worked out before it trains.

The sizes follow from the network's weights and from what a trial pass keeps. A node's memory is
measured in this process, which starts as a node does, and what training holds is added to that.
journal/disks.md compares the figures with what happened.
"""

import functools
import math
import os
import resource
import shutil
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import psutil
from msgspec.structs import replace

from splitledger.config.job import USUAL_MEMORY_MIB, Job
from splitledger.errors import BadInputError
from splitledger.hospital.starts import FEWEST_KEPT, keeps_starts
from splitledger.hospital.store import CHECKPOINT_FACTS
from splitledger.hospital.traffic import in_words
from splitledger.learning.network.building import network_of
from splitledger.learning.network.parts import Part
from splitledger.learning.numerics import slowness_of
from splitledger.learning.terms import own_terms
from splitledger.learning.trunk import sizes_of
from splitledger.operations.duration import duration
from splitledger.operations.sending import Counts, Sending, study_bytes
from splitledger.protocol.budget import SMALL_BYTES, bytes_for_passes, for_rounds
from splitledger.protocol.disk_needs import (
    JOURNAL_BYTES,
    DiskNeeds,
    fewest_rounds,
    planned_snapshots,
    prunes_to_fit,
    spelt,
)
from splitledger.protocol.groups import bytes_for_groups
from splitledger.protocol.models import ModelError, NonFiniteError, TrunkSizes
from splitledger.protocol.rounds import history_bytes
from splitledger.system.allocator import give_back_freed_memory
from splitledger.trunk.aggregation.versions import LATELY_KEPT, SCORERS_KEPT
from splitledger.trunk.capacity import FEWEST_PASSES, budget_mib_for
from splitledger.trunk.forks import beside_a_pass, beside_the_rounds
from splitledger.trunk.replicas.placement import REPLICAS

MEMBER_DISK_BYTES = 128 << 20  # which etcd reserves at once
_RECORDS_STEP_BYTES = 1000  # at a hospital: its history, its egress record and its losses
_SERVER_BYTES = 80 << 20  # a server's own process and its rounds' fork, beside its fork server
_MEMORY_SLACK = 1.25  # nodes took up to a quarter more than what is counted here
_UNEVEN = 1.5  # times its share of the open steps, at the busiest server


@dataclass
class Estimate:
    """Each figure is the most that one node of that kind takes at any time."""

    _job: Job

    def __post_init__(self) -> None:
        self._network, sizes = network_of(self._job), sizes_of(self._job)
        self._weights_bytes, self._frozen_bytes = sizes.weights_bytes, sizes.frozen_bytes
        self._state_bytes = self._state_bytes_of(self._network.trunk) - sizes.frozen_bytes
        self._open_steps = self._job.open_steps
        self._share = min(1, REPLICAS / self._job.trunk_servers)
        trunk = self._weights_bytes, self._state_bytes, self._frozen_bytes
        self.disk_needs = DiskNeeds(self._job, self._job.total_steps, *trunk)

    @property
    def least_history_mib(self) -> int:
        rounds = fewest_rounds(self._weights_bytes)
        size_bytes = history_bytes(rounds, self._weights_bytes, self._state_bytes)
        return math.ceil(size_bytes / 2**20)

    def server_disk_bytes(self, is_pruned: bool) -> int:
        return self.disk_needs.taken_bytes(self._share, is_pruned)

    def server_room_bytes(self, is_pruned: bool) -> int:
        """Returns the room that a server needs, which includes what it keeps free."""
        return self.disk_needs.needed_bytes(self._share, is_pruned)

    def folder_room_bytes(self, is_pruned: bool) -> int:
        """Returns the room that all the nodes need together."""
        job = self._job
        hospitals_bytes = sum(map(self.hospital_disk_bytes, job.hospitals))
        others_bytes = (len(job.servers) - 1) * self.server_disk_bytes(is_pruned)
        members_bytes = len(job.members) * MEMBER_DISK_BYTES
        return self.server_room_bytes(is_pruned) + others_bytes + hospitals_bytes + members_bytes

    @property
    def server_memory_bytes(self) -> int:
        job = self._job
        pass_bytes = sizes_of(job).pass_bytes + beside_a_pass(self._weights_bytes)
        limit_bytes = bytes_for_passes(job.trunk_memory_mib << 20, pass_bytes, self._weights_bytes)
        busiest = math.ceil(_UNEVEN * self._open_steps / job.trunk_servers)
        passes = min(limit_bytes // pass_bytes, busiest, self._open_steps)
        # A step that waits for a group has a buffer in place of a pass, and the sum has one more.
        spare_bytes = min(limit_bytes - passes * pass_bytes, (busiest + 1) * self._weights_bytes)
        held_bytes = passes * pass_bytes + bytes_for_groups(job, self._weights_bytes, spare_bytes)
        rounds_bytes = for_rounds(self._weights_bytes)
        rounds_bytes += beside_the_rounds(sizes_of(job)) - beside_the_rounds(TrunkSizes(0, 0, 0))
        if job.epochs > 1 and self._weights_bytes <= SMALL_BYTES:
            scorers = min(
                SCORERS_KEPT, job.epochs * math.ceil(2 * len(job.hospitals) / job.trunk_servers)
            )
            rounds_bytes += (LATELY_KEPT + scorers) * self._weights_bytes
        _, fork_server_bytes = self._start
        counted_bytes = _SERVER_BYTES + fork_server_bytes + held_bytes + rounds_bytes
        return round(_MEMORY_SLACK * counted_bytes)

    def hospital_disk_bytes(self, hospital: str) -> int:
        """Without its scans and their cache."""
        own = self._network.bottom, self._network.head
        # Its latest gradients are in the database and in its journal.
        gradients_bytes = 2 * CHECKPOINT_FACTS * sum(part.weights_bytes for part in own)
        snapshots = planned_snapshots(self._job)
        # It has a checkpoint and its journal, and a checkpoint and a part for each snapshot.
        states = (
            2 + snapshots + FEWEST_KEPT * keeps_starts(self._job, self._job.disks.mirror)
        ) * self._job.in_flight + snapshots
        steps_bytes = self._job.steps_of(hospital) * _RECORDS_STEP_BYTES
        return states * self._own_state_bytes + gradients_bytes + steps_bytes + JOURNAL_BYTES

    @property
    def hospital_memory_bytes(self) -> int:
        job = self._job
        step_bytes = job.batch_size * self._network.hospital_study_bytes + 3 * self._own_state_bytes
        started_bytes, peak_bytes = self._start  # training uses again what the start has freed
        return round(_MEMORY_SLACK * max(peak_bytes, started_bytes + job.in_flight * step_bytes))

    @functools.cached_property
    def _start(self) -> tuple[int, int]:
        """This process's memory once it has done what a node does first, and its peak."""
        own_terms(self._job)
        peak_kib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
        give_back_freed_memory()  # as a node does
        return psutil.Process().memory_info().rss, peak_kib << 10

    @property
    def _own_state_bytes(self) -> int:
        return sum(map(self._state_bytes_of, (self._network.bottom, self._network.head)))

    def _state_bytes_of(self, part: Part) -> int:
        """Its weights, and for the trained ones the optimiser's tensors and the trunk's lead."""
        keeps_two = self._job.training.optimiser == "adam" or part.name in self._network.optimisers
        trained_bytes = sum(part.initial[name].nbytes for name in part.trained)
        return part.weights_bytes + (1 + keeps_two + (part.name == "trunk")) * trained_bytes


def check_history(job: Job, path: Path) -> None:
    if job.disks.history_mib and job.disks.history_mib < (least := Estimate(job).least_history_mib):
        raise BadInputError(
            f"{path}: `disks.history_mib` is {job.disks.history_mib}, too small for this trunk's "
            f"sums and checkpoints. Raise it to {least} or more."
        )


def check_room(job: Job, path: Path, root: Path) -> None:
    """Refuses a new job of `run` whose history cannot fit, and names the settings that would."""
    estimate, free_bytes = Estimate(job), _free_bytes(root)
    needed_bytes = estimate.folder_room_bytes(_is_pruned(job))
    if estimate.disk_needs.is_small or needed_bytes <= free_bytes:
        return
    disks = replace(estimate.disk_needs.fitted.job.disks, mirror=True)
    least_bytes = Estimate(replace(job, disks=disks)).folder_room_bytes(True)
    keys = f"`history_mib = {disks.history_mib}`" + " and `mirror = true`" * (not job.disks.mirror)
    fix = "Free some space, or give `--dir` a folder on a larger disk."
    if least_bytes < needed_bytes:
        how = f"If you set {keys} under `[disks]`, old history is pruned"
        if least_bytes <= free_bytes:
            fix = f"{how}, and {spelt(least_bytes)} are enough."
        else:
            fix = f"{how}, but the run still needs {spelt(least_bytes)}. {fix}"
    if least_bytes > free_bytes and job.training.keeps_best:
        fix += " With `keep_best` or `patience`, every epoch's snapshot is kept, so lower `epochs`."
    raise BadInputError(
        f"{path}: this run needs up to {spelt(needed_bytes)} of disk, but {root} has only "
        f"{spelt(free_bytes)} free. {fix}"
    )


def on_one_machine(job: Job, root: Path, cores: int, counts: Counts | None = None) -> Iterator[str]:
    """What `run` says before it trains."""
    estimate, is_pruned = Estimate(job), _is_pruned(job)
    sending = Sending(job, counts)
    own_disks = list(map(estimate.hospital_disk_bytes, job.hospitals))
    memory_bytes = len(job.servers) * estimate.server_memory_bytes
    memory_bytes += len(job.hospitals) * estimate.hospital_memory_bytes
    free_bytes = _free_bytes(root)
    server_bytes = estimate.server_disk_bytes(is_pruned)
    whole_bytes = estimate.server_disk_bytes(is_pruned=False)
    if is_pruned and prunes_to_fit(job):
        server_bytes = min(whole_bytes, max(server_bytes, free_bytes // 2 // len(job.servers)))
    yield (
        f"Each trunk server needs up to about {spelt(server_bytes)} of disk and "
        f"{spelt(estimate.server_memory_bytes)} of memory. Each hospital needs up to "
        f"{spelt(max(own_disks))} of disk and {spelt(estimate.hospital_memory_bytes)} of memory. "
        f"{_time_in_words(sending, cores)}"
    )
    hospital, sent = sending.most(study_bytes(network_of(job)))
    yield f"{hospital} will send the most: about {in_words(sent)}."
    if history := estimate.disk_needs.history_in_words():
        yield history
    if slowness := slowness_of(job.numerics.trunk):
        yield slowness
    if prunes_to_fit(job) and server_bytes < whole_bytes:
        yield "The whole history would fill over half of the free disk, so it will be pruned."
    if (disk_bytes := estimate.folder_room_bytes(is_pruned)) > free_bytes:
        yield (
            f"The run needs about {spelt(disk_bytes)} of disk, but only {spelt(free_bytes)} are "
            "free. Free some space."
        )
    # A budget above the least was chosen to fit, by a closer count than these upper limits.
    least_mib = max(USUAL_MEMORY_MIB, budget_mib_for(FEWEST_PASSES, sizes_of(job)))
    is_fitted = (job.chosen.trunk_memory_mib or 0) > least_mib
    if not is_fitted and memory_bytes > (available_bytes := psutil.virtual_memory().available):
        yield (
            f"The nodes may need up to {spelt(memory_bytes)} of memory, but only "
            f"{spelt(available_bytes)} are available. Use fewer servers, or lower `in_flight`."
        )
    if job.disks.history_mib and not is_pruned:
        yield "No history can be pruned without mirrors. Set `mirror = true` under `[disks]`."


def _time_in_words(sending: Sending, cores: int) -> str:
    try:
        return f"On {cores} idle cores, the run takes about {duration(sending, cores)}."
    except (ModelError, NonFiniteError) as error:  # a killed worker, say, which the run outlasts
        return f"The run's time could not be estimated ({error})."


def _is_pruned(job: Job) -> bool:
    """Says whether the hospitals of a `run` let its history be pruned as it trains."""
    return job.disks.mirror or bool(job.disks.history_mib and job.disks.prune_unmirrored)


def _free_bytes(folder: Path) -> int:
    """Returns the room on the disk of a folder, which may be yet to be made."""
    above = (folder, *folder.absolute().parents)
    return shutil.disk_usage(next(filter(os.path.exists, above))).free
