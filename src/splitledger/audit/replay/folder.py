"""`replay` for a folder that holds every node's records, secret and studies."""

import collections
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from splitledger.audit import disks
from splitledger.audit.log import Log, hospitals_in, read_facts
from splitledger.audit.models import open_hospital, open_trunk
from splitledger.audit.replay import claims, tasks
from splitledger.audit.replay.claims import Claim
from splitledger.audit.replay.workers import run_tasks
from splitledger.config.folder import RunFolder
from splitledger.errors import BadInputError, FatalError
from splitledger.identity.credentials import Credentials
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.terms import own_terms
from splitledger.protocol.entries import Closed, Saved, encode
from splitledger.protocol.models import HospitalModel
from splitledger.protocol.rounds import checkpoint_of


@dataclass
class Replayed:
    steps: int  # that were computed again
    # The digest of each party's weights: "live" on its disk, and as "replayed".
    parties: dict[str, dict[str, str | None]] = field(default_factory=dict)
    differences: list[str] = field(default_factory=list)  # the log's first, in its order
    notes: list[str] = field(default_factory=list)


def replay(folder: RunFolder, workers: int, on_step: Callable[[int, int], None]) -> Replayed:
    """The numerics must have been pinned. `on_step` is told the steps done, and their total."""
    # The hospitals are read first: in a live run, the log then has all that they know of.
    hospital_states = {
        name: disks.read_hospital_state(folder.state(name)) for name in hospitals_in(folder)
    }
    parts = {name: disks.parts_held(folder.state(name)) for name in hospital_states}
    log = read_facts(folder)
    if log.state.terms:
        log.state.terms.require(own_terms(log.job))
    models, secrets = _open_hospitals(folder, log)
    gone = set(log.job.hospitals) - models.keys()  # retired, and impossible to recompute
    _require_sums(log, gone)
    held: dict[str, list[Claim]] = {}
    for name in log.remaining(log.job.hospitals):
        on_disk = hospital_states.get(name), parts.get(name, [])
        held[name] = list(claims.on_hospital(folder, log, name, secrets[name], *on_disk))
    for name in log.remaining(log.job.servers):
        held[name] = list(claims.on_server(folder, log, name))

    performer = tasks.Performer(folder, log.job.servers, open_trunk(folder, log), models, secrets)
    steps, digests = _recompute(list(tasks.plan(log, gone)), performer, workers, on_step)

    result = Replayed(steps, notes=list(_notes(log, gone, held)))
    result.differences += claims.false_ones(claims.in_log(log, gone), digests)
    for party, own in held.items():
        result.differences += claims.false_ones(own, digests)
        result.parties[party] = claims.side_by_side(own, digests)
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


def _open_hospitals(
    folder: RunFolder, log: Log
) -> tuple[dict[str, HospitalModel], dict[str, bytes]]:
    """A retired hospital may have taken its secret and its studies with it."""
    models: dict[str, HospitalModel] = {}
    secrets = {}
    for name in log.job.hospitals:
        try:
            credentials = Credentials(folder.credentials(name))
            secrets[name] = credentials.secret()
            models[name] = open_hospital(BottomAndHead, log.job, name, credentials)
        except BadInputError:
            if name not in log.state.retired:
                raise
    return models, secrets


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
    if empty := [party for party, own in held.items() if not own]:
        yield f"no weights to compare yet on the disks of {', '.join(empty)}"
