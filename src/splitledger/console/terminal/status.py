"""What `splitledger status` prints, and what other commands say in the same words."""

import collections
import json
import time
from collections.abc import Iterable, Iterator

import msgspec
from msgspec.structs import asdict

from splitledger.cluster.new_nodes import grown
from splitledger.config.folder import RunFolder
from splitledger.config.job import Job
from splitledger.config.names import as_choices
from splitledger.console.certificates import certificate_warnings
from splitledger.console.limited_by import for_now
from splitledger.hospital.traffic import SentBytes, in_words
from splitledger.monitoring.escaping import one_line
from splitledger.node.process import waiting_for
from splitledger.protocol import verdicts
from splitledger.protocol.entries import Limit
from splitledger.protocol.limits import describe_rest
from splitledger.protocol.messages import RaftRole, Sighting, Status
from splitledger.protocol.retries import doubt_about_survey
from splitledger.protocol.rounds import CHECKPOINT_ROUNDS, checkpoint_of
from splitledger.protocol.sightings import latest
from splitledger.protocol.snapshots import Snapshot
from splitledger.protocol.stragglers import SYMPTOMS


def in_json(statuses: dict[str, Status | None]) -> str:
    """Returns the statuses for scripts, as plain objects with every key, and all in ASCII.

    As a message, a status has a tag, and its snapshots leave out their defaults to save room.
    """
    plain = {
        name: status and asdict(status) | {"snapshots": [*map(asdict, status.snapshots)]}
        for name, status in statuses.items()
    }
    return json.dumps(json.loads(msgspec.json.encode(plain)))


def describe(
    folder: RunFolder, statuses: dict[str, Status | None], raft_roles: dict[str, RaftRole] | None
) -> Iterator[str]:
    # A server that is not ready may have the log of a time that the others have lost.
    newest = max(
        filter(None, statuses.values()), key=lambda of: (of.ready and not of.closed, of.position)
    )
    job = grown(folder.job(), newest)
    yield f"run {folder.run_id()}: {describe_steps(newest)}, trunk version {newest.version:,}"
    yield from _describe_bottleneck(folder, job, newest, statuses)
    if newest.pruned:
        yield f"history is pruned: the oldest version of the trunk is {newest.pruned:,}"
    for name, saved in newest.saved_by_hospital.items():
        retired = ", retired" if name in newest.retired else ""
        mean = newest.score_by_hospital.get(name)  # rounded once, which must be enough
        score = "" if mean is None else f", held-out {newest.metric} {mean:g}"
        steps = f"saved {saved:,} of {newest.steps_by_hospital[name]:,} steps"
        limit = Limit() if newest.closed else newest.limits.get(name, Limit())
        yield f"{name}: {steps}{score}{retired}{_describe_limit(limit, newest.finished)}"
    for name in newest.saved_by_hospital:  # only a hospital's own machine has its record
        if sent := SentBytes(folder.egress(name)).by_purpose():
            yield f"{name} has sent {in_words(sent)}"
    if newest.score_by_hospital:
        yield "each score covers only that site's own findings and studies, which may be few"
    if job.training.keeps_best:
        yield from _describe_sharing(newest)
    if why := doubt_about_survey(statuses):
        yield f"this may be out of date: {why}"
    is_open = any(each and each.ready and not each.closed for each in statuses.values())
    for name, place in newest.roster.places.items():
        stage = "" if place.stage == "serving" else f"{place.stage}, "
        if name in newest.retired:
            yield f"{name}: {place.stage}"
        elif (status := statuses.get(name)) is None:
            yield f"{name}: {stage}does not answer"
        else:
            state = "ready" if status.ready else "not ready"
            state = "outvoted" if newest.roster.is_outvoted(name) else state
            if status.closed and is_open:
                state = "keeps the job closed, although other servers run it"
            held = f"{status.held_bytes >> 20} of {job.trunk_memory_mib} MiB"
            yield f"{name}: {stage}{state}, at log position {status.position:,}, using {held}"
    for name, status in statuses.items():
        if status and status.closed and name not in newest.roster.places:
            yield f"{name}: keeps this closed job, at log position {status.position:,}"
    for name in statuses if not newest.ready else ():  # whose log may be old or empty
        if name not in newest.roster.places and not statuses[name]:
            yield f"{name}: does not answer, and may have been added"
    zones = newest.roster.machines.zones
    for zone in () if newest.closed else zones.names:  # a closed job's log may have old ones
        nodes = [node for node in zones.nodes_in(zone) if node not in newest.retired]
        yield one_line(f"zone {zone}: {as_choices(nodes) or 'no node is left'}")
    if newest.whole:
        yield "the job is whole: all that it needs has enough replicas"
    elif newest.shortfall:
        yield f"the job is not whole: {newest.shortfall}"
    for name in job.members:
        raft_role = "unknown" if raft_roles is None else raft_roles.get(name, "does not answer")
        yield f"{name}: {raft_role}"
    slow = {name: cause for each in statuses.values() if each for name, cause in each.slow.items()}
    for name, cause in sorted(slow.items()):
        yield one_line(f"{name} is slow beside its peers, and is spared work: {SYMPTOMS[cause]}")
    for name, doubt in newest.roster.doubts.items():
        yield one_line(verdicts.describe(name, doubt, str(folder.root)))
    sound = newest.roster.sound("serving", "draining")
    short = [name for name in sound if (status := statuses.get(name)) and not status.can_check]
    if (why := verdicts.why_unchecked(sound, short)) and not (newest.finished or newest.closed):
        yield why
    for number, snapshot in enumerate(newest.snapshots):
        yield describe_snapshot(number, snapshot)
    present = [name for name in job.nodes if name not in newest.retired]
    yield from describe_releases(present, filter(None, statuses.values()))
    yield from describe_waits(folder, job.nodes, filter(None, statuses.values()))
    yield from certificate_warnings(folder)


