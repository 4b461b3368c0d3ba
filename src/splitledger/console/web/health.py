"""How one hospital stands.

A hospital is healthy only while it saves steps. Every step is decided within about a lease, so one
that has saved none for a lease and a little more is in trouble, however well it is connected.
So is one that saves some steps while many of its others are refused. Nothing is held against it
while the servers or the ledger could save nobody's steps, or while the console cannot read the log,
or while it is outside its hours.
"""

import math
from typing import Literal

import msgspec

from splitledger.config.job import Job
from splitledger.config.timing import FIRST_LEASE_S
from splitledger.console.pace import with_rests_s
from splitledger.console.web.chronicle import Chronicle, Look
from splitledger.protocol.stages import together
from splitledger.protocol.steps import Reason

GRACE_S = 5.0  # for failing over, and for the console's own delay
OFTEN = 5  # refusals among a hospital's recent outcomes: more than one fault usually costs it

Health = Literal[
    "saving",
    "struggling",  # it saves steps, but many are refused
    "finishing",  # all steps are saved, and it has yet to file its part of the final snapshot
    "done",
    "paused",
    "resting",  # outside its hours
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
    quiet_since: float  # when it last did all that it could, by saving a step or by being there
    score: float | None
    next_step: tuple[int, int]  # the incarnation and sequence of its oldest undecided step
    lately: list[Reason | None]  # its last outcomes, with None for a saved step
    own_score: float | None = None  # shared or not, if its records are at hand
    sent_bytes: dict[str, int] | None = None  # by purpose, likewise
    epoch_steps: int = 1
    steps_per_s: float | None = None  # when it last trained
    left_s: float | None = (
        None  # that its other steps would take, with the rests that can be foreseen
    )
    back_at: float | None = None  # when its hours begin, while it is resting
    mbit_s: float | None = None  # its own limit


def hospital(name: str, job: Job, chronicle: Chronicle, look: Look) -> Hospital:
    state, activity = chronicle.state, chronicle.activity(name)
    patience_s = _patience_s(name, job, chronicle, look)
    account, health = state.accounts[name], _health(name, chronicle, look, patience_s)
    is_idle = state.paused or not account.batches.left
    did_all_at = activity.quiet_since, activity.seen_at if is_idle else None, chronicle.excused_at
    is_held_up = health in UNHEALTHY and account.batches.left
    work_s = None if is_held_up else activity.pace.time_for_s(account.batches.left)
    return Hospital(
        name=name,
        health=health,
        saved=account.batches.saved,
        total=account.batches.total,
        refused=activity.refused,
        reason=activity.reason,
        last_saved=activity.last_saved,
        saved_at=activity.saved_at,
        quiet_since=max(filter(None, did_all_at)),
        score=account.score.value if account.score else None,
        next_step=(account.incarnation, account.sequence),
        lately=activity.lately,
        epoch_steps=math.ceil(account.studies / job.batch_size),
        steps_per_s=activity.pace.steps_per_s,
        left_s=work_s and with_rests_s(work_s, activity.rests, look.time),
        back_at=account.limit.back_s if health == "resting" else None,
        mbit_s=account.limit.kbit_s / 1000 or None,
    )


def _patience_s(name: str, job: Job, chronicle: Chronicle, look: Look) -> float:
    """A site on a thin link has longer leases than the usual, and so has any at its start."""
    state, activity = chronicle.state, chronicle.activity(name)
    account, waits_s = state.accounts[name], [job.usual_lease_s + GRACE_S]
    if len(activity.gaps_s) > 1:
        waits_s.append(3 * min(activity.gaps_s))
    if kbit_s := account.limit.kbit_s:  # which may be newer than those gaps
        waits_s.append(state.in_flight * activity.step_bytes / (125 * kbit_s))
    if not (job.lease_s or activity.reason):
        told = (each.recent_times for each in look.vitals.values())
        if (times := together(each[name] for each in told if name in each)).steps >= 1:
            waits_s.append(min(FIRST_LEASE_S, 2 * sum(times.stages_s.values()) / times.steps))
        elif not account.batches.saved:
            waits_s.append(FIRST_LEASE_S + GRACE_S)
    return max(waits_s)


def _health(name: str, chronicle: Chronicle, look: Look, patience_s: float) -> Health:
    state, activity = chronicle.state, chronicle.activity(name)
    if name in state.retired:
        return "retired"
    assert activity.quiet_since is not None and activity.seen_at is not None  # by `note_look`
    quiet_s, unseen_s = look.time - activity.quiet_since, look.time - activity.seen_at
    account, excused_at = state.accounts[name], chronicle.excused_at
    is_excused = activity.quiet_since <= excused_at and look.time < excused_at + patience_s
    has_filed_all = state.is_trained and name not in state.snapshots[-1].awaited
    is_needed = not (has_filed_all or look.has_ended or look.launcher == "stopped")
    if activity.is_resting and is_needed and (account.batches.left or state.is_trained):
        return "resting"
    is_expected = account.incarnation and not (has_filed_all or look.has_ended or is_excused)
    if is_expected and look.vitals and min(quiet_s, unseen_s) > GRACE_S:
        return "absent"
    if is_expected and look.vitals and state.is_trained:
        return "finishing"
    if not (account.batches.left or (state.stopped and look.has_ended)):
        return "done"
    if look.has_ended or look.launcher == "stopped":
        return "stopped"
    if state.paused:
        return "paused"
    if not account.incarnation:
        return "awaited"
    if is_excused:
        return "unknown"
    # Coming back does not end a trouble: only a saved step does.
    trouble = chronicle.troubles.get(name)
    if quiet_s > patience_s or (trouble and (trouble.start or 0) >= activity.quiet_since):
        return "refused" if activity.reason else "stalled"
    if sum(map(bool, activity.lately)) >= OFTEN:
        return "struggling"
    is_seen_saving = activity.saved_at == activity.quiet_since and not chronicle.stands_still
    return "saving" if is_seen_saving else "unknown"
