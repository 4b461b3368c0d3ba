"""The whole of a run as a list of tasks: every pass, every hospital's update and every round.

The log says which versions each step read, so a step need wait for nothing else. Only the rounds
and each hospital's updates form chains.

A party that is *gone* is one that cannot be computed here: at a hospital the trunk, at an operator
every hospital, and in a run's folder a retired hospital that has taken its studies with it. Only
four tasks trust anything that was computed elsewhere, and they stand in for such a party, for
pruned history or for the steps before a drop of patients:
`Recall`, `RemotePass`, `RemoteStatistics` and `RemoteSettle`.

A step's weight is the log's. It follows from the norms of the steps so far and from how stale the
step was, and `claims.py` holds the log to both.
"""

import collections
import contextlib
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from typing import assert_never

import msgspec

from splitledger.audit.log import Log
from splitledger.audit.models import measured_step, settlement_of, statistics_of
from splitledger.hospital.state import HospitalState
from splitledger.protocol.accounts import Batches
from splitledger.protocol.entries import (
    TRUNK,
    Closed,
    Filed,
    Save,
    Saved,
    SavedInGroup,
    SettledPart,
    Tagged,
    encode,
)
from splitledger.protocol.groups import groups_in
from splitledger.protocol.models import (
    Buffer,
    HospitalModel,
    NonFiniteError,
    RoundFacts,
    TrunkModel,
)
from splitledger.protocol.rounds import by_first_of_shard
from splitledger.protocol.steps import (
    Blob,
    digest,
    of_the_gradient,
    private_digest,
    step_name,
    vote_digest,
)

_ADDED_AT_ONCE = 16


def state_of(party: str, updates: int) -> str:
    """Names a hospital's state after so many of its steps, or the trunk's after so many rounds."""
    return f"{party}/{updates}"


def served_at(version: int) -> str:
    """Names the weights that passes read at this version of the trunk."""
    return f"served/{version}"


def trunk_part_at(version: int) -> str:
    """Names the trunk's part of the snapshots of this version."""
    return f"part/{version}"


def sum_through(index: int) -> str:
    """Names the sum of the round that ends with this saved step."""
    return f"sum/{index}"


def group_from(index: int) -> str:
    """Names the sum of the group that begins with this saved step."""
    return f"group/{index}"


def gradients_of(index: int) -> tuple[str, str, str]:
    """Names the hospital's gradient, the trunk's, and the norm that weighs the step."""
    return f"private gradient/{index}", f"trunk gradient/{index}", f"norm/{index}"


def statistics_in(snapshot: int, hospital: str) -> str:
    """Names the trunk's running statistics that a hospital has in a snapshot."""
    return f"statistics/{snapshot}/{hospital}"


def settlement_in(snapshot: int, hospital: str) -> str:
    """Names a hospital's settlement in a snapshot."""
    return f"settlement/{snapshot}/{hospital}"


class _Task(Tagged, frozen=True):
    party: str
    needs: tuple[str, ...]
    makes: tuple[str, ...]


class Start(_Task, frozen=True):
    """Draws a party's initial weights."""


class Pass(_Task, frozen=True):
    """Takes one batch forward and backward, to the values that `gradients_of` names."""

    batch: int
    step: str  # its `step_name`
    voted: bytes


class Update(_Task, frozen=True):
    """Applies a hospital's gradient to its bottom and head."""

    progress: float


class Add(_Task, frozen=True):
    """Adds gradients up. It needs the sum so far, if there is one, and a term for each weight."""

    weights: tuple[float, ...]


class Recall(_Task, frozen=True):
    """Takes a sum or a checkpoint from a server, or a hospital's weights from its own disk."""

    blob: Blob | None = None


class RemotePass(_Task, frozen=True):
    """A `Pass` whose trunk is a server's."""

    save: Save


class Advance(_Task, frozen=True):
    """Applies a round's sum to the trunk."""

    facts: RoundFacts


class MakeWhole(_Task, frozen=True):
    """Makes the trunk's part of a snapshot from its state."""


class Statistics(_Task, frozen=True):
    """Measures the trunk's running statistics on some batches of a hospital."""

    hospital: str
    batches: list[int]


class RemoteStatistics(_Task, frozen=True):
    """`Statistics` whose trunk is a server's."""

    version: int
    batches: list[int]


class Settle(_Task, frozen=True):
    """Settles a hospital's state. With batches it needs a trunk, and before that any statistics."""

    batches: list[int]


class RemoteSettle(_Task, frozen=True):
    """`Settle` whose trunk is a server's."""

    version: int
    batches: list[int]
    statistics: bytes | None  # the digest in the log, which `RemoteStatistics` checks


