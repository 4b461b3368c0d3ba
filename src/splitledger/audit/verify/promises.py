"""Holds the log's facts to the promises.

`State` decided these facts, so nothing here asks it what is true: each check counts for itself,
in the plainest way, and would catch a fault in the rules as well as one in the records.
"""

import collections
import itertools
from collections.abc import Iterator

from splitledger.audit.log import Log
from splitledger.config.job import difference
from splitledger.protocol.entries import (
    Closed,
    Drain,
    Enlist,
    GroupCommit,
    Joined,
    Marked,
    Paused,
    Rearranged,
    Refused,
    Retired,
    Save,
    Saved,
    SaveGroup,
    Seal,
    SealGroup,
    Stopped,
    decode_entry,
)
from splitledger.protocol.models import Cut
from splitledger.protocol.steps import StepId
from splitledger.trunk.replicas.placement import FEWEST_REPLICAS


def broken_promises(log: Log, cut: Cut) -> Iterator[str]:
    if log.state.terms and log.state.terms.job != log.job.identity():
        differing = difference(log.state.terms.job, log.job.identity())
        yield f"job.toml is not the job that the run was started with: {differing}"
    yield from broken_in_a_feed(log)
    yield from _committed_within_the_lease(log)
    yield from _read_only_what_was_saved(log)
    yield from _rounds_cover_the_steps(log)
    yield from _pauses_are_heeded(log)
    yield from _sent_whole(log, cut)
    yield from _recorded_on_enough_disks(log)
    yield from _recorded_on_enough_machines(log)


def broken_in_a_feed(log: Log) -> Iterator[str]:
    """Those that one hospital's facts are enough to judge."""
    yield from _decided_once_and_in_order(log)
    yield from _each_batch_saved_once(log)


def _decided_once_and_in_order(log: Log) -> Iterator[str]:
    decided: set[StepId] = set()
    due: dict[str, StepId] = {}
    for item in log.items:
        match item.fact:
            case Joined(hospital=hospital, incarnation=incarnation):
                due[hospital] = StepId(hospital, incarnation, 0)
            case Retired(node=node):
                due.pop(node, None)
            case Saved(save=Save(step=step)) | Refused(step=step):
                if step.id in decided:
                    yield f"step {step.id.text(log.run)} is decided twice"
                elif step.id != due.get(step.id.hospital):
                    yield f"step {step.id.text(log.run)} is decided out of turn, or once fenced"
                decided.add(step.id)
                hospital = step.id.hospital
                due[hospital] = StepId(hospital, step.id.incarnation, step.id.sequence + 1)


def _committed_within_the_lease(log: Log) -> Iterator[str]:
    """A `Seal` in the same write as its `Save` would show nothing: nobody had read that yet."""
    prepared_at: dict[StepId, int] = {}
    sealed: set[tuple[StepId, int]] = set()  # in time, and at which position
    groups: dict[int, SaveGroup] = {}  # by position
    for position, row in enumerate(log.rows, start=1):
        entry = decode_entry(row.entry)
        if isinstance(entry, SaveGroup):
            groups[position] = entry
        elif isinstance(entry, SealGroup) and entry.lease_left_ms > 0:
            saves = groups[entry.prepared_at].saves if entry.prepared_at in groups else ()
            sealed |= {(save.step.id, position) for save in saves}
        for each in entry.entries if isinstance(entry, GroupCommit) else [entry]:
            if isinstance(each, Save):
                prepared_at.setdefault(each.step.id, position)
            elif isinstance(each, Seal) and each.lease_left_ms > 0:  # noqa: SIM102
                if prepared_at.get(each.step, position) < position:
                    sealed.add((each.step, position))
    for item in log.items:
        if isinstance(item.fact, Saved) and (item.fact.save.step.id, item.position) not in sealed:
            step = item.fact.save.step.id.text(log.run)
            yield f"step {step} is saved, but was not seen committed while its lease ran"


def _each_batch_saved_once(log: Log) -> Iterator[str]:
    batches: dict[str, set[int]] = {hospital: set() for hospital in log.job.hospitals}
    for saved in log.facts(Saved):
        step = saved.save.step
        own = batches[step.id.hospital]
        if step.batch in own or step.batch >= log.job.steps_of(step.id.hospital):
            yield f"step {step.id.text(log.run)} trains batch {step.batch} once too often"
        own.add(step.batch)
    is_stopped = bool(log.facts(Stopped))  # and so may lack its last batches, but no earlier one
    if any(marked.final for marked in log.facts(Marked)):
        for hospital in log.remaining([*log.state.accounts]):
            steps = len(batches[hospital]) if is_stopped else log.job.steps_of(hospital)
            if missing := set(range(steps)) - batches[hospital]:
                yield f"the run ended, but batch {min(missing)} of {hospital} was never saved"


