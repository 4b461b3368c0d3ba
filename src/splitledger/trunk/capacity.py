"""How many passes a trunk server can hold and use, by its memory and its cores."""

import logging
import math

from splitledger.config.job import Job
from splitledger.config.node import NodeConfig, host_of
from splitledger.node.process import NODE_BYTES, usable_memory_bytes
from splitledger.protocol.budget import budget_for, for_rounds
from splitledger.protocol.models import TrunkSizes
from splitledger.trunk.forks import beside_a_pass, beside_the_rounds

log = logging.getLogger(__name__)

FEWEST_PASSES = 2  # with one, hospitals wait for each other: see `check_budget`


def budget_mib_for(passes: int, sizes: TrunkSizes, groups_bytes: int = 0) -> int:
    """Returns the least `trunk_memory_mib` with which a server holds so many passes."""
    rounds = sizes.weights_bytes, beside_the_rounds(sizes)
    return math.ceil(budget_for(passes * _whole_bytes(sizes) + groups_bytes, *rounds) / 2**20)


def passes_within(memory_bytes: float, sizes: TrunkSizes) -> int:
    """Returns how many passes a server can hold if all its processes have so much memory."""
    fixed_bytes = NODE_BYTES + for_rounds(sizes.weights_bytes) + beside_the_rounds(sizes)
    return max(0, int((memory_bytes - fixed_bytes) / _whole_bytes(sizes)))


def own_budget_mib(job: Job, config: NodeConfig, sizes: TrunkSizes) -> int:
    """Returns the job's budget, or less if that was chosen for a larger machine than this one."""
    if job.chosen.trunk_memory_mib != job.trunk_memory_mib:
        return job.trunk_memory_mib
    hosts = {name: host_of(address) for name, address in config.servers.items()}
    sharing = max(1, [*hosts.values()].count(hosts.get(config.name, "")))
    passes = max(FEWEST_PASSES, passes_within(usable_memory_bytes() / sharing, sizes))
    if (own_mib := budget_mib_for(passes, sizes)) < job.trunk_memory_mib:
        log.warning("holds only %d steps at a time, as its machine has no memory for more", passes)
    return min(own_mib, job.trunk_memory_mib)


def credits_for(job: Job, cores: int) -> int:
    """Returns how many steps keep so many cores busy.

    A step also has its credit while it is on a link, at its hospital or on its way to the disks.
    That is about half of a short step's time, and up to a third of a long one's.
    """
    return math.ceil((1.5 if job.has_long_passes else 2) * job.numerics.passes_at_once(cores))


def computing_at_once(job: Job, cores: int) -> int:
    """Returns how many passes may compute at once on so many cores.

    The threads of a pass often wait for each other, and further passes use their cores meanwhile.
    """
    has_gaps = job.has_long_passes and job.numerics.threads_a_pass > 1
    return credits_for(job, cores) if has_gaps else job.numerics.passes_at_once(cores)


def _whole_bytes(sizes: TrunkSizes) -> int:
    return sizes.pass_bytes + beside_a_pass(sizes.weights_bytes)
