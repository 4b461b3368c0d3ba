"""How much disk, memory and time a job will take, worked out before it trains.

The sizes follow from the network's weights and from what a trial pass keeps. A node's memory is
measured in this process, which starts as a node does, and what training holds is added to that.
journal/disks.md compares the figures with what happened.
"""

import datetime
import functools
import math
import resource
import shutil
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import psutil

from splitledger.config.job import Job
from splitledger.errors import BadInputError
from splitledger.hospital.store import CHECKPOINT_FACTS
from splitledger.learning.network.building import network_of
from splitledger.learning.network.parts import Part
from splitledger.learning.numerics import slowness_of
from splitledger.learning.stopwatch import time_trunk
from splitledger.learning.terms import own_terms
from splitledger.learning.trunk import sizes_of
from splitledger.protocol.budget import SMALL_BYTES, bytes_for_passes
from splitledger.protocol.models import TrunkSizes
from splitledger.protocol.rounds import CHECKPOINT_ROUNDS, history_bytes, rounds_within
from splitledger.trunk.aggregation.versions import LATELY_KEPT, SCORERS_KEPT
from splitledger.trunk.forks import beside_a_pass, beside_the_rounds
from splitledger.trunk.replicas.placement import REPLICAS

MEMBER_DISK_BYTES = 128 << 20  # which etcd reserves at once
_LOG_STEP_BYTES = 400
_RECORDS_STEP_BYTES = 1000  # at a hospital: its history, its egress record and its losses
_JOURNAL_BYTES = 4 << 20  # SQLite's
_SERVER_BYTES = 80 << 20  # a server's own process and its rounds' fork, beside its fork server
_MEMORY_SLACK = 1.25  # nodes took up to a quarter more than what is counted here
_UNEVEN = 1.5  # times its share of the open steps, at the busiest server
_ROUND_STATES = 12  # in a coordinator's memory: a few versions, and the copies in its rounds' fork
_ROUND_SUMS = 16  # and as many arrays of the weights' size, to add up, store and serve


