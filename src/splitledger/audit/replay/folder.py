"""Trains the whole run again, from the seed, the hospitals' secrets and the log.

Everything that the run left is only a *claim* that some value has some digest: the log makes one
for each gradient, round and snapshot part, and each disk for the weights that lie on it. Replay
computes every value afresh (`tasks.py`), and lists the claims that are false, earliest first.
"""

import collections
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from splitledger.audit import disks
from splitledger.audit.log import Log, hospitals_in, read_facts
from splitledger.audit.replay import tasks
from splitledger.audit.replay.tasks import gradients_of, served_at, state_of, sum_through
from splitledger.audit.replay.workers import run_tasks
from splitledger.config.folder import RunFolder
from splitledger.data.hospital import open_unchanged
from splitledger.errors import BadInputError, FatalError
from splitledger.hospital.standing import Standing
from splitledger.identity.credentials import Credentials
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.terms import own_terms
from splitledger.learning.trunk import Trunk
from splitledger.protocol.entries import TRUNK, Closed, Filed, Saved, encode
from splitledger.protocol.models import HospitalModel
from splitledger.protocol.ports import DamagedError
from splitledger.protocol.rounds import checkpoint_of
from splitledger.protocol.steps import digest, private_digest
from splitledger.storage.blobs import blob_path
from splitledger.storage.files import part_path
from splitledger.storage.records import records_path


class Claim(NamedTuple):
    value: str
    digest: bytes | None  # None if it should be on a disk, and is not
    what: str


@dataclass
class Replayed:
    steps: int
    parties: dict[str, dict[str, str | None]] = field(default_factory=dict)
    differences: list[str] = field(default_factory=list)  # the log's first, in its order
    notes: list[str] = field(default_factory=list)


def replay(folder: RunFolder, workers: int, on_step: Callable[[int, int], None]) -> Replayed:
    """The numerics must have been pinned. `on_step` is told the steps done, and their total."""
    # The disks before the log, so that in a live run they hold nothing that is not in it.
    standings = {name: disks.read_standing(folder.state(name)) for name in hospitals_in(folder)}
    parts = {name: disks.parts_held(folder.state(name)) for name in standings}
    log = read_facts(folder)
    if log.state.terms:
        log.state.terms.require(own_terms(log.job))
    models, secrets = _open_hospitals(folder, log)
    gone = set(log.job.hospitals) - models.keys()
    _require_sums(log, gone)
    held = {
        name: list(
            _on_hospital(folder, log, name, secrets[name], standings.get(name), parts.get(name, []))
        )
        for name in log.remaining(log.job.hospitals)
    }
    held |= {name: list(_on_server(folder, log, name)) for name in log.remaining(log.job.servers)}

    performer = tasks.Performer(folder, log.job.servers, _open_trunk(folder, log), models, secrets)
    steps, digests = _recompute(list(tasks.plan(log, gone)), performer, workers, on_step)

    result = Replayed(steps, notes=list(_notes(log, gone, held)))
    result.differences += _false(_in_log(log, gone), digests)
    for party, claims in held.items():
        result.differences += _false(claims, digests)
        result.parties[party] = _compared(claims, digests)
    if not log.rows:
        result.differences.append(f"no trunk server under {folder.root} has a log to replay")
    return result


def _require_sums(log: Log, gone: set[str]) -> None:
    """The rounds that a hospital which is gone took part in must be taken from their sums."""
    freed = log.facts(Closed)[: checkpoint_of(log.state.pruned)]
    steps = log.facts(Saved)[: freed[-1].round.steps if freed else 0]
    if needed := gone & {saved.save.step.id.hospital for saved in steps}:
        raise FatalError(
            f"The run cannot be replayed from the seed: the secret or the studies of {min(needed)} "
            "are gone, and its rounds are pruned. Restore them, or replay from kits."
        )


def _recompute(
    plan: list[tasks.Task],
    performer: tasks.Performer,
    workers: int,
    on_step: Callable[[int, int], None],
) -> tuple[int, dict[str, bytes]]:
    """Returns how many steps it computed, and the digest of every value."""
    done, total = 0, sum(isinstance(task, tasks.Pass) for task in plan)
    digests: dict[str, bytes] = {}
    for task, reply in run_tasks(plan, encode, performer.perform, min(workers, total + 1)):
        digests.update(zip(task.makes, tasks.decode_digests(reply), strict=True))
        if isinstance(task, tasks.Pass):
            done += 1
            on_step(done, total)
    return done, digests


def _open_trunk(folder: RunFolder, log: Log) -> Trunk:
    return Trunk(log.job, _start_of(folder, (log.remaining(log.job.servers) or log.job.servers)[0]))


def _start_of(folder: RunFolder, node: str) -> bytes | None:
    return Credentials(folder.credentials(node)).starting_weights()


def _open_hospitals(
    folder: RunFolder, log: Log
) -> tuple[dict[str, HospitalModel], dict[str, bytes]]:
    """A retired hospital may have taken its secret and its studies with it."""
    models: dict[str, HospitalModel] = {}
    secrets = {}
    for name in log.job.hospitals:
        try:
            secrets[name] = disks.secret_of(folder, name)
            kept = Credentials(folder.credentials(name)).studies
            studies = open_unchanged(log.job, name, secrets[name], kept)
            models[name] = BottomAndHead(
                log.job, name, secrets[name], studies, _start_of(folder, name)
            )
        except BadInputError:
            if name not in log.state.retired:
                raise
    return models, secrets


