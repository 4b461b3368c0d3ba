"""How the run stands at one moment: all that the page and the metrics show, but for old steps.

A hospital is healthy only while it saves steps. Every step is decided within about a lease, so one
that has saved none for a lease and a little more is in trouble, however well it is connected.
So is one that saves some steps while many of its others are refused. Neither is held against it
while the servers or the ledger could save nobody's steps.
"""

import math
import statistics
from pathlib import Path
from typing import Literal

import msgspec

from splitledger.config.job import MEMBERS, Job
from splitledger.config.network import STAND_IN
from splitledger.console.web.chronicle import Chronicle, Decided, Event, Look, Sample
from splitledger.ledger.member.rules import QUORUM
from splitledger.protocol.messages import Cause, RaftRole, Vitals
from splitledger.protocol.steps import Reason

GRACE_S = 5.0  # for failing over, and for the console's own delay
_QUICK_S = 2.0  # between two looks, each of which finds a new step
OFTEN = 5  # refusals among a hospital's recent outcomes: more than one fault usually costs it

Health = Literal[
    "saving",
    "struggling",  # it saves steps, but many are refused
    "done",
    "paused",
    "stopped",  # with its job
    "retired",
    "unknown",  # it has not been watched for long enough, or all training stands still
    "awaited",  # it has never joined
    "stalled",  # connected, and saving nothing
    "refused",  # likewise, and its steps are being refused
    "absent",
]
UNHEALTHY: dict[Health, str] = {
    "absent": "out of touch",
    "stalled": "connected, but saving nothing",
    "refused": "having steps refused, and saving none",
}


class Hospital(msgspec.Struct):
    name: str
    health: Health
    saved: int
    total: int
    refused: int
    reason: Reason | None
    last_saved: str | None
    saved_at: float | None
    quiet_since: float
    score: float | None
    next_step: tuple[int, int]  # the incarnation and sequence of its oldest undecided step
    lately: list[Reason | None]  # its last outcomes, with None for a saved step
    own_score: float | None = None  # shared or not, if its records are at hand
    epoch_steps: int = 1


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
    epoch: int  # that is being trained, from 1
    epochs: int
    best_epoch: int | None
    scores: list[EpochMean]
    losses: list[tuple[float, float]] = []  # a saved step, and the mean loss of those around it
    is_at_hand: bool = False  # the hospitals' own records are, so not only shared scores count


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
    steps_per_s: float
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
    read_at: float | None = None  # when the console last had the whole log
    unwatched: list[tuple[float, float]] = []  # times in which it could not read the log
    lacks_servers: bool = False  # those that work are too few to keep a step
    lacks_members: bool = False
    is_stopped: bool = False  # before its last epoch's end, so `total` is what was left by then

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
    # A step that was saved on time shows that only the console cannot reach those nodes.
    is_idle = not any(each.is_on_time(look.time, _QUICK_S) for each in chronicle.sites.values())
    machines = look.machines or state.roster.machines
    lacks_servers = is_idle and not machines.survive_a_loss(working, staying)
    lacks_members = is_idle and sum(not member.trouble for member in members) < QUORUM
    if lacks_servers or lacks_members:
        chronicle.excuse_hospitals(look.time)
    overview = Overview(
        run=run,
        time=look.time,
        phase="training" if state.saved else "starting",
        position=state.position,
        version=state.version,
        saved=state.saved,
        total=state.saved + state.steps_left,
        steps_per_s=_rate(chronicle.recent) if look.vitals else 0.0,
        metric=state.metric,
        budget_bytes=job.trunk_memory_mib << 20,
        patience_s=patience_s,
        hospitals=[
            _hospital(name, chronicle, look, patience_s, job.batch_size) for name in state.accounts
        ],
        servers=servers,
        members=members,
        snapshots=snapshots,
        reasons=chronicle.reasons,
        refusals=chronicle.refusals,
        samples=chronicle.samples,
        learning=_learning(job, chronicle),
        slow={name: cause for each in look.vitals.values() for name, cause in each.slow.items()},
        read_at=chronicle.read_at,
        unwatched=chronicle.unwatched,
        lacks_servers=lacks_servers,
        lacks_members=lacks_members,
        is_stopped=state.stopped,
    )
    if look.has_ended and not state.finished:
        overview.phase = "ended"
    elif state.is_trained:
        overview.phase = "finished" if state.finished else "closing"
    elif state.paused:
        overview.phase = "paused"
    return overview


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
    staying = [account for name, account in state.accounts.items() if name not in state.retired]
    epoch_steps = sum(math.ceil(account.studies / job.batch_size) for account in staying)
    saved = sum(account.batches.saved for account in staying)
    return Learning(
        network=[(name, words) for name, words in table.items() if words],
        epoch=min(job.epochs, 1 + saved // max(1, epoch_steps)),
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
    if overview.phase == "starting" or overview.is_over:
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
            words = f"{each.name} saving nothing"
            found[each.name] = Event("hospital", words, saved, each.quiet_since, None)
    return found


def _rate(recent: list[Sample]) -> float:
    if not recent or recent[-1].time <= recent[0].time:
        return 0.0
    return (recent[-1].saved - recent[0].saved) / (recent[-1].time - recent[0].time)


def _health(name: str, chronicle: Chronicle, look: Look, patience_s: float) -> Health:
    state, activity = chronicle.state, chronicle.activity(name)
    if name in state.retired:
        return "retired"
    assert activity.quiet_since is not None and activity.seen_at is not None  # by `note_look`
    quiet_s, unseen_s = look.time - activity.quiet_since, look.time - activity.seen_at
    has_filed_all = state.is_trained and name not in state.snapshots[-1].awaited
    is_expected = state.accounts[name].incarnation and not (has_filed_all or look.has_ended)
    if is_expected and look.vitals and min(quiet_s, unseen_s) > GRACE_S:
        return "absent"
    if not (state.accounts[name].batches.left or (state.stopped and look.has_ended)):
        return "done"
    if look.has_ended:
        return "stopped"
    if state.paused:
        return "paused"
    if not state.accounts[name].incarnation:
        return "awaited"
    if len(activity.gaps_s) > 1:  # a site on a thin link has longer leases than the usual
        patience_s = max(patience_s, 3 * min(activity.gaps_s))
    if (
        activity.quiet_since <= chronicle.excused_at
        and look.time < chronicle.excused_at + patience_s
    ):
        return "unknown"
    # Coming back does not end a trouble: only a saved step does.
    trouble = chronicle.troubles.get(name)
    if quiet_s > patience_s or (trouble and trouble.start == activity.quiet_since):
        return "refused" if activity.reason else "stalled"
    if sum(map(bool, activity.lately)) >= OFTEN:
        return "struggling"
    is_seen_saving = activity.saved_at == activity.quiet_since and not chronicle.stands_still
    return "saving" if is_seen_saving else "unknown"


def _hospital(
    name: str, chronicle: Chronicle, look: Look, patience_s: float, batch_size: int
) -> Hospital:
    state, activity = chronicle.state, chronicle.activity(name)
    account = state.accounts[name]
    return Hospital(
        name=name,
        health=_health(name, chronicle, look, patience_s),
        saved=account.batches.saved,
        total=account.batches.total,
        refused=activity.refused,
        reason=activity.reason,
        last_saved=activity.last_saved,
        saved_at=activity.saved_at,
        quiet_since=activity.quiet_since or look.time,
        score=account.score.value if account.score else None,
        next_step=(account.incarnation, account.sequence),
        lately=activity.lately,
        epoch_steps=math.ceil(account.studies / batch_size),
    )