def _describe_bottleneck(
    folder: RunFolder, job: Job, newest: Status, statuses: dict[str, Status | None]
) -> Iterator[str]:
    times = {name: status.recent_times for name, status in statuses.items() if status}
    saved = newest.saved_by_hospital.items()
    left = {n: newest.steps_by_hospital[n] - done for n, done in saved if n not in newest.retired}
    found = for_now(job, times, left, newest.limits, folder.is_on_one_machine, time.time())
    if found and not (newest.paused or newest.closed):
        yield one_line(f"the job is limited by {found.words}")


def _describe_limit(limit: Limit, is_finished: bool) -> str:
    speed = f", limited to {limit.kbit_s / 1000:g} Mbit/s" if limit.kbit_s else ""
    is_told = limit.rest_s and not (is_finished and limit.back_s < time.time())
    return speed + (f", {describe_rest(limit, time.time())}" if is_told else "")


def _describe_sharing(status: Status) -> Iterator[str]:
    """Says whose scores the choice of the best epoch has to do without."""
    keys, fix = "`keep_best` and `patience`", "`share_scores = true` under `[policy]`"
    active = [name for name in status.saved_by_hospital if name not in status.retired]
    answers = (answer for each in status.snapshots for answer in each.scores.items())
    withheld = {name for name, score in answers if score == "withheld"}
    if withheld.issuperset(active):
        then = ", and then run `splitledger resume DIR`" if status.paused else ""
        yield (
            f"no hospital shares its scores, so {keys} do nothing. Have a hospital set {fix} and "
            f"start its node again{then}"
        )
    elif withholding := [name for name in active if name in withheld]:
        yield f"{keys} go without the scores of {some_of(withholding)}, which are not shared"
    elif not status.score_by_hospital:
        yield f"{keys} have no score yet, and go only by the hospitals that set {fix}"


def describe_releases(names: list[str], statuses: Iterable[Status]) -> Iterator[str]:
    return describe_sightings(names, latest(status.releases for status in statuses))