@dataclass
class Estimate:
    """Each figure is the most that one node of that kind takes at any time."""

    _job: Job

    def __post_init__(self) -> None:
        self._network, sizes = network_of(self._job), sizes_of(self._job)
        self._weights_bytes, self._frozen_bytes = sizes.weights_bytes, sizes.frozen_bytes
        self._state_bytes = self._state_bytes_of(self._network.trunk) - sizes.frozen_bytes
        self._open_steps = self._job.in_flight * len(self._job.hospitals)

    @property
    def least_history_mib(self) -> int:
        """History goes one checkpoint at a time, and hospitals take a while to mirror."""
        rounds = 3 * CHECKPOINT_ROUNDS
        return math.ceil(history_bytes(rounds, self._weights_bytes, self._state_bytes) / 2**20)

    @property
    def server_disk_bytes(self) -> int:
        job, sizes = self._job, (self._weights_bytes, self._state_bytes)
        rounds = job.total_steps // job.round_steps
        if job.disks.history_mib:  # if the hospitals let it be pruned
            fitting = rounds_within(job.disks.history_mib << 20, *sizes)
            rounds = min(rounds, fitting // 2 + CHECKPOINT_ROUNDS)
        gradients = 2 * job.round_steps + self._open_steps
        replicated = history_bytes(rounds, *sizes) + gradients * self._weights_bytes
        log_bytes = job.total_steps * _LOG_STEP_BYTES + _JOURNAL_BYTES
        share = min(1, REPLICAS / job.trunk_servers)
        snapshot_bytes = self._state_bytes + 2 * self._frozen_bytes  # which is also a replica
        return round(share * replicated) + snapshot_bytes + log_bytes

    @property
    def server_memory_bytes(self) -> int:
        job = self._job
        pass_bytes = self._network.held_bytes(job.batch_size) + beside_a_pass(self._weights_bytes)
        limit_bytes = bytes_for_passes(job.trunk_memory_mib << 20, pass_bytes, self._weights_bytes)
        busiest = math.ceil(_UNEVEN * self._open_steps / job.trunk_servers)
        passes = min(limit_bytes // pass_bytes, busiest, self._open_steps)
        rounds_bytes = _ROUND_STATES * self._state_bytes + _ROUND_SUMS * self._weights_bytes
        rounds_bytes += beside_the_rounds(sizes_of(job)) - beside_the_rounds(TrunkSizes(0, 0, 0))
        if job.epochs > 1 and self._weights_bytes <= SMALL_BYTES:
            scorers = min(SCORERS_KEPT, math.ceil(len(job.hospitals) / job.trunk_servers))
            rounds_bytes += (LATELY_KEPT + scorers) * self._weights_bytes
        _, fork_server_bytes = self._start
        counted_bytes = _SERVER_BYTES + fork_server_bytes + passes * pass_bytes + rounds_bytes
        return round(_MEMORY_SLACK * counted_bytes)

    def hospital_disk_bytes(self, hospital: str) -> int:
        """Without its scans and their cache."""
        own = self._network.bottom, self._network.head
        gradients_bytes = CHECKPOINT_FACTS * sum(part.weights_bytes for part in own)
        states = 3 * self._job.in_flight + 1  # a checkpoint, its journal, and the final snapshot
        steps_bytes = self._job.steps_of(hospital) * _RECORDS_STEP_BYTES
        return states * self._own_state_bytes + gradients_bytes + steps_bytes + _JOURNAL_BYTES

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
        return psutil.Process().memory_info().rss, peak_kib << 10

    @property
    def _own_state_bytes(self) -> int:
        return sum(map(self._state_bytes_of, (self._network.bottom, self._network.head)))

    def _state_bytes_of(self, part: Part) -> int:
        """Its weights, and for the trained ones the optimiser's tensors and the trunk's lead."""
        keeps_two = self._job.training.optimiser == "adam" or part.name in self._network.optimisers
        trained_bytes = sum(part.initial[name].nbytes for name in part.trained)
        return part.weights_bytes + (1 + keeps_two + (part.name == "trunk")) * trained_bytes

    def least_time(self, cores: int) -> datetime.timedelta:
        """With every node on this machine. It times a pass, and leaves out all but arithmetic."""
        job, bottom = self._job, self._network.bottom
        trunk_s = time_trunk(job).trunk_s
        scans, began_s = self._network.made_up_scans(job.batch_size), time.monotonic()
        bottom.infer(bottom.initial, scans)
        step_s = trunk_s + 3 * (time.monotonic() - began_s)  # going backward takes twice as long
        most_steps = max(map(job.steps_of, job.hospitals))
        least_s = step_s * max(job.total_steps / cores, most_steps / job.in_flight)
        for pace in job.pace:
            step_mbit = job.batch_size * self._network.cut.activation_bytes * 8e-6
            if pace.link_mbit_s and not self._network.cut_format.startswith("sparse"):
                steps = max(map(job.steps_of, job.targets(pace.target)))
                least_s = max(least_s, steps * step_mbit / pace.link_mbit_s)
        return datetime.timedelta(seconds=math.ceil(least_s))


def check_history(job: Job, path: Path) -> None:
    if job.disks.history_mib and job.disks.history_mib < (least := Estimate(job).least_history_mib):
        raise BadInputError(
            f"{path}: `disks.history_mib` is {job.disks.history_mib}, too small for this trunk's "
            f"sums and checkpoints. Raise it to {least} or more."
        )


def on_one_machine(job: Job, root: Path, cores: int) -> Iterator[str]:
    """What `run` says before it trains."""
    estimate, servers = Estimate(job), len(job.servers)
    own_disks = list(map(estimate.hospital_disk_bytes, job.hospitals))
    disk_bytes = servers * estimate.server_disk_bytes + sum(own_disks) + 4 * MEMBER_DISK_BYTES
    memory_bytes = servers * estimate.server_memory_bytes
    memory_bytes += len(job.hospitals) * estimate.hospital_memory_bytes
    yield (
        f"Each trunk server needs up to about {spelt(estimate.server_disk_bytes)} of disk and "
        f"{spelt(estimate.server_memory_bytes)} of memory. Each hospital needs up to "
        f"{spelt(max(own_disks))} of disk and {spelt(estimate.hospital_memory_bytes)} of memory. "
        f"With the default `[numerics]`, the computing alone needs {estimate.least_time(cores)}, "
        "and the run takes longer."
    )
    if slowness := slowness_of(job.numerics.trunk):
        yield slowness
    if disk_bytes > (free_bytes := shutil.disk_usage(root).free):
        yield (
            f"The run needs about {spelt(disk_bytes)} of disk, but only {spelt(free_bytes)} are "
            "free. Free some space, or set `mirror = true` and `history_mib` under `[disks]`."
        )
    if memory_bytes > (available_bytes := psutil.virtual_memory().available):
        yield (
            f"The nodes may need up to {spelt(memory_bytes)} of memory, but only "
            f"{spelt(available_bytes)} are available. Use fewer servers, or lower `in_flight`."
        )
    if job.disks.history_mib and not (job.disks.mirror or job.disks.prune_unmirrored):
        yield "No history can be pruned without mirrors. Set `mirror = true` under `[disks]`."


def spelt(size_bytes: int) -> str:
    is_large = size_bytes >= 1 << 30
    return f"{size_bytes / 2**30:,.1f} GiB" if is_large else f"{size_bytes / 2**20:,.0f} MiB"
