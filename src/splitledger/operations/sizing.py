"""Chooses the settings that keep the servers' cores busy, where a job leaves them out.

All follows from how many passes are computed at once. One for each core is the most efficient. But
each pass takes memory, and makes the others staler. So a long pass gets the fewest threads with
which the passes fit the memory, the job's length and the hospitals. Then:

- the hospitals together keep twice as many steps in flight, each in proportion to its size, or
  more if so many steps wait to share a sum;
- a round has at least half as many steps, or the rounds could not keep up;
- a server's budget holds twice as many passes as the server computes, if its memory allows.

The sizes come from the network, and nothing is timed. The stand-in keeps the defaults that were
tuned on it. journal/busy-cores.md has the measurements behind each number.
"""

import math
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from splitledger.config.chosen import MOST_IN_FLIGHT, Chosen, Machine, left_open, only
from splitledger.config.job import USUAL_IN_FLIGHT, USUAL_MEMORY_MIB, Job
from splitledger.config.network import STAND_IN
from splitledger.errors import BadInputError
from splitledger.node.process import NODE_BYTES
from splitledger.protocol.groups import bytes_for_groups, usual_members
from splitledger.protocol.models import TrunkSizes
from splitledger.protocol.timetable import FEWEST_RUNNING
from splitledger.transport.channel import MAX_PAYLOAD_BYTES
from splitledger.trunk.capacity import FEWEST_PASSES, budget_mib_for, passes_within

_BYTES_A_THREAD = 128 << 20  # of a pass's activations. With less, threads mostly wait for others.
_MOST_THREADS_FOR_FRESHNESS = 8  # beyond which a pass hardly gets quicker
_S_A_GIB = 32  # of activations, on one core: twice what ViT-B/16 takes, and ResNet-50 far less
_STEPS_A_PASS = 750  # of the job, for each pass at once. With fewer, accuracy falls fast.
_STEPS_A_WAITING = 150  # of the job, for each step that waits for a group
_SPARE_PASSES = 1 / 8  # of those that compute: they wait for a head, or for their replicas
_HOSPITAL_SLACK = 1.5  # for what its layers' backward passes hold, beyond what a step keeps
_NETWORKS_AT_A_HOSPITAL = 2  # it builds the trunk too, and then its secret bottom


class Needs(NamedTuple):
    """What one step of a job's network takes."""

    trunk: TrunkSizes
    activation_bytes: int  # the part of a pass that grows with the batch, and shows its work
    hospital_bytes: int


def as_begun(job: Job, job_file: Path, earlier: Chosen | None) -> Job:
    """Returns the job with what was chosen for its run, or with no choice yet for a new run."""
    keys = left_open(job_file)
    return job.without(keys).with_chosen(only(keys, earlier or Chosen()))


def sized(job: Job, job_file: Path, machine: Machine, *, is_shared: bool, is_new: bool) -> Job:
    """Returns a job from `as_begun` with its settings for trunk servers on such machines.

    If the machine `is_shared`, every node of the job runs on that one.
    """
    if job.network.build == STAND_IN:
        return job
    from splitledger.learning.network.building import network_of
    from splitledger.learning.trunk import sizes_of

    network, sizes = network_of(job), sizes_of(job)
    hospital_bytes = int(_HOSPITAL_SLACK * job.batch_size * network.hospital_study_bytes)
    needs = Needs(sizes, sizes.pass_bytes - network.held_bytes(0), hospital_bytes)
    return Sizing(job, left_open(job_file), needs, machine, is_shared).choose(is_new)


def check_payloads(job: Job, job_file: Path) -> None:
    """Refuses a job whose steps no message could carry. A message's sizes have 31 bits."""
    from splitledger.learning.network.building import network_of

    cut = network_of(job).cut
    study_bytes = max(cut.activation_bytes, cut.feature_bytes)
    if job.batch_size * study_bytes >= MAX_PAYLOAD_BYTES:
        most = (MAX_PAYLOAD_BYTES - 1) // study_bytes
        raise BadInputError(
            f"{job_file}: a step would send {job.batch_size * study_bytes / 2**30:.2f} GiB across "
            f"one cut, and must send less than {MAX_PAYLOAD_BYTES >> 30} GiB. "
            + f"Lower `batch_size` to {most}. " * bool(most)
            + "A cut at a narrower layer sends less."
        )


def in_words(job: Job) -> str | None:
    """Says what was chosen for a job whose passes are long."""
    chosen = {
        "in_flight": job.chosen.in_flight,
        "numerics.threads_a_pass": job.chosen.threads_a_pass,
        "training.round_steps": job.chosen.round_steps,
        "trunk_memory_mib": job.chosen.trunk_memory_mib,
    }
    spelt = ", ".join(f"`{key} = {value}`" for key, value in chosen.items() if value)
    return spelt if spelt and job.has_long_passes else None


