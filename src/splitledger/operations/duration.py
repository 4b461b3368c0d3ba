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

from splitledger.config.job import Job, Pace
from splitledger.config.numerics import PORTABLE
from splitledger.learning.network.building import network_of
from splitledger.learning.owners import owners_for
from splitledger.learning.trunk import Trunk, sizes_of
from splitledger.operations.sending import Sending, link_s, study_bytes
from splitledger.protocol.models import Buffer, RoundFacts, TrunkModel
from splitledger.trunk.aggregation.states import needs_a_standby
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
_STEP_TRIPS, _PASS_TRIPS = 4, 2  # round trips: to ask, to go forward, to go back and to vote
_QUICK_S = 2.0  # so short a time may be mostly that of preparing the kernels

T = TypeVar("T")


class _Arithmetic(NamedTuple):
    hospital_s: float
    pass_s: float
    round_s: float
    round_threads: int  # that share `round_s`


def duration(sending: Sending, cores: int) -> datetime.timedelta:
    job = sending.job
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
    forward_s = arithmetic_s / 3 + payload_bytes * _PAYLOAD_BYTE_S
    processor_s += sum(map(sum, map(sending.forward, job.hospitals))) * forward_s
    appliers = min(job.trunk_servers, 2 + needs_a_standby(weights_bytes))
    processor_s += rounds * (appliers * took.round_s + job.trunk_servers * spreading_s)
    step_s = took.hospital_s + pass_s / threads + moving_s
    limits_s = [
        processor_s / cores,
        # Rounds that fall behind are twice as large.
        rounds / 2 * (took.round_s / took.round_threads + spreading_s),
        step_s * max(map(job.steps_of, job.hospitals)) / job.in_flight,
    ]
    for pace in job.pace:
        largest = max(job.targets(pace.target), key=job.steps_of)
        limits_s.append(_on_a_link_s(sending, pace, largest, step_s, forward_s))
    builders = len(job.servers) + len(job.hospitals)
    starting_s = _WAITING_S + _NODE_START_S * max(1, len(job.nodes) / cores)
    starting_s += network.trunk.weights_bytes * _BUILDING_BYTE_S * max(1, builders / cores)
    return datetime.timedelta(seconds=math.ceil(starting_s + max(limits_s)))


def _on_a_link_s(
    sending: Sending, pace: Pace, hospital: str, step_s: float, forward_s: float
) -> float:
    """Steps hide each other's waits as far as `in_flight` allows. A forward pass hides few."""
    job, round_trip_s = sending.job, pace.rtt_ms / 1000
    sent = sending.by_purpose(hospital, study_bytes(network := network_of(job)))
    steps, mbit_s = job.steps_of(hospital), pace.link_mbit_s or math.inf
    upload_s = link_s({"training": sent.pop("training")}, mbit_s) / steps
    step_s += _STEP_TRIPS * round_trip_s + (1 + network.cut.has_gradient) * upload_s
    training_s = max((steps - 1) * upload_s + step_s, steps * step_s / job.in_flight)
    measuring, *others = sending.forward(hospital)
    forward_s += _PASS_TRIPS * round_trip_s
    beside_s = max(link_s(sent, mbit_s), sum(others) * forward_s / job.in_flight)
    return training_s + beside_s + measuring * forward_s  # each of those needs the one before it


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
