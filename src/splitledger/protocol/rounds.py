"""Groups saved steps into rounds. The log alone determines the rounds, so replay finds the same."""

import bisect
import math
from collections.abc import Iterator
from typing import NamedTuple

from splitledger.protocol.entries import Round, Saved
from splitledger.protocol.models import RoundFacts
from splitledger.protocol.steps import Blob

CHECKPOINT_ROUNDS = 16  # any version can be remade from a checkpoint and fewer sums than this

_FIRST_NORM_BOUND = 100.0
_LEAST_NORM_BOUND = 1.0  # once a network fits, its gradients are tiny but for a rare hard batch
_NORM_LEEWAY = 8


def checkpoint_of(version: int) -> int:
    """The version from whose checkpoint this one is remade."""
    return version - version % CHECKPOINT_ROUNDS


class KeptHistory(NamedTuple):
    """What pruning has left. A checkpoint is kept together with the sums up to the next one."""

    pruned: int = 0  # all versions from this one on are kept
    spared: frozenset[int] = frozenset()  # and so are these earlier checkpoints

    def has(self, blob: Blob) -> bool:
        """For a round's sum or checkpoint."""
        checkpoint = checkpoint_of(int(blob.label) - (blob.kind == "sum"))
        return checkpoint >= checkpoint_of(self.pruned) or checkpoint in self.spared

    def blobs_of(self, entry: Round) -> Iterator[Blob]:
        return (blob for blob in (entry.sum_blob, entry.state_blob) if blob and self.has(blob))

    def spared_rounds(self) -> list[int]:
        """Returns the rounds that made the spared blobs. Later ones may not have closed yet."""
        earlier = (each for each in self.spared if each < checkpoint_of(self.pruned))
        spans = (range(max(1, each), each + CHECKPOINT_ROUNDS + 1) for each in earlier)
        return sorted({version for span in spans for version in span})


def history_bytes(rounds: int, weights_bytes: int, state_bytes: int) -> int:
    """One replica of the sums of so many rounds, and of the checkpoints among them."""
    return rounds * weights_bytes + (rounds // CHECKPOINT_ROUNDS + 1) * state_bytes


def rounds_within(size_bytes: int, weights_bytes: int, state_bytes: int) -> int:
    """How many rounds' history fits."""
    round_bytes = max(1, weights_bytes + state_bytes / CHECKPOINT_ROUNDS)  # all may be frozen
    return int((size_bytes - state_bytes) / round_bytes)


def step_weight(staleness: int, bound: int) -> float:
    """A late step is still saved, and its hospital applies it in full; the trunk heeds it less."""
    if staleness <= bound:
        return 1.0
    ratio = max(bound, 1) / staleness
    return ratio * ratio


def by_first_of_shard(steps: list[Saved]) -> list[list[Saved]]:
    """The order of a round's additions, on which the last bits of its sum depend.

    Steps whose shards begin with the same server are added in log order. These subtotals are then
    added in the order of their first steps. The step that leads a group stands for all of it.
    """
    shares: dict[tuple[str, ...], list[Saved]] = {}
    for step in steps:
        if step.leads:
            shares.setdefault(step.save.shard[:1], []).append(step)
    return list(shares.values())


def norm_bound(usual_norms: list[float], silent: int) -> float:
    """Each site has one say however many steps it saves, so only half of them could move this.

    The norms must be in order. The `silent` sites, which have saved no step yet, vote against any
    bound above the first. Or a site that came early could raise it until its steps wreck the trunk.
    """
    if not usual_norms:
        return _FIRST_NORM_BOUND
    of_the_heard = _NORM_LEEWAY * usual_norms[(len(usual_norms) - 1) // 2]
    place = (len(usual_norms) - 1 - silent) // 2
    of_all = _NORM_LEEWAY * usual_norms[place] if place >= 0 else 0.0
    return max(_LEAST_NORM_BOUND, min(of_the_heard, _FIRST_NORM_BOUND), of_all)


def norm_weight(norm: float, bound: float) -> float:
    """No gradient enters the trunk larger than the bound, and an enormous one hardly at all."""
    return 1.0 if norm <= bound else (bound / norm) * (bound / norm)


def usual_norm(before: float | None, norm: float) -> float:
    return norm if before is None else before + (norm - before) / 8


def weigh_by_norm(
    norm: float, usual: float | None, usual_norms: list[float], silent: int
) -> tuple[float, float]:
    """A step's weight and its site's next usual norm, which replaces `usual` in `usual_norms`."""
    bound = norm_bound(usual_norms, silent)
    if usual is not None:
        del usual_norms[bisect.bisect_left(usual_norms, usual)]
    bisect.insort(usual_norms, usual := usual_norm(usual, min(norm, bound)))
    return norm_weight(norm, bound), usual


def round_facts(version: int, steps: list[Saved], bound: int, progress: float) -> RoundFacts:
    return RoundFacts(
        number=version,
        steps=len(steps),
        weight=math.fsum(step.weight for step in steps),
        mean_staleness=sum(min(step.staleness, bound) for step in steps) / len(steps),
        progress=progress,
        unfinished=steps[-1].unfinished,
    )


def round_span(round_steps: int) -> tuple[int, int]:
    """The fewest and the most steps in a round that does not end at a snapshot."""
    return round_steps, 2 * round_steps - 1
