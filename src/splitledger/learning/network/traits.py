"""Finds what a job's network decides for itself, which `config/idle_keys.py` must know."""

from splitledger.config.idle_keys import Traits
from splitledger.config.job import Job
from splitledger.config.network import STAND_IN


def traits_of(job: Job, findings: int | None = None) -> Traits:
    """Builds a user's network. The stand-in needs no PyTorch."""
    if job.network.build == STAND_IN:
        return Traits(label_kind="yes or no")
    from splitledger.learning.network.building import network_of

    network = network_of(job, findings)
    trunk, head = network.in_rounds[0], network.trained_head
    return Traits(
        own_optimisers=tuple(network.optimisers),
        has_own_schedule=network.schedule is not None,
        weightless=[part.name for part in (network.bottom, trunk, head) if not part.trained],
        trains_trunk_matrices=any(trunk.initial[name].dim() > 1 for name in trunk.trained),
        label_kind=network.task.label_kind,
    )
