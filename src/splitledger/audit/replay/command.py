"""`replay` computes all that its source allows, and names the claims that this shows to be false.

A folder has everything. An operator has no hospital's studies, so it takes each round's sum as the
servers have kept it. A hospital has no trunk, so its steps go through the servers.
"""

import asyncio
import collections
import logging
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

import msgspec

from splitledger.audit.disks import read_snapshot_checkpoints
from splitledger.audit.findings import not_hiding
from splitledger.audit.log import Log
from splitledger.audit.models import open_hospital, open_trunk, with_pacs_cache
from splitledger.audit.replay import claims, tasks
from splitledger.audit.replay.claims import Claim
from splitledger.audit.replay.fetching import Fetcher
from splitledger.audit.replay.progress import Progress, keep_progress, read_progress
from splitledger.audit.replay.workers import forked, run_tasks
from splitledger.audit.sources.source import Source, open_source
from splitledger.audit.verify.blobs import check_gradients
from splitledger.config.folder import RunFolder
from splitledger.data import drops
from splitledger.errors import BadInputError, FatalError, FencedError, UncheckedError
from splitledger.hospital.dropping import has_no_start
from splitledger.hospital.home import PrunedError
from splitledger.hospital.state import HospitalState
from splitledger.identity.credentials import Credentials
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.terms import own_terms
from splitledger.protocol.entries import TRUNK, Closed, Saved
from splitledger.protocol.models import HospitalModel, TrunkModel
from splitledger.protocol.rounds import checkpoint_of
from splitledger.system.concurrency import race

OnStep = Callable[[int, int], None]  # is told the steps done, and their total
_NOTICE_S = 30.0


@dataclass
class Replayed:
    steps: int  # that were computed again
    # The digest of each party's weights: "live" on its disk, and as "replayed".
    parties: dict[str, dict[str, str | None]] = field(default_factory=dict)
    differences: list[str] = field(default_factory=list)  # the log's first, in its order
    unchecked: list[str] = field(default_factory=list)  # what was not computed or not compared
    notes: list[str] = field(default_factory=list)


def replay(folder: RunFolder, workers: int, on_step: OnStep) -> Replayed:
    """The numerics must have been pinned."""
    with open_source(folder) as source, not_hiding(lambda: source.findings.problems):
        log, notes = source.log, source.findings.notes
        held = {node: list(claims.on_disk(source, node)) for node in source.nodes}
        held |= {node: own for node in log.extras if (own := [*claims.on_disk(source, node)])}
        if servers := source.servers:  # no sum has the last steps yet
            held_by, is_any_silent = servers.holders, servers.is_any_keeper_silent
            check_gradients(log, held_by, lambda: servers.applied, source.findings, is_any_silent)
        dropped = _drops_in(source)
        steps, digests, is_from_seed = _recompute(source, workers, on_step, dropped)

    digests |= claims.counted(log) | claims.filed_settlements(log)
    result = Replayed(steps, {}, source.findings.problems, source.findings.unchecked, notes)
    is_partial = source.is_kit or log.state.retired or dropped  # so some claims are not computed
    in_log = (claim for claim in claims.in_log(log) if claim.value in digests or not is_partial)
    false = claims.false_ones(in_log, digests)
    result.differences = list(dict.fromkeys([*result.differences, *false]))
    for party, own in held.items():
        result.differences += claims.false_ones(own, digests)
        is_whole = is_from_seed and (source.is_kit or party not in dropped)
        result.parties[party] = claims.side_by_side(own, digests, is_whole)
        if (disk := source.hospitals.get(party)) and claims.is_behind(log, party, disk):
            result.unchecked.append(f"the last weights of {party}, which are not on its disk")
    if source.servers and log.facts(Closed):
        newest = log.facts(Closed)[-1].round
        served = Claim(tasks.served_at(newest.version), newest.served_digest, "")
        if not steps:  # it began at the end
            served = Claim(tasks.state_of(TRUNK, newest.version), newest.state_digest, "")
        result.parties["trunk"] = claims.side_by_side([served], digests, is_from_seed)
    if why := log.standing.doubt:
        result.unchecked.append(f"any later steps, because {why}")
    if source.is_kit and not (result.differences or result.unchecked):
        keep_progress(source, digests)
    if not (log.rows or source.is_kit):
        result.differences.append(f"no trunk server under {folder.root} has a log to replay")
    if held and not log.state.finished:
        notes.append(
            "the run is unfinished, so each node is compared at the last step that is on its disk"
        )
    if empty := [party for party, own in held.items() if not own]:
        notes.append(f"no weights to compare yet on the disks of {', '.join(empty)}")
    return result


