"""How the run stands at one moment: all that the page and the metrics show, but for old steps."""

import itertools
import math
import statistics
from pathlib import Path
from typing import Literal

import msgspec

from splitledger.config.job import MEMBERS, Job
from splitledger.config.network import STAND_IN
from splitledger.console.limited_by import for_now
from splitledger.console.pace import Outlook, outlook
from splitledger.console.web.chronicle import Chronicle, Decided, Event, Launcher, Look, Sample
from splitledger.console.web.health import GRACE_S, UNHEALTHY, Hospital, hospital
from splitledger.ledger.member.rules import QUORUM
from splitledger.protocol.bottlenecks import Bottleneck
from splitledger.protocol.messages import Cause, RaftRole, Vitals
from splitledger.protocol.steps import Reason
from splitledger.protocol.verdicts import Doubt
from splitledger.trunk.replicas.placement import FEWEST_REPLICAS

_QUICK_S = 2.0  # between two looks, each of which finds a new step


class Server(msgspec.Struct):
    name: str
    stage: str
    vitals: Vitals | None
    peak_bytes: int
    answers: bool | None = None  # its `serve`, if there is a queue
    is_needed: bool = True  # by the job that is shown

    @property
    def trouble(self) -> str | None:
        if not self.is_needed:
            return "not answering" if self.answers is False else None
        if self.stage not in ("serving", "draining") or (self.vitals and self.vitals.ready):
            return None
        return "not ready" if self.vitals or self.answers else "not answering"


class Member(msgspec.Struct):
    name: str
    raft_role: RaftRole | Literal["silent", "unknown"]

    @property
    def trouble(self) -> str | None:
        troubles = {"silent": "not answering", "leaderless": "without a leader"}
        return "catching up" if self.raft_role == "learner" else troubles.get(self.raft_role)


class Snapshot(msgspec.Struct):
    number: int
    steps: int
    final: bool
    awaited: list[str]
    is_best: bool


# An epoch, its mean, how many hospitals are in that, and those that are not.
EpochMean = tuple[int, float, int, list[str]]


class Learning(msgspec.Struct):
    """What is trained, and how that is going, as far as whoever has this folder may know."""

    network: list[tuple[str, str]]  # a table for people
    epoch: int  # of the hospital that is furthest behind, from 1
    epochs: int
    best_epoch: int | None
    scores: list[EpochMean]
    losses: list[tuple[float, float]] = []  # a saved step, and the mean loss of those around it
    is_at_hand: bool = False  # the hospitals' own records are, so not only shared scores count
    furthest_epoch: int = 0  # of any hospital


class Notice(msgspec.Struct):
    is_urgent: bool  # otherwise the run goes on by itself
    words: str
    fix: str


class Overview(msgspec.Struct):
    run: str
    time: float
    phase: Literal["starting", "training", "paused", "closing", "finished", "ended"]
    position: int
    version: int
    saved: int
    total: int
    steps_per_s: float | None  # lately
    metric: str  # the name of the hospitals' scores
    budget_bytes: int
    patience_s: float
    hospitals: list[Hospital]
    servers: list[Server]
    members: list[Member]
    snapshots: list[Snapshot]
    reasons: dict[Reason, int]
    refusals: list[Decided]
    samples: list[Sample]
    learning: Learning
    folder_bytes: int | None = None  # of a run on this machine
    events: list[Event] = []
    notices: list[Notice] = []
    job: str = ""  # its name, unless it is the first
    does_queue_need_operator: bool = False
    slow: dict[str, Cause] = {}  # the servers and members that are slow beside their peers
    doubts: dict[str, Doubt] = {}  # of the servers that have computed differently from others
    read_at: float | None = None  # when the console last had the whole log
    unwatched: list[tuple[float, float]] = []  # times in which it could not read the log
    has_few_servers: bool = False  # those that are seen to work are too few to keep a step
    lacks_servers: bool = False  # and no step shows that the others work too
    lacks_members: bool = False
    is_stopped: bool = False  # before its last epoch's end, so `total` is what was left by then
    left_s: float | None = None  # of training
    behind: list[str] = []  # the few hospitals that need far longer than all the others
    mean_steps_per_s: float | None = None  # once the job is over
    launcher: Launcher = None
    has_heard: bool = False  # from any of the job's servers, since the console began to watch them
    limited_by: Bottleneck | None = None  # while it trains

    @property
    def failing_servers(self) -> list[Server]:
        """Without a ledger no server is ready, so only those that do not answer count then."""
        excused = (None, "not ready") if self.lacks_members else (None,)
        return [server for server in self.servers if server.trouble not in excused]

    @property
    def failing_members(self) -> list[Member]:
        """Only those that are down, if any are, as the others may not vote without them."""
        troubled = [member for member in self.members if member.trouble]
        return [member for member in troubled if member.raft_role == "silent"] or troubled

    @property
    def resting(self) -> list[Hospital]:
        return [each for each in self.hospitals if each.health == "resting"]

    @property
    def awaits_only_hours(self) -> bool:
        """Whether every hospital that has steps left is outside its hours."""
        left = [h for h in self.hospitals if h.saved < h.total and h.health != "retired"]
        return bool(left) and all(each.health == "resting" for each in left)

    @property
    def is_over(self) -> bool:
        """A job has `ended` if it has failed or been cancelled without a final snapshot."""
        return self.phase in ("finished", "ended")