def _read_only_what_was_saved(log: Log) -> Iterator[str]:
    version_steps = {0: 0}
    applied: collections.Counter[str] = collections.Counter()
    for item in log.items:
        match item.fact:
            case Closed(round=closing):
                version_steps[closing.version] = closing.steps
            case Saved(save=save):
                step, hospital = save.step.id.text(log.run), save.step.id.hospital
                if version_steps.get(save.version) != save.version_steps:
                    yield f"step {step} read a version of the trunk that the log had not made"
                if not 0 <= save.private_version <= applied[hospital]:
                    yield f"step {step} read weights that its hospital could not have had"
                applied[hospital] += 1


def _rounds_cover_the_steps(log: Log) -> Iterator[str]:
    saved, ends, snapshots = 0, [0], {}
    within_groups = {each.index for each in log.facts(Saved) if not each.leads}
    for item in log.items:
        match item.fact:
            case Saved():
                saved += 1
            case Closed(round=closing, facts=facts):
                follows = (closing.version, closing.steps) == (len(ends), ends[-1] + facts.steps)
                if not follows or not ends[-1] < closing.steps <= saved:
                    yield f"round {closing.version} does not take the next saved steps"
                if closing.steps in within_groups:
                    yield f"round {closing.version} takes a part of a group of steps"
                ends.append(closing.steps)
            case Marked(snapshot=snapshot, steps=steps):
                snapshots[snapshot] = saved
                if steps != saved:
                    yield f"snapshot {snapshot} claims {steps} steps, but {saved} were saved"
    for snapshot, steps in snapshots.items():
        if any(start < steps < end for start, end in itertools.pairwise(ends)):
            yield f"a round reaches across snapshot {snapshot}"
    if log.state.finished and ends[-1] != saved:
        yield f"the run ended, but {saved - ends[-1]} saved steps are in no round"


def _pauses_are_heeded(log: Log) -> Iterator[str]:
    """A hospital hears of a pause before any outcome that would let it submit another step."""
    since_pause: collections.Counter[str] | None = None
    for item in log.items:
        match item.fact:
            case Paused(paused=paused):
                since_pause = collections.Counter() if paused else None
            case Saved(save=Save(step=step)) if since_pause is not None:
                since_pause[step.id.hospital] += 1
                if since_pause[step.id.hospital] > log.job.in_flight:
                    yield f"step {step.id.text(log.run)} was submitted during a pause"


def _sent_whole(log: Log, cut: Cut) -> Iterator[str]:
    for saved in log.facts(Saved):
        save, step = saved.save, saved.save.step
        studies = log.job.batch_studies(step.id.hospital, step.batch)
        is_answered = save.gradient_bytes == cut.gradient_bytes(studies, save.activation_bytes)
        if not (is_answered and cut.may_weigh(studies, save.activation_bytes)):
            yield (
                f"step {step.id.text(log.run)} sent {save.activation_bytes} bytes and got "
                f"{save.gradient_bytes} back, but the size of its activations is "
                f"{studies * cut.activation_bytes}{' at most' if cut.bitmap_bits else ''}"
            )


def _recorded_on_enough_disks(log: Log) -> Iterator[str]:
    servers = set(log.job.grown(()).servers)
    # It never rises, as a step may have been recorded before a new server was known of.
    fewest = min(FEWEST_REPLICAS, len(servers))
    for item in log.items:
        match item.fact:
            case Rearranged(entry=Enlist(server=server)):
                servers.add(server)
            case Retired(node=node):
                servers.discard(node)
                fewest = min(fewest, len(servers))
            case Saved(save=save) if len(set(save.shard)) < fewest:
                step = save.step.id.text(log.run)
                yield f"step {step} was saved with its gradient on too few disks"


def _recorded_on_enough_machines(log: Log) -> Iterator[str]:
    """Only a trial can come down to one machine. It is then not held to two again.

    Zones need no check here, as the log refuses a step whose gradient is in only one of them.
    """
    machines, staying = log.state.roster.machines, set(log.job.grown(()).servers)
    fewest = min(FEWEST_REPLICAS, machines.count_machines(staying))
    for item in log.items:
        match item.fact:
            case Rearranged(entry=Enlist(server=server)):
                staying.add(server)
            case Rearranged(entry=Drain(server=server)) | Retired(node=server):
                staying.discard(server)
                left = min(fewest, machines.count_machines(staying))
                fewest = max(left, log.state.roster.fewest_machines)
            case Saved(save=save) if machines.count_machines(save.shard) < fewest:
                step = save.step.id.text(log.run)
                yield f"step {step} was saved with its gradient on one machine"


def changes(log: Log) -> Iterator[str]:
    """Notes of what operators have done to the run, which is within the promises."""
    state, job = log.state, log.job
    yield from (f"{name} was admitted" for name in job.hospitals[len(job.studies) :])
    yield from (f"{name} was added" for name in job.servers[job.trunk_servers :])
    yield from (f"{node} is {state.roster.stage_of(node) or 'retired'}" for node in state.retired)
    if state.paused:
        yield "the run is paused"
    if state.stopped:
        yield "the run was stopped early"
    if state.pruned:
        yield f"versions of the trunk before {state.pruned} are pruned"
