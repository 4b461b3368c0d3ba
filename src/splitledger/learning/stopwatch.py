"""Times what a step computes while its lease runs, on one core of this machine.

Each pass is run twice and the quicker counts, as the first of its shape also prepares its kernels.
"""

import time
from collections.abc import Callable
from typing import NamedTuple

from splitledger.config.job import Job
from splitledger.learning.network.building import network_of
from splitledger.learning.trunk import Trunk
from splitledger.protocol.models import Buffer, HospitalModel


class Computing(NamedTuple):
    trunk_s: float
    hospital_s: float = 0.0  # the head, and the bottom's way back: its way forward is not leased
    sent_bytes: int = 0  # the activations of the hospital's batch


def time_trunk(job: Job, most_studies: int | None = None, in_bfloat16: bool = False) -> Computing:
    """On made-up scans, as many as the job's largest batch has, or else `most_studies`."""
    network = network_of(job)
    studies = max(job.batch_studies(name, 0) for name in job.hospitals)
    scans = network.made_up_scans(min(studies, most_studies or studies))
    activations = network.wire.pack(network.bottom.infer(network.bottom.initial, scans))
    trunk = Trunk(job, in_bfloat16=in_bfloat16)
    return Computing(min(_through(trunk, activations, bytes)[0] for _ in range(2)))


def time_step(job: Job, model: HospitalModel) -> Computing:
    """On the hospital's first batch, with the trunk computed here too."""
    trunk, state = Trunk(job), model.initial_state()

    def once() -> Computing:
        own, began_s = model.begin(state, 0), time.monotonic()
        trunk_s, activation_gradient = _through(trunk, own.activations, own.turn)
        own.finish(activation_gradient)
        return Computing(trunk_s, time.monotonic() - began_s - trunk_s, len(own.activations))

    return min(once(), once(), key=lambda each: each.trunk_s + each.hospital_s)


def _through(
    trunk: Trunk, activations: Buffer, turn: Callable[[Buffer], bytes]
) -> tuple[float, memoryview]:
    """Returns the trunk's own time, and the activations' gradient."""
    served, began_s = trunk.served(trunk.initial_state()), time.monotonic()
    trunk_pass = trunk.forward(served, activations)
    forward_s = time.monotonic() - began_s
    feature_gradient, turned_s = turn(trunk_pass.features), time.monotonic()
    activation_gradient, _ = trunk_pass.backward(feature_gradient)
    return forward_s + time.monotonic() - turned_s, activation_gradient