def survey(job: Job, run: str, chronicle: Chronicle, look: Look) -> Overview:
    """How the run stands at this look, which is noted in the chronicle. It has no notices yet."""
    chronicle.note_look(look)
    overview = _overview(job, run, chronicle, look)
    chronicle.note_troubles(_troubles(overview), look.time)
    overview.events = [*chronicle.events, *chronicle.troubles.values()]
    return overview


def _overview(job: Job, run: str, chronicle: Chronicle, look: Look) -> Overview:
    state, around, patience_s = chronicle.state, look.surroundings, job.usual_lease_s + GRACE_S
    snapshots = [
        Snapshot(number, each.steps, each.final, each.awaited, each.is_best)
        for number, each in enumerate(state.snapshots)
    ]
    servers = _servers(chronicle, look)
    members = [
        Member(name, around.members.get(name, "silent") if around else "unknown")
        for name in job.members
    ]
    staying = [each.name for each in servers if each.stage in ("serving", "draining")]
    working = [each.name for each in servers if each.name in staying and not each.trouble]
    machines = look.machines or state.roster.machines
    has_few_servers = not machines.are_enough(working, FEWEST_REPLICAS, staying)
    has_few_members = sum(not member.trouble for member in members) < QUORUM
    is_halted = _is_halted(chronicle, look.time, has_few_servers or has_few_members)
    is_held = is_halted or chronicle.is_out_of_date(look.time)
    if is_held:
        chronicle.excused_at = look.time
    if look.time < chronicle.excused_at + patience_s:  # the steps that were open are refused now
        chronicle.forget_outcomes()
    chronicle.note_paces(look.time, is_held or state.paused)
    hospitals = [hospital(name, job, chronicle, look) for name in state.accounts]
    left_s = {each.name: each.left_s for each in hospitals if each.health != "retired"}
    ahead = Outlook() if is_held else outlook(left_s)
    is_still = state.paused or state.is_trained or chronicle.pace.is_overdue
    overview = Overview(
        run=run,
        time=look.time,
        phase="training" if state.saved else "starting",
        position=state.position,
        version=state.version,
        saved=state.saved,
        total=state.saved + state.steps_left,
        steps_per_s=None if is_held else 0.0 if is_still else chronicle.pace.steps_per_s,
        metric=state.metric,
        budget_bytes=job.trunk_memory_mib << 20,
        patience_s=patience_s,
        hospitals=hospitals,
        servers=servers,
        members=members,
        snapshots=snapshots,
        reasons=chronicle.reasons,
        refusals=chronicle.refusals,
        samples=chronicle.samples,
        learning=_learning(job, chronicle),
        slow={name: cause for each in look.vitals.values() for name, cause in each.slow.items()},
        doubts=state.roster.doubts,
        read_at=chronicle.read_at,
        unwatched=chronicle.unwatched,
        has_few_servers=has_few_servers,
        lacks_servers=is_halted and has_few_servers,
        lacks_members=is_halted and has_few_members,
        is_stopped=state.stopped,
        left_s=ahead.left_s,
        behind=ahead.behind,
        launcher=look.launcher,
        has_heard=chronicle.has_heard,
    )
    if look.has_ended and not state.finished:
        overview.phase = "ended"
    elif state.is_trained:
        overview.phase = "finished" if state.finished else "closing"
    elif state.paused:
        overview.phase = "paused"
    is_one_stuck = any(each.health in UNHEALTHY and each.saved < each.total for each in hospitals)
    if overview.phase == "training" and not (is_held or is_one_stuck):
        times = {name: vitals.recent_times for name, vitals in look.vitals.items()}
        left = {name: batches.left for name, batches in state.batches_by_hospital().items()}
        is_local = bool(look.launcher)
        overview.limited_by = for_now(job, times, left, state.limits, is_local, look.time)
    if overview.is_over:
        overview.mean_steps_per_s = _mean_while_watched(chronicle)
    return overview


