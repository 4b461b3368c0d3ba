"""Groups of steps that share one stored sum, so that a large trunk's disks and links keep up.

A server adds up the gradients of steps whose hospitals have voted, and stores that sum in place of
them. No part of a sum can be taken out again, so three things hold:

- The log saves a group whole, or *voids* it and decides nothing (`State._seal_group`). The server
  still has the gradients, and adds up the rest again.
- A sum enters the trunk with one weight, which is the least that any member would have had alone.
- A round takes a group whole. So does a snapshot, as it is marked between two entries.

A step that goes alone is a group of one, whose sum is its gradient, and whose entries are `Save`
and `Seal`. `spec/groups.pml` is the model, and `trunk/passes/groups.py` the server's side.
"""

from collections.abc import Sequence

from splitledger.config.job import Job
from splitledger.config.versions import THIRD
from splitledger.protocol.entries import Saved

# Each step waits for the replicas of its group's sum after its vote, where those of a lone step
# are made before. For a gradient of up to this size, that would cost more than it saves.
SMALL_BYTES = 6 << 20
_USUAL_MEMBERS = 12  # beyond which the rounds' own bytes are most of what is left
_STALENESS_SHARE = 1 / 3  # of the job's bound, for the steps that all servers let wait
_LEAST_LIKENESS = 0.75
_PASSES_FOR_ONE = 16  # that a server must have memory for, to give up one for groups


def are_alike(weights: Sequence[float]) -> bool:
    """Or one late or enormous gradient could keep other hospitals' steps out of the trunk."""
    return min(weights) >= _LEAST_LIKENESS * max(weights)


def groups_in(steps: Sequence[Saved]) -> list[list[Saved]]:
    """Splits saved steps, which begin and end with whole groups."""
    groups: list[list[Saved]] = []
    for step in steps:
        if step.leads:
            groups.append([])
        groups[-1].append(step)
    return groups


def ends_a_group(steps: Sequence[Saved], count: int) -> bool:
    """Whether a round may end after so many of these steps, which end with a whole group."""
    return count >= len(steps) or steps[count].leads


def whole_groups(steps: list[Saved], most: int) -> list[Saved]:
    """Returns the first groups that have no more than `most` steps, and the first in any case."""
    counts = (*range(most, 0, -1), *range(most + 1, len(steps) + 1))
    return steps[: next(count for count in counts if ends_a_group(steps, count))]


def usual_members(job: Job, gradient_bytes: int) -> int:
    """Returns for how many steps a busy server waits. With 1, every step goes alone."""
    if gradient_bytes <= SMALL_BYTES or job.versions.rules <= THIRD.rules:
        return 1
    if job.training.check_every_pass:  # and so every sum, which only rounds can afford
        return 1
    by_staleness = int(_STALENESS_SHARE * job.staleness_steps / job.trunk_servers)
    return max(1, min(_USUAL_MEMBERS, job.round_steps, by_staleness))


def spared_by_passes(size_bytes: int, pass_bytes: int, credits: int) -> int:
    """Returns how much of the memory for passes a server may give to groups.

    A large server is often short of memory for its credits, and needs groups the most.
    """
    given_up = size_bytes // pass_bytes // _PASSES_FOR_ONE
    return max(size_bytes - max(2, credits) * pass_bytes, given_up * pass_bytes)


def bytes_for_groups(job: Job, gradient_bytes: int, spare_bytes: int) -> int:
    """Returns what groups take of a server's spare memory: for one, its sum and the next one."""
    members = usual_members(job, gradient_bytes)
    buffers = min(2 * members + 1, spare_bytes // max(1, gradient_bytes))
    return buffers * gradient_bytes if members > 1 and buffers > 2 else 0
