"""Estimates how long a job takes with all its nodes on this machine.

It times one step's arithmetic and one round, with the job's own kernels. What the nodes
spend on moving, storing and deciding is added by the byte and by the step. The run then lasts as
long as the slowest of its cores, its rounds, its largest hospital and its links needs.
journal/disks.md compares the result with real runs.
"""

import contextlib
import datetime
import math
import time
from collections.abc import Callable
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.numerics import PORTABLE
from splitledger.learning.network.building import network_of
from splitledger.learning.owners import owners_for
from splitledger.learning.trunk import Trunk, sizes_of
from splitledger.protocol.accounts import MEASURED_BATCHES
from splitledger.protocol.models import Buffer, RoundFacts, TrunkModel
from splitledger.protocol.rounds import CHECKPOINT_ROUNDS
from splitledger.trunk.aggregation.states import STANDBY_BYTES
from splitledger.trunk.forks import ForkedTrunk

# Processor time of all nodes together.
_STEP_S = 0.06  # for the messages and the log
_PAYLOAD_BYTE_S = 1.5e-9
_GRADIENT_BYTE_S = 12e-9
_VERSION_BYTE_S = 2e-9  # for each server in each round
_CROWDING = 1.35  # a long pass is so much slower once all the cores share the caches and the memory
_NODE_START_S = 3.0
_BUILDING_BYTE_S = 35e-9  # for each server and hospital, and for frozen weights too
_WAITING_S = 5.0  # for the ledger at the start, and for the last snapshot at the end
_QUICK_S = 2.0  # so short a time may be mostly that of preparing the kernels

T = TypeVar("T")


class _Arithmetic(NamedTuple):
    hospital_s: float
    pass_s: float
    round_s: float
    round_threads: int  # that share `round_s`


def duration(job: Job, cores: int) -> datetime.timedelta:
    network, weights_bytes = network_of(job), sizes_of(job).weights_bytes
    took, threads = _time_arithmetic(job), min(cores, job.numerics.threads_a_pass)
    pass_s = took.pass_s * (_CROWDING if job.has_long_passes else 1)
    payload_bytes = job.batch_size * network.cut.activation_bytes
    moved_bytes = job.batch_size * network.cut.both_ways_bytes
    moving_s = _STEP_S + moved_bytes * _PAYLOAD_BYTE_S + weights_bytes * _GRADIENT_BYTE_S
    rounds = math.ceil(job.total_steps / job.round_steps)
    spreading_s = weights_bytes * _VERSION_BYTE_S
    arithmetic_s = took.hospital_s + pass_s
    processor_s = job.total_steps * (arithmetic_s + moving_s)
    processor_s += _batches_forward(job) * (arithmetic_s / 3 + payload_bytes * _PAYLOAD_BYTE_S)
    has_standby = job.trunk_servers > 1 and weights_bytes * CHECKPOINT_ROUNDS > STANDBY_BYTES
    processor_s += rounds * ((1 + has_standby) * took.round_s + job.trunk_servers * spreading_s)
    step_s = took.hospital_s + pass_s / threads + moving_s
    limits_s = [
        processor_s / cores,
        # Rounds that fall behind are twice as large.
        rounds / 2 * (took.round_s / took.round_threads + spreading_s),
        step_s * max(map(job.steps_of, job.hospitals)) / job.in_flight,
    ]
    for pace in job.pace:
        if pace.link_mbit_s and not network.cut_format.startswith("sparse"):
            steps = max(map(job.steps_of, job.targets(pace.target)))
            limits_s.append(steps * payload_bytes * 8e-6 / pace.link_mbit_s)
    builders = len(job.servers) + len(job.hospitals)
    starting_s = _WAITING_S + _NODE_START_S * max(1, len(job.nodes) / cores)
    starting_s += network.trunk.weights_bytes * _BUILDING_BYTE_S * max(1, builders / cores)
    return datetime.timedelta(seconds=math.ceil(starting_s + max(limits_s)))


def _batches_forward(job: Job) -> int:
    """Counts the batches that only go forward: to score epochs, and to settle snapshots."""
    snapshots = job.epochs if job.training.keeps_best else 1  # if no hospital is absent
    measurings = job.epochs if network_of(job).has_own_statistics else 0
    return sum(
        job.epochs * math.ceil((job.data.held_out or job.studies_of(name) / 20) / job.batch_size)
        + (snapshots + measurings) * min(MEASURED_BATCHES, job.batches_of(name))
        for name in job.hospitals
    )


def _time_arithmetic(job: Job) -> _Arithmetic:
    job = replace(job, numerics=replace(job.numerics, threads_a_pass=1))
    network = network_of(job)
    scans = network.made_up_scans(max(job.batch_studies(name, 0) for name in job.hospitals))
    bottom_s, output = _timed(lambda: network.bottom.infer(network.bottom.initial, scans))
    activations, round_s = network.wire.pack(output), 0.0
    with contextlib.ExitStack() as stack:
        trunk: TrunkModel
        if job.numerics == PORTABLE:
            trunk, clock = Trunk(job), time.process_time
        else:  # this process is pinned to the hospitals' kernels
            trunk = stack.enter_context(contextlib.closing(ForkedTrunk(job)))
            clock = time.monotonic
        served = trunk.served(state := trunk.initial_state())

        def through() -> Buffer:
            trunk_pass = trunk.forward(served, activations)
            return trunk_pass.backward(trunk_pass.features)[1]

        pass_s, gradient = _timed(through, clock)
        if not network.has_own_round_optimiser:  # which runs only where a crash is survived
            total = trunk.add(None, [(1.0, gradient)])
            facts = RoundFacts(1, steps=1, weight=1, mean_staleness=0, progress=0, unfinished=1)
            round_s, _ = _timed(lambda: len(trunk.advance(state, total, facts)), clock)
    sizes = [network.trunk.initial[name].nbytes for name in network.trunk.trained]
    threads = owners_for(sizes) if job.numerics == PORTABLE else 1
    # Going backward takes twice as long as going forward.
    return _Arithmetic((1 + 2 * network.cut.has_gradient) * bottom_s, pass_s, round_s, threads)


def _timed(
    work: Callable[[], T], clock: Callable[[], float] = time.process_time
) -> tuple[float, T]:
    """Returns how long the work takes, and its result. Only quick work is timed twice.

    Processor time does not depend on the machine's other work, but it misses that of a fork.
    """
    began_s, result = clock(), work()
    if (first_s := clock() - began_s) > _QUICK_S:
        return first_s, result
    began_s, result = clock(), work()
    return min(first_s, clock() - began_s), result