@dataclass
class Sizing:
    _job: Job
    _open: set[str]
    _needs: Needs
    _machine: Machine
    _is_shared: bool

    def __post_init__(self) -> None:
        servers, studies = self._job.trunk_servers, self._job.founding.values()
        self._sharing = servers if self._is_shared else 1
        self._server_cores = math.ceil(self._machine.cores / self._sharing)
        self._all_cores = self._machine.cores * servers // self._sharing
        self._largest_share = max(studies) / sum(studies)
        self._is_long = self._needs.activation_bytes >= 2 * _BYTES_A_THREAD

    def choose(self, is_new: bool) -> Job:
        """Returns the job with its settings. A run that has begun keeps those that decide bits."""
        job = self._with_best_threads() if is_new else self._with(self._job, self._job.chosen)
        useful = 2 * job.numerics.passes_at_once(self._server_cores)
        fitting, sizes = self._passes_that_fit(job), self._needs.trunk
        passes = max(FEWEST_PASSES, min(useful, fitting))
        spare_mib = budget_mib_for(max(passes, fitting), sizes) - budget_mib_for(passes, sizes)
        for_groups = bytes_for_groups(job, sizes.weights_bytes, (spare_mib << 20) // 2)
        budget_mib = max(USUAL_MEMORY_MIB, budget_mib_for(passes, sizes, for_groups))
        return self._with(job, replace(job.chosen, trunk_memory_mib=budget_mib))

    def _with_best_threads(self) -> Job:
        most = min(self._server_cores, self._needs.activation_bytes // _BYTES_A_THREAD, 64)
        threads = 1
        while 2 * threads <= most and not self._suits(self._with_threads(threads)):
            threads *= 2
        return self._with_threads(threads)

    def _with_threads(self, threads: int) -> Job:
        job = self._with(self._job, Chosen(threads_a_pass=threads))
        held = job.trunk_servers * max(FEWEST_PASSES, self._passes_that_fit(job))
        passes = min(job.numerics.passes_at_once(self._all_cores), self._bearable_passes(), held)
        open_steps = passes + max(passes, self._waiting_steps(job))
        in_flight = max(USUAL_IN_FLIGHT, math.ceil(open_steps * self._largest_share))
        may_grow = self._is_long and job.training.staleness_steps is None
        chosen = Chosen(
            threads_a_pass=threads,
            in_flight=min(MOST_IN_FLIGHT, in_flight),
            round_steps=passes // 2 if may_grow and passes // 2 > job.round_steps else None,
        )
        return self._with(job, chosen)

    def _waiting_steps(self, job: Job) -> int:
        """Returns how many steps wait for their groups at all servers. Each keeps its place."""
        members = usual_members(job, self._needs.trunk.weights_bytes)
        waiting = job.trunk_servers * members if members > 1 else 0
        return min(waiting, job.total_steps // _STEPS_A_WAITING)

    def _with(self, job: Job, chosen: Chosen) -> Job:
        job = job.with_chosen(only(self._open, chosen))
        pass_s = _S_A_GIB * self._needs.activation_bytes / 2**30 / job.numerics.threads_a_pass
        return job.with_chosen(
            replace(job.chosen, pass_s=math.ceil(pass_s) if self._is_long else None)
        )

    def _suits(self, job: Job) -> bool:
        """Says whether a pass for every so many cores can really be had, and is not too stale."""
        at_once = job.numerics.passes_at_once
        # On a shared machine, a step that is not being computed keeps a core busy at another node.
        spare = 0 if self._is_shared else _SPARE_PASSES
        if self._passes_that_fit(job) < (1 + spare) * at_once(self._server_cores):
            return False
        is_fresh = at_once(self._all_cores) <= min(self._bearable_passes(), job.open_steps)
        return is_fresh or job.numerics.threads_a_pass >= _MOST_THREADS_FOR_FRESHNESS

    def _bearable_passes(self) -> int:
        """Returns how many passes at once the job's length and its bound on staleness allow.

        A step waits for up to two rounds as well, so it ends up about three times as stale. A
        network with short passes ends soon anyway, and so gives up no accuracy for speed.
        """
        job = self._job
        by_length = job.total_steps // _STEPS_A_PASS
        within_bound = max(FEWEST_RUNNING, job.staleness_steps // 3)
        if not self._is_long:
            return min(by_length, within_bound)
        can_grow = "round_steps" in self._open and job.training.staleness_steps is None
        return max(by_length, within_bound) if can_grow else within_bound

    def _passes_that_fit(self, job: Job) -> int:
        """Returns how many passes one server has the memory for."""
        sizes, memory_bytes = self._needs.trunk, self._machine.memory_mib << 20
        if "trunk_memory_mib" not in self._open:
            counts = range(1, 2 * self._server_cores + 1)
            return sum(budget_mib_for(count, sizes) <= job.trunk_memory_mib for count in counts)
        if self._is_shared:
            networks_bytes = _NETWORKS_AT_A_HOSPITAL * (sizes.weights_bytes + sizes.frozen_bytes)
            memory_bytes -= (len(job.founding) + 1) * (NODE_BYTES + networks_bytes)  # and `run`
            memory_bytes -= job.open_steps * self._needs.hospital_bytes
        return passes_within(memory_bytes / self._sharing, sizes)