def _drops_in(source: Source) -> dict[str, HospitalState]:
    """Returns the checkpoint of each hospital whose steps before it have read dropped patients."""
    found = {}
    for name in source.hospitals if source.log.job.data.findings else ():
        credentials = source.folder.credentials(name)
        if has_no_start(credentials) and name not in source.log.state.retired:
            raise UncheckedError(
                f"{name} has dropped patients, and this job has yet to take that in. Start the "
                "hospital, and replay the job once it has joined again."
            )
        if kept := drops.replaced_in(credentials).kept:
            found[name] = msgspec.msgpack.decode(kept.checkpoint, type=HospitalState)
    return found


def _recompute(
    source: Source, workers: int, on_step: OnStep, dropped: dict[str, HospitalState]
) -> tuple[int, dict[str, bytes], bool]:
    """How many steps it has computed, the digest of every value, and if all are from the seed."""
    done, total, digests = 0, 0, dict[str, bytes]()

    def steps_in(task: tasks.Task) -> int:
        if source.servers and isinstance(task, tasks.Advance):
            return task.facts.steps
        return isinstance(task, tasks.Pass | tasks.RemotePass)

    def note_done(task: tasks.Task, made: list[bytes]) -> None:
        nonlocal done
        digests.update(zip(task.makes, made, strict=True))
        if steps := steps_in(task):
            on_step(done := done + steps, total)

    log, (models, secrets) = source.log, _open_hospitals(source)
    gone = {*log.job.hospitals, *([TRUNK] if source.feed else [])} - models.keys()
    performer = tasks.Performer(_open_trunk(source), models, secrets)
    run = source.feed.run if source.feed else asyncio.run
    with forked(performer.perform, _workers_for(source, workers)) as ready:
        for first, own in _starts(source, gone, dropped, earlier := read_progress(source)):
            plan = list(tasks.plan(log, gone, first, dropped))
            starts = {source.nodes[0]: own} if own else dropped
            done, total, digests = 0, sum(map(steps_in, plan)), _parts_in(source.log, starts)
            try:
                work = run_tasks(plan, ready, Fetcher(source, starts).fetch, note_done)
                run(race(work, _tell_of_waits(lambda: done)) if source.feed else work)  # noqa: B023
            except (Exception, KeyboardInterrupt) as error:
                computed = (claim for claim in claims.in_log(log) if claim.value in digests)
                source.findings.problems += claims.false_ones(computed, digests)
                if isinstance(error, PrunedError | FencedError):  # as a retired hospital is told
                    continue
                raise
            is_from_seed = not first or earlier.covers(source, first, own)
            if not (first and is_from_seed):
                source.findings.unchecked += _before_the_drops(dropped)
            if first and (is_from_seed or own not in dropped.values()):
                _tell_of_pruned(source, first, is_from_seed)
            if first and is_from_seed:
                source.findings.unchecked += earlier.left_out(source, digests)
            return done, digests, is_from_seed
    raise FatalError(
        "The history is pruned past every checkpoint that this kit knows of, so replay has nowhere "
        "to start. If the run is live, pause it and try again."
    )


async def _tell_of_waits(steps_done: Callable[[], int]) -> None:
    """Like a node, a hospital's replay outlasts any outage of the servers."""
    said = None
    while True:
        before = steps_done()
        await asyncio.sleep(_NOTICE_S)
        if steps_done() == before != said:
            said = before
            logging.getLogger(__name__).warning(
                "No step has been computed for %.0f s. The replay waits for a trunk server, and "
                "continues by itself.",
                _NOTICE_S,
            )


def _before_the_drops(dropped: dict[str, HospitalState]) -> Iterator[str]:
    for name, own in dropped.items():
        yield (
            f"the first {own.applied} steps of {name}, because it has since dropped patients that "
            "some of them read. The weights after them were used without being recomputed"
        )


