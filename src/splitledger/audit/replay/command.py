"""`replay` computes all that its source allows, and names the claims that this shows to be false.

A folder has everything. An operator has no hospital's studies, so it takes each round's sum as the
servers have kept it. A hospital has no trunk, so its steps go through the servers.
"""

import collections
from collections.abc import Iterator
from dataclasses import dataclass, field

from splitledger.audit.log import Log
from splitledger.audit.models import open_hospital, open_trunk
from splitledger.audit.replay import claims, tasks, through_servers
from splitledger.audit.replay.claims import Claim
from splitledger.audit.replay.through_servers import OnStep, Recomputed
from splitledger.audit.replay.workers import run_tasks
from splitledger.audit.sources.source import Source, open_source
from splitledger.config.folder import RunFolder
from splitledger.errors import BadInputError, FatalError
from splitledger.identity.credentials import Credentials
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.terms import own_terms
from splitledger.protocol.entries import Closed, Saved
from splitledger.protocol.models import HospitalModel
from splitledger.protocol.rounds import checkpoint_of
from splitledger.protocol.steps import digest


@dataclass
class Replayed:
    steps: int  # that were computed again
    # The digest of each party's weights: "live" on its disk, and as "replayed".
    parties: dict[str, dict[str, str | None]] = field(default_factory=dict)
    differences: list[str] = field(default_factory=list)  # the log's first, in its order
    notes: list[str] = field(default_factory=list)


def replay(folder: RunFolder, workers: int, on_step: OnStep) -> Replayed:
    """The numerics must have been pinned."""
    with open_source(folder) as source:
        log, notes = source.log, source.findings.notes
        held = {node: list(claims.on_disk(source, node)) for node in source.nodes}
        if source.feed:
            if log.state.terms:
                log.state.terms.require(own_terms(log.job))
            steps, digests = through_servers.recompute(folder, log, source.feed, notes, on_step)
        else:
            steps, digests = _recompute(source, workers, on_step)

    digests |= claims.counted(log)
    result = Replayed(steps, differences=source.findings.problems, notes=notes)
    is_partial = source.is_kit or log.state.retired  # so not all that the log claims is computed
    in_log = (claim for claim in claims.in_log(log) if claim.value in digests or not is_partial)
    result.differences += claims.false_ones(in_log, digests)
    for party, own in held.items():
        result.differences += claims.false_ones(own, digests)
        result.parties[party] = claims.side_by_side(own, digests)
    if source.servers and steps:
        newest = log.facts(Closed)[-1].round
        served = Claim(tasks.served_at(newest.version), newest.served_digest, "")
        result.parties["trunk"] = claims.side_by_side([served], digests)
    if not (log.rows or source.is_kit):
        result.differences.append(f"no trunk server under {folder.root} has a log to replay")
    if held and not log.state.finished:
        notes.append("the run is unfinished, so each party is compared as far as its disk has come")
    if empty := [party for party, own in held.items() if not own]:
        notes.append(f"no weights to compare yet on the disks of {', '.join(empty)}")
    return result


def _plan(source: Source, gone: set[str]) -> Iterator[tasks.Task]:
    """From the seed. An operator begins at the oldest checkpoint that is not pruned."""
    log, notes = source.log, source.findings.notes
    if not source.servers:
        _require_sums(log, gone)
        notes += _recalled(log, gone)
        return tasks.plan(log, gone)
    notes.append("each round is taken from its stored sum: hospitals replay the steps")
    if first := checkpoint_of(log.state.pruned):
        notes.append(f"history is pruned: version {first} is taken on trust")
    return tasks.plan(log, gone, first)


def _require_sums(log: Log, gone: set[str]) -> None:
    """The rounds that a hospital which is gone took part in must be taken from their sums."""
    freed = log.facts(Closed)[: checkpoint_of(log.state.pruned)]
    steps = log.facts(Saved)[: freed[-1].round.steps if freed else 0]
    if needed := gone & {saved.save.step.id.hospital for saved in steps}:
        raise FatalError(
            f"The run cannot be replayed from the seed: the secret or the studies of {min(needed)} "
            "are gone, and its rounds are pruned. Restore them, or replay from kits."
        )


def _recompute(source: Source, workers: int, on_step: OnStep) -> Recomputed:
    def steps_in(task: tasks.Task) -> int:
        if source.servers and isinstance(task, tasks.Advance):
            return task.facts.steps
        return isinstance(task, tasks.Pass)

    def recall(task: tasks.Task) -> bytes | None:
        if not isinstance(task, tasks.Recall):
            return None
        digests[task.makes[0]] = digest(value := source.fetch(task.blob))
        return value

    trunk = open_trunk(source.folder, source.log)
    models, secrets = _open_hospitals(source)
    plan = list(_plan(source, gone=set(source.log.job.hospitals) - models.keys()))
    performer, digests = tasks.Performer(trunk, models, secrets), dict[str, bytes]()
    done, total = 0, sum(map(steps_in, plan))
    workers = source.log.job.numerics.passes_at_once(workers)
    workers = 2 if source.servers else min(workers, total + 1)  # one is idle while it fetches
    for task, reply in run_tasks(plan, recall, performer.perform, workers):
        digests.update(zip(task.makes, tasks.decode_digests(reply), strict=True))
        if steps := steps_in(task):
            on_step(done := done + steps, total)
    return done, digests


def _open_hospitals(source: Source) -> tuple[dict[str, HospitalModel], dict[str, bytes]]:
    """A retired hospital may have taken its secret and its studies with it."""
    models: dict[str, HospitalModel] = {}
    log, secrets = source.log, {}
    for name in source.hospitals:
        try:
            credentials = Credentials(source.folder.credentials(name))
            secrets[name] = credentials.secret()
            models[name] = open_hospital(BottomAndHead, log.job, name, credentials)
        except BadInputError:
            if name not in log.state.retired:
                raise
    return models, secrets


def _recalled(log: Log, gone: set[str]) -> Iterator[str]:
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