_Computing = Start | Pass | Update | Add | Advance | MakeWhole | Statistics | Settle
# No worker does these, as the connections are not theirs.
Fetching = Recall | RemotePass | RemoteStatistics | RemoteSettle
Task = _Computing | Fetching
Made = tuple[list[bytes], list[bytes]]  # a task's digests, and its values
_decode_task = msgspec.msgpack.Decoder(_Computing).decode


def rounds_with_steps(log: Log) -> Iterator[tuple[Closed | None, list[Saved]]]:
    """Last come the steps that are in no round yet."""
    saved, start = log.facts(Saved), 0
    for closed in log.facts(Closed):
        yield closed, saved[start : closed.round.steps]
        start = closed.round.steps
    yield None, saved[start:]


def plan(
    log: Log, gone: set[str], first: int = 0, drops: Mapping[str, HospitalState] = {}
) -> Iterator[Task]:
    """If only one party is not `gone`, it may begin after its `first` steps or rounds.

    Nothing is computed that a hospital did before its checkpoint in `drops`.
    """
    following = collections.defaultdict(list)  # by the last value that they need
    for each in _of_snapshots(log, gone, drops):
        following[each.needs[-1]].append(each)
    for version in {each.version for each in log.state.snapshots if each.version is not None}:
        state = state_of(TRUNK, version)  # which no task makes if the trunk is gone
        following[state].append(MakeWhole(TRUNK, (state,), (trunk_part_at(version),)))
    firsts = dict.fromkeys([TRUNK, *log.job.hospitals], first)
    firsts |= {name: max(first, own.applied) for name, own in drops.items()}
    for task in _training(log, gone, firsts):
        yield task
        for value in task.makes:
            yield from following.pop(value, ())


def _of_snapshots(log: Log, gone: set[str], drops: Mapping[str, HospitalState]) -> Iterator[Task]:
    """Yields the tasks for the statistics and the settlements that hospitals have filed."""
    saved = collections.defaultdict[str, Batches](lambda: Batches(0))
    steps = collections.defaultdict[str, list[int]](list)  # each hospital's batches, in order
    for each in log.facts(Saved):
        steps[each.save.step.id.hospital].append(each.save.step.batch)
    for filed in sorted(log.facts(Filed), key=lambda each: each.part.snapshot):
        name, snapshot, version = filed.part.party, filed.part.snapshot, filed.version or 0
        if name == TRUNK or name in gone:
            continue
        if name in drops and snapshot in drops[name].parts.keys() - drops[name].unfiled:
            continue
        applied = log.updates_at(snapshot, name) or 0
        for batch in steps[name][saved[name].saved : applied]:
            saved[name].add(batch)
        batches = saved[name].to_measure(log.job.batches_of(name))
        state, served = state_of(name, applied), served_at(version)
        measured = (statistics_in(snapshot, name),) if filed.part.statistics else ()
        if measured and TRUNK in gone:
            yield RemoteStatistics(TRUNK, (state,), measured, version, batches)
        elif measured:
            yield Statistics(TRUNK, (state, served), measured, name, batches)
        if isinstance(filed.part, SettledPart):
            makes = (settlement_in(snapshot, name),)
            if TRUNK in gone:
                yield RemoteSettle(name, (state,), makes, version, batches, filed.part.statistics)
            else:
                needs = (state, *measured, served) if batches else (state,)
                yield Settle(name, needs, makes, batches)


def _training(log: Log, gone: set[str], firsts: Mapping[str, int]) -> Iterator[Task]:
    parties = [party for party in (TRUNK, *log.job.hospitals) if party not in gone]
    yield from (_start(log, party, firsts[party]) for party in parties)
    applied: collections.Counter[str] = collections.Counter()
    for closed, steps in rounds_with_steps(log):
        skipped = set[int]()
        for saved in steps:
            hospital = saved.save.step.id.hospital
            if hospital not in gone and applied[hospital] >= firsts[hospital]:
                yield from _step(log.run, saved, applied[hospital], is_remote=TRUNK in gone)
            else:
                skipped.add(saved.index)
            applied[hospital] += 1
        if TRUNK not in gone:
            yield from _group_sums(steps, skipped)
        if closed and closed.round.version > firsts[TRUNK]:
            version, total = closed.round.version, sum_through(steps[-1].index)
            if skipped:
                yield Recall(TRUNK, (), (total,), closed.round.sum_blob)
            else:
                yield from _round_sum(steps, total)
            makes = state_of(TRUNK, version), served_at(version)
            yield Advance(TRUNK, (state_of(TRUNK, version - 1), total), makes, closed.facts)


def _start(log: Log, party: str, first: int) -> Task:
    own = (state_of(party, first),)
    if not first:
        return Start(party, (), (*own, served_at(0)) if party == TRUNK else own)
    if party == TRUNK:
        return Recall(party, (), own, log.facts(Closed)[first - 1].round.state_blob)
    read = range(max(0, first + 1 - log.job.in_flight), first + 1)  # by the steps in flight
    return Recall(party, (), tuple(state_of(party, applied) for applied in read))