def _tell_of_pruned(source: Source, first: int, were_replayed: bool) -> None:
    skipped = f"the first {first} {'steps' if source.feed else 'rounds'}"
    if were_replayed:
        source.findings.notes.append(
            f"history is pruned, but an earlier replay of this kit has recomputed {skipped}"
        )
    else:
        source.findings.unchecked.append(
            f"{skipped}, because history is pruned. The weights after them were used without being "
            "recomputed"
        )


def _starts(
    source: Source, gone: set[str], dropped: dict[str, HospitalState], earlier: Progress
) -> Iterator[tuple[int, HospitalState | None]]:
    """After how many rounds or steps it may begin, earliest first, and a hospital's state there.

    A hospital is not told what is pruned, so it tries one after another.
    """
    log, notes = source.log, source.findings.notes
    if source.servers:
        notes.append("each round is taken from its stored sum. Only hospitals can replay the steps")
        first, servers = -1, source.servers
        while first < checkpoint_of(max(log.state.pruned, servers.pruned)) <= log.state.version:
            yield (first := checkpoint_of(max(log.state.pruned, servers.pruned))), None
    elif source.feed:
        [(name, disk)] = source.hospitals.items()
        last = disk.checkpoint if isinstance(disk.checkpoint, HospitalState) else None
        least = drop.applied if (drop := dropped.get(name)) else 0
        if not drop:
            yield 0, None
        if (
            last
            and earlier.own
            and least <= earlier.own.applied
            and earlier.own.heard <= last.heard
        ):
            yield earlier.own.applied, earlier.own
        if drop:
            yield least, drop
        if last and least <= last.applied:
            # A live hospital may have taken another snapshot since its disk and the log were read.
            kept = read_snapshot_checkpoints(source.folder.state(name))
            yield from (
                (own.applied, own)
                for own in kept
                if least <= own.applied and own.heard <= last.heard
            )
            yield last.applied, last
    else:
        _require_sums(log, gone | dropped.keys())
        source.findings.unchecked += _recalled(log, gone)
        yield 0, None


def _parts_in(log: Log, starts: dict[str, HospitalState]) -> dict[str, bytes]:
    """The digests of the hospitals' earlier parts, which are trusted along with their weights."""
    parts = ((name, *part) for name, own in starts.items() for part in own.parts.items())
    return {claims.part_of(log, number, name): each for name, number, each in parts}


def _workers_for(source: Source, cores: int) -> int:
    """A kit waits for the network: one worker computes, and the rest are idle while it fetches."""
    job = source.log.job
    if source.is_kit:
        return 1 + (job.in_flight if source.feed else 1)
    return min(job.numerics.passes_at_once(cores), source.log.state.saved + 1)


def _open_trunk(source: Source) -> TrunkModel | None:
    if not source.feed:
        return open_trunk(source.folder, source.log)
    if terms := source.log.state.terms:
        terms.require(own_terms(source.log.job))
    return None


def _require_sums(log: Log, gone: set[str]) -> None:
    """The rounds that a hospital which is gone took part in must be taken from their sums."""
    freed = log.facts(Closed)[: checkpoint_of(log.state.pruned)]
    steps = log.facts(Saved)[: freed[-1].round.steps if freed else 0]
    if needed := gone & {saved.save.step.id.hospital for saved in steps}:
        raise FatalError(
            f"The run cannot be replayed from the seed: the secret or the studies of {min(needed)} "
            "are gone, and its rounds are pruned. Restore the secret and the studies, or run "
            "`splitledger replay KIT` at each node."
        )


def _open_hospitals(source: Source) -> tuple[dict[str, HospitalModel], dict[str, bytes]]:
    """A retired hospital may have taken its secret and its studies with it."""
    if feed := source.feed:
        return {feed.config.name: feed.model}, {feed.config.name: feed.secret}
    models: dict[str, HospitalModel] = {}
    log, secrets = source.log, {}
    job = with_pacs_cache(log.job, source.folder)
    for name in source.hospitals:
        try:
            credentials = Credentials(source.folder.credentials(name))
            secrets[name] = credentials.secret()
            models[name] = open_hospital(BottomAndHead, job, name, credentials, run=log.run)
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
    for name in sorted(name for name in gone if log.state.accounts[name].batches.saved):
        rounds = ", ".join(map(str, recalled[name])) or "none"
        yield (
            f"the steps of {name}, which is retired and whose secret or studies are gone. Rounds "
            f"taken from their stored sums: {rounds}"
        )