def _is_halted(chronicle: Chronicle, time: float, are_too_few: bool) -> bool:
    """Steps that go on being saved show that only the console cannot reach the other nodes."""
    chronicle.few_since = since = min(chronicle.few_since or time, time) if are_too_few else None
    return since is not None and not any(
        each.is_on_time(time, _QUICK_S) and (each.saved_at or 0) > min(since, time - 1.5 * _QUICK_S)
        for each in chronicle.sites.values()
    )


def _mean_while_watched(chronicle: Chronicle) -> float | None:
    spans = [
        (after.time - before.time, after.saved - before.saved)
        for before, after in itertools.pairwise(chronicle.samples)
        if not any(start < after.time and before.time < end for start, end in chronicle.unwatched)
    ]
    watched_s = sum(span_s for span_s, _ in spans)
    return sum(steps for _, steps in spans) / watched_s if watched_s > 0 else None


def _servers(chronicle: Chronicle, look: Look) -> list[Server]:
    """Between jobs, the alliance's present servers count too."""
    state, peaks = chronicle.state, chronicle.peaks_bytes
    stages: dict[str, str] = {name: place.stage for name, place in state.roster.places.items()}
    if not (is_needed := not (state.finished or look.has_ended)):
        stages |= dict.fromkeys(look.serving, "serving")
    return [
        Server(
            name,
            stage,
            look.vitals.get(name),
            peaks.get(name, 0),
            look.serving.get(name),
            is_needed,
        )
        for name, stage in stages.items()
    ]


def _learning(job: Job, chronicle: Chronicle) -> Learning:
    state, network, epsilon = chronicle.state, job.network, job.privacy.label_epsilon
    is_stand_in = network.build == STAND_IN
    table = {
        "Network": "the stand-in" if is_stand_in else network.build,
        "Code": state.terms.code if state.terms and not is_stand_in else "",
        "Cut after": " and ".join(network.cut_after or ()),
        "Findings": ", ".join(job.data.findings)
        or f"those of {Path(job.data.npz or 'synthetic studies').name}",
        "Batch": f"{job.batch_size} studies",
        "Labels": "not protected" if epsilon is None else f"protected, with ε = {epsilon:g}",
    }
    # By their studies, as a stop shortens what is left, and not the epochs that were done.
    epochs = [
        min(job.epochs, 1 + of.batches.saved // max(1, math.ceil(of.studies / job.batch_size)))
        for name, of in state.accounts.items()
        if name not in state.retired
    ]
    return Learning(
        network=[(name, words) for name, words in table.items() if words],
        epoch=min(epochs, default=1),
        furthest_epoch=max(epochs, default=1),
        epochs=job.epochs,
        best_epoch=next((each.epochs for each in state.snapshots if each.is_best), None),
        scores=by_epoch(chronicle.scores, list(state.batches_by_hospital())),
    )


def by_epoch(scores: dict[int, dict[str, float]], hospitals: list[str]) -> list[EpochMean]:
    return [
        (n, statistics.fmean(own.values()), len(own), [h for h in hospitals if h not in own])
        for n, own in sorted(scores.items())
    ]


def _troubles(overview: Overview) -> dict[str, Event]:
    """Each node's trouble now. Not being up is no trouble before the run begins, or after it."""
    if overview.phase == "starting" or overview.is_over or overview.launcher == "stopped":
        return {}
    now, saved, found = overview.time, overview.saved, {}
    for name in overview.slow:
        role: Literal["ledger", "trunk"] = "ledger" if name in MEMBERS else "trunk"
        found[name] = Event(role, f"{name} slow", saved, now, None)
    for server in overview.failing_servers:
        found[server.name] = Event("trunk", f"{server.name} {server.trouble}", saved, now, None)
    for member in overview.failing_members:
        found[member.name] = Event("ledger", f"{member.name} {member.trouble}", saved, now, None)
    for each in overview.hospitals:
        if each.health in UNHEALTHY:
            is_idle = overview.phase == "paused" or each.saved == each.total
            words = f"{each.name} {UNHEALTHY['absent'] if is_idle else 'saving nothing'}"
            found[each.name] = Event("hospital", words, saved, each.quiet_since, None)
    return found