def _step(run: str, saved: Saved, applied: int, is_remote: bool) -> Iterator[Task]:
    save, gradients = saved.save, gradients_of(saved.index)
    name = save.step.id.hospital
    read = state_of(name, save.private_version)
    if is_remote:
        yield RemotePass(name, (read,), gradients, save)
    else:
        vote = step_name(run, save.step), save.private_digest
        yield Pass(name, (read, served_at(save.version)), gradients, save.step.batch, *vote)
    before, after = state_of(name, applied), state_of(name, applied + 1)
    yield Update(name, (before, gradients[0]), (after,), saved.progress)


def _group_sums(steps: list[Saved], skipped: set[int]) -> Iterator[Add]:
    for group in groups_in(steps):
        if len(group) > 1 and skipped.isdisjoint(saved.index for saved in group):
            gradients = (gradients_of(saved.index)[1] for saved in group)
            yield from _additions(dict.fromkeys(gradients, 1.0), group_from(group[0].index))


def _round_sum(steps: list[Saved], total: str) -> Iterator[Add]:
    """In the order in which the servers added, as the last bits depend on it."""
    subtotals = {f"subtotal/{share[0].index}": share for share in by_first_of_shard(steps)}
    for name, share in subtotals.items():
        yield from _additions({_term_of(each): each.weight for each in share}, name)
    yield from _additions(dict.fromkeys(subtotals, 1.0), total)


def _term_of(first: Saved) -> str:
    is_shared = isinstance(first, SavedInGroup)
    return group_from(first.index) if is_shared else gradients_of(first.index)[1]


def _additions(weights: dict[str, float], result: str) -> Iterator[Add]:
    """A few terms at a time, since a worker can be handed only so many values."""
    terms = list(weights)
    so_far: tuple[str, ...] = ()
    for start in range(0, len(terms), _ADDED_AT_ONCE):
        some = terms[start : start + _ADDED_AT_ONCE]
        made = (result if some[-1] == terms[-1] else f"{result} to {some[-1]}",)
        yield Add(TRUNK, (*so_far, *some), made, tuple(weights[term] for term in some))
        so_far = made


@dataclass
class Performer:
    """Does tasks in a worker, and gives each value made and its digest, as the log has that."""

    _trunk: TrunkModel | None  # None if it is gone
    _hospitals: dict[str, HospitalModel]
    _secrets: dict[str, bytes]

    def perform(self, encoded: bytes, needed: list[bytes]) -> Made:
        task: _Computing = _decode_task(encoded)
        # An empty value stands for one that could not be made, as does all that follows from it.
        made = [b""] * len(task.makes)
        if all(needed):
            with contextlib.suppress(NonFiniteError):
                made = [bytes(value) for value in self._make(task, needed)]
        digests = [digest(value) for value in made]
        if isinstance(task, Pass):
            voted = vote_digest(self._secrets[task.party], task.step, made[0], task.voted)
            digests[0] = of_the_gradient(voted)
        elif task.party != TRUNK:  # the first value stays in the hospital, so its digest is keyed
            digests[0] = private_digest(self._secrets[task.party], made[0])
        return digests, made

    def _make(self, task: _Computing, needed: list[bytes]) -> list[Buffer]:
        match task:
            case Start() if task.party != TRUNK:
                return [self._hospitals[task.party].initial_state()]
            case Update():
                return [self._hospitals[task.party].apply(needed[0], needed[1], task.progress)]
        trunk = self._trunk
        assert trunk
        match task:
            case Start():
                return [state := trunk.initial_state(), trunk.served(state)]
            case Pass():
                model, (state, served) = self._hospitals[task.party], needed
                *gradients, norm = measured_step(model, state, task.batch, trunk, served)
                return [*gradients, encode(norm)]
            case Statistics():
                model, (state, served) = self._hospitals[task.hospital], needed
                return [statistics_of(model, state, task.batches, trunk, served)]
            case Settle():
                model, (state, *others) = self._hospitals[task.party], needed
                *_, statistics, served = b"", b"", *others
                return [settlement_of(model, state, task.batches, trunk, served, statistics)]
            case Add():
                total = needed[0] if len(needed) > len(task.weights) else None
                gradients = needed[-len(task.weights) :]
                return [trunk.add(total, list(zip(task.weights, gradients, strict=True)))]
            case MakeWhole():
                return [trunk.whole(needed[0])]
            case Advance():
                state = trunk.advance(needed[0], needed[1], task.facts)
                return [state, trunk.served(state)]
            case _:
                assert_never(task)