# Claims.


def _in_log(log: Log, gone: set[str]) -> Iterator[Claim]:
    for item in log.items:
        at = f"at position {item.position} of the log"
        match item.fact:
            case Saved(save=save, index=index) if save.step.id.hospital not in gone:
                step = f"step {save.step.id.text(log.run)} (batch {save.step.batch}, {at})"
                private, shared = gradients_of(index)
                yield Claim(private, save.private_digest, f"{step}: the hospital's gradient")
                yield Claim(shared, save.trunk_digest, f"{step}: the trunk's gradient")
            case Closed(round=closing):
                version, name = closing.version, f"round {closing.version} ({at})"
                yield Claim(sum_through(closing.steps - 1), closing.sum_digest, f"{name}: its sum")
                yield Claim(served_at(version), closing.served_digest, f"{name}: its trunk")
                if kept := closing.state_digest:
                    yield Claim(state_of(TRUNK, version), kept, f"{name}: its checkpoint")
            case Filed(part=part) if part.party not in gone:
                what = f"snapshot {part.snapshot} ({at}): the part of {part.party}"
                yield Claim(_part_of(log, part.snapshot, part.party), part.digest, what)


def _on_hospital(
    folder: RunFolder,
    log: Log,
    name: str,
    secret: bytes,
    standing: Standing | DamagedError | None,
    parts: list[int],
) -> Iterator[Claim]:
    """The last claim is of its newest weights."""
    state = folder.state(name)
    due = [number for number, each in enumerate(log.state.snapshots) if name in each.parts]
    for snapshot in due if log.is_settled else parts:
        data = disks.read_file(path := part_path(state, snapshot))
        found = None if data is None else private_digest(secret, data)
        yield Claim(_part_of(log, snapshot, name), found, f"{name}: {path}")
    what = f"{name}: the checkpoint in {records_path(state)}"
    last = state_of(name, log.state.accounts[name].batches.saved)
    if isinstance(standing, Standing):
        for back, weights in enumerate(standing.states, start=1 - len(standing.states)):
            value = state_of(name, standing.applied + back)
            yield Claim(value, private_digest(secret, weights), what)
        if log.is_settled and state_of(name, standing.applied) != last:
            yield Claim(last, private_digest(secret, standing.states[-1]), what)
    elif standing or log.is_settled:
        yield Claim(last, None, what)


def _on_server(folder: RunFolder, log: Log, name: str) -> Iterator[Claim]:
    """Its parts of snapshots and, until the run has settled, its newest checkpoint."""
    state, snapshots = folder.state(name), log.state.snapshots
    filed = [number for number, snapshot in enumerate(snapshots) if snapshot.trunk_blob]
    paths = [(_part_of(log, number, TRUNK), part_path(state, number)) for number in filed]
    if not log.is_settled:
        blobs = filter(None, (closed.round.state_blob for closed in log.facts(Closed)))
        kept = [(state_of(TRUNK, int(blob.label)), blob_path(state, blob)) for blob in blobs]
        paths = [*[each for each in kept if each[1].exists()][-1:], *paths]
    for value, path in paths:
        data = disks.read_file(path)
        if data is not None or log.is_settled:
            yield Claim(value, None if data is None else digest(data), f"{name}: {path}")


def _part_of(log: Log, snapshot: int, party: str) -> str:
    is_marked = snapshot < len(log.state.snapshots)
    updates = log.updates_at(snapshot, party) if is_marked else None
    return state_of(party, -1 if updates is None else updates)


# Verdicts.


def _false(claims: Iterable[Claim], digests: dict[str, bytes]) -> list[str]:
    false = []
    for claim in claims:
        if claim.digest is None:
            false.append(f"{claim.what} is missing or damaged")
        elif claim.value not in digests:
            false.append(f"{claim.what} holds weights that the log does not lead to")
        elif claim.digest != digests[claim.value]:
            false.append(f"{claim.what} differs from what replay computes")
    return list(dict.fromkeys(false))


def _compared(claims: list[Claim], digests: dict[str, bytes]) -> dict[str, str | None]:
    """A party's newest weights, unless older ones on its disk are wrong."""
    pairs = [(claim.digest, digests.get(claim.value)) for claim in claims]
    wrong = [(live, replayed) for live, replayed in pairs if live != replayed]
    live, replayed = (wrong or pairs or [(None, None)])[-1]
    return {"live": live.hex() if live else None, "replayed": replayed.hex() if replayed else None}


def _notes(log: Log, gone: set[str], held: dict[str, list[Claim]]) -> Iterator[str]:
    recalled = collections.defaultdict(list)
    for closed, steps in tasks.rounds_with_steps(log):
        if closed:
            for name in gone & {saved.save.step.id.hospital for saved in steps}:
                recalled[name].append(closed.round.version)
    for name in sorted(gone):
        rounds = ", ".join(map(str, recalled[name])) or "none"
        yield (
            f"{name} is retired and its secret or its studies are gone, so its steps were not "
            f"recomputed. Rounds taken from their stored sums: {rounds}"
        )
    if not log.state.finished:
        yield "the run is unfinished, so each party is compared as far as its own disk has come"
    if empty := [party for party, claims in held.items() if not claims]:
        yield f"no weights to compare yet on the disks of {', '.join(empty)}"
