"""How the run stands at one moment: all that the page and the metrics show, but for old steps.

A hospital is healthy only while it saves steps. Every step is decided within about a lease, so one
that has saved none for a lease and a little more is in trouble, however well it is connected.
"""

from typing import Literal

import msgspec

from splitledger.config.job import Job
from splitledger.console.web.chronicle import Chronicle, Decided, Event, Sample
from splitledger.protocol.messages import Office, Surroundings, Vitals
from splitledger.protocol.steps import Reason, Step

GRACE_S = 5.0  # for failing over, and for the console's own delay
LATEST_SNAPSHOTS = 50

Health = Literal[
    "saving",
    "done",
    "paused",
    "retired",
    "unknown",  # it has not been watched for long enough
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


class Sight(msgspec.Struct):
    """What the servers say at one look, beside the log."""

    time: float
    vitals: dict[str, Vitals]  # of those that answer
    surroundings: Surroundings | None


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
    auroc: float | None
    cursor: tuple[int, int]
    open: list[Step]


class Server(msgspec.Struct):
    name: str
    stage: str
    vitals: Vitals | None
    peak_bytes: int

    @property
    def trouble(self) -> str | None:
        if self.stage not in ("serving", "draining") or (self.vitals and self.vitals.ready):
            return None
        return "not ready" if self.vitals else "not answering"


class Member(msgspec.Struct):
    name: str
    office: Office | Literal["silent", "unknown"]

    @property
    def trouble(self) -> str | None:
        troubles = {"silent": "not answering", "leaderless": "without a leader"}
        return "catching up" if self.office == "learner" else troubles.get(self.office)


class Snapshot(msgspec.Struct):
    number: int
    steps: int
    final: bool
    awaited: list[str]


class Notice(msgspec.Struct):
    is_urgent: bool  # otherwise the run goes on by itself
    words: str
    mend: str


class Overview(msgspec.Struct):
    run: str
    time: float
    phase: Literal["starting", "training", "paused", "closing", "finished"]
    position: int
    version: int
    saved: int
    total: int
    steps_per_s: float
    budget_bytes: int
    patience_s: float
    hospitals: list[Hospital]
    servers: list[Server]
    members: list[Member]
    snapshots: list[Snapshot]
    reasons: dict[Reason, int]
    refusals: list[Decided]
    samples: list[Sample]
    events: list[Event] = []
    notices: list[Notice] = []


def survey(job: Job, run: str, chronicle: Chronicle, sight: Sight) -> Overview:
    """Without its events and notices, which follow from it."""
    state, around, patience_s = chronicle.state, sight.surroundings, job.lease_s + GRACE_S
    snapshots = [
        Snapshot(number, each.steps, each.final, each.awaited)
        for number, each in enumerate(state.snapshots)
    ]
    overview = Overview(
        run=run,
        time=sight.time,
        phase="training" if state.saved else "starting",
        position=state.position,
        version=state.version,
        saved=state.saved,
        total=state.saved + state.steps_left,
        steps_per_s=_rate(chronicle.recent),
        budget_bytes=job.trunk_memory_mib << 20,
        patience_s=patience_s,
        hospitals=[_hospital(name, chronicle, sight, patience_s) for name in state.accounts],
        servers=[
            Server(name, place.stage, sight.vitals.get(name), chronicle.peaks_bytes.get(name, 0))
            for name, place in state.roster.places.items()
        ],
        members=[
            Member(name, around.members.get(name, "silent") if around else "unknown")
            for name in job.members
        ],
        snapshots=snapshots[-LATEST_SNAPSHOTS:],
        reasons=chronicle.reasons,
        refusals=chronicle.refusals,
        samples=chronicle.samples,
    )
    if state.is_trained:
        overview.phase = "finished" if state.finished else "closing"
    elif state.paused:
        overview.phase = "paused"
    return overview


def troubles(overview: Overview) -> dict[str, Event]:
    """Nodes that are still starting, or have been turned off at the end, are in none."""
    if overview.phase in ("starting", "finished"):
        return {}
    now, saved, found = overview.time, overview.saved, {}
    for server in overview.servers:
        if server.trouble:
            found[server.name] = Event("trunk", f"{server.name} {server.trouble}", saved, now, None)
    for member in overview.members:
        if member.trouble:
            words = f"{member.name} {member.trouble}"
            found[member.name] = Event("ledger", words, saved, now, None)
    for each in overview.hospitals:
        if each.health in UNHEALTHY:
            words = f"{each.name} saving nothing"
            found[each.name] = Event("hospital", words, saved, each.quiet_since, None)
    return found


def _rate(recent: list[Sample]) -> float:
    if not recent or recent[-1].time <= recent[0].time:
        return 0.0
    return (recent[-1].saved - recent[0].saved) / (recent[-1].time - recent[0].time)


def _hospital(name: str, chronicle: Chronicle, sight: Sight, patience_s: float) -> Hospital:
    state, site, account = chronicle.state, chronicle.site(name), chronicle.state.accounts[name]
    memo = sight.surroundings and sight.surroundings.hospitals.get(name)
    if site.quiet_since is None or not account.incarnation:
        site.quiet_since = sight.time
    if memo or not sight.surroundings or site.seen_at is None:
        site.seen_at = sight.time
    quiet_s, unseen_s = sight.time - site.quiet_since, sight.time - site.seen_at
    # Coming back does not end a trouble: only a saved step does.
    is_troubled = name in chronicle.troubles and chronicle.troubles[name].start == site.quiet_since
    health: Health
    if name in state.retired or not account.batches.left:
        health = "retired" if name in state.retired else "done"
    elif state.paused or not account.incarnation:
        health = "paused" if state.paused else "awaited"
    elif not sight.vitals:
        health = "unknown"
    elif min(quiet_s, unseen_s) > GRACE_S:
        health = "absent"
    elif quiet_s > patience_s or is_troubled:
        health = "refused" if site.reason else "stalled"
    else:
        health = "saving" if site.saved_at == site.quiet_since else "unknown"
    return Hospital(
        name=name,
        health=health,
        saved=account.batches.saved,
        total=account.batches.total,
        refused=site.refused,
        reason=site.reason,
        last_saved=site.last_saved,
        saved_at=site.saved_at,
        quiet_since=site.quiet_since,
        auroc=account.score.auroc_thousandths / 1000 if account.score else None,
        cursor=(account.incarnation, account.sequence),
        open=[step for step in memo.open if not state.is_over(step.id)] if memo else [],
    )