def describe_sightings(names: list[str], seen: dict[str, Sighting]) -> Iterator[str]:
    """Yields a line for each release, which names the nodes that were last seen to run it."""
    nodes = collections.defaultdict(list)
    for name in names:
        if (sighting := seen.get(name)) is None:
            nodes["release not known, as no server has heard from them lately"].append(name)
        elif sighting.shares_wire:
            nodes[sighting.release].append(name)
        else:
            nodes[f"{sighting.release}, which cannot work with the servers' release"].append(name)
    for release, running in sorted(nodes.items()):
        yield f"{release}: {'every node' if running == names else ', '.join(running)}"


def describe_steps(status: Status) -> str:
    total, paused = status.saved + status.steps_left, ", paused" if status.paused else ""
    return f"saved {status.saved:,} of {total:,} steps, refused {status.refused:,}{paused}"


def describe_waits(
    folder: RunFolder, names: list[str], statuses: Iterable[Status] = ()
) -> Iterator[str]:
    """What these nodes wait for, as the servers or their own state folders say."""
    told = {name: words for status in statuses for name, words in status.waiting.items()}
    return describe_waiting({n: told.get(n) or waiting_for(folder.state(n)) for n in names})


def describe_waiting(said: dict[str, str]) -> Iterator[str]:
    """One line for all the nodes that wait for the same thing."""
    waiting = collections.defaultdict(list)
    for name, words in said.items():
        if words:
            waiting[words].append(name)
    for words, nodes in waiting.items():
        yield f"{some_of(nodes)}: waiting for {one_line(words)}"


def describe_snapshot(number: int, snapshot: Snapshot) -> str:
    how = "complete" if snapshot.complete else f"pending, waiting for {', '.join(snapshot.awaited)}"
    epoch = f", epoch {snapshot.epochs}" if snapshot.epochs else ""
    epoch += f" without {some_of(snapshot.behind)}" if snapshot.behind else ""
    best = ", and the best" if snapshot.is_best else ""
    return f"snapshot {number}, at step {snapshot.steps:,}{epoch}: {how}{best}"


def describe_pruning(status: Status, number: int) -> Iterator[str]:
    """What pruning to a snapshot frees, and what could not be had again."""
    snapshot = status.snapshots[number]
    rounds = max(0, checkpoint_of(snapshot.oldest_read) - checkpoint_of(status.pruned))
    rounds += len(status.spared) * CHECKPOINT_ROUNDS
    absent = sorted({name for each in status.snapshots[: number + 1] for name in each.awaited})
    yield (
        f"Pruning to snapshot {number} (step {snapshot.steps:,}) frees the sums and checkpoints of "
        f"{'up to ' * bool(absent or status.spared)}{rounds:,} of the run's {status.version:,} "
        "rounds. The log and every snapshot stay."
    )
    if absent:
        yield f"- The rounds that these hospitals may still need will stay: {', '.join(absent)}."
    elif status.spared and snapshot.oldest_read <= status.pruned:
        yield "- Those rounds were spared before. Any that a hospital may still need will stay."
    if doubted := status.doubted_mirrors:
        yield f"- These hospitals must first join again with this release: {', '.join(doubted)}."
    mirrored = status.mirrored_by_hospital
    if late := snapshot.not_mirrored_by(number, mirrored):
        yield f"- Pruning waits for these hospitals to mirror the snapshot: {', '.join(late)}."
    if exposed := status.unmirrored(number):
        yield (
            f"- These hospitals could no longer rebuild from an empty disk: {', '.join(exposed)}. "
            "Each needs a mirror, or must accept that with `policy.allow_pruning_without_mirror`."
        )
    yield (
        "- Replay from kits would begin at the snapshot, and could not check the weights before "
        "it. Replay of a folder with every hospital's studies and secret would still begin at the "
        "seed."
    )
    if retired := [name for name in status.saved_by_hospital if name in status.retired]:
        yield f"- That replay would also need {', '.join(retired)}, although retired."


def some_of(names: list[str]) -> str:
    return ", ".join(names) if len(names) <= 3 else f"{names[0]} and {len(names) - 1} others"
