"""Scores a stored job's model as its own `eval` does, although the job's nodes did not.

Until release 0.5.0, a hook that asked the model for its mode stayed in training while the parts
scored, and the settings that a model's own `train` or `eval` switches stayed as they were. Such a
job's nodes must go on in that way, as its settlements are in the log. Its results need not.
"""

import functools
import logging

import msgspec
import torch
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.network import STAND_IN, NetworkChoice, ScoredAsWritten
from splitledger.config.versions import FOURTH
from splitledger.learning.network.building import as_received, network_of
from splitledger.learning.network.constants import stirred


def choice_for_results(job: Job) -> NetworkChoice:
    """Returns a choice that has the job's weights in any arithmetic, and follows `eval`."""
    if job.versions.arithmetic > FOURTH.arithmetic or job.network.build == STAND_IN:
        return job.network
    return ScoredAsWritten(**msgspec.structs.asdict(job.network))


def for_results(job: Job, findings: int | None = None) -> tuple[Job, bool]:
    """Returns the job to score and export with, and whether a trunk server scores as it does."""
    if (choice := choice_for_results(job)) is job.network:
        return job, True
    own = replace(job, network=choice)
    then, now = network_of(job, findings), network_of(own, findings)
    inputs, differing = then.made_up_scans(2), []
    for old, new in zip(then.parts, now.parts, strict=True):
        weights = {name: stirred(name, each) for name, each in old.initial.items()}
        skips = then.made_up_skips(old, len(inputs))
        wanted, found = (part.infer(weights, inputs, skips) for part in (new, old))
        if not torch.allclose(found, wanted, atol=0, equal_nan=True):
            differing.append(old.name)
        # Fresh inputs for each part, as the scans may fade away in a network without statistics.
        inputs = as_received(stirred("inputs", torch.zeros_like(found)).mul(20).abs())
    if differing:
        _warn(" and ".join(differing))
    return (own if differing else job), "trunk" not in differing


@functools.cache
def _warn(parts: str) -> None:
    logging.getLogger(__name__).warning(
        "Warning: an earlier release began this job, and scored its %s otherwise than the model's "
        "own `eval` does. This command follows `eval`. The scores in the run's report do not, and "
        "nor did any choice of the best epoch.",
        parts,
    )
