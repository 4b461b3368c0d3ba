"""What the console has seen of a run so far. Its size does not grow with the steps.

It reads the log with the rules of every server. The log has no times, so a fact is dated by the
look that found it, and not at all if it happened while nobody was looking.
"""

import math
from collections.abc import Mapping
from typing import Literal, NamedTuple

import msgspec

from splitledger.console.pace import Pace
from splitledger.protocol.entries import (
    Admitted,
    Closed,
    Elect,
    Fact,
    Joined,
    Limited,
    Marked,
    Paused,
    Prune,
    Rearranged,
    Refused,
    Retired,
    Saved,
    Score,
    Stopped,
    Zoned,
    decode_entry,
)
from splitledger.protocol.limits import is_resting
from splitledger.protocol.machines import Machines
from splitledger.protocol.messages import Surroundings, Vitals
from splitledger.protocol.state import State
from splitledger.protocol.steps import Reason

MOST_EVENTS = 500
MOST_SAMPLES = 400
LATEST_REFUSALS = 50
RECENT_OUTCOMES = 20  # of each hospital
LATEST_EPOCHS = 200
LATEST_RESTS = 8  # of each hospital, which are those of a week
_UNWATCHED_S = 7.0  # between two readings of the log, which is over three looks
ATTENTIVE_S = 15.0  # facts that may be older than this when they are read get no time

Lane = Literal["run", "drill", "ledger", "trunk", "hospital"]
Launcher = Literal["running", "stopped"] | None  # None unless the folder is that of a `run`


class Look(NamedTuple):
    """What the servers say at one moment, beside the log."""

    time: float
    vitals: dict[str, Vitals]  # of those that answer
    surroundings: Surroundings | None  # the ledger members, as one server sees them
    serving: Mapping[str, bool] = {}  # whether each server's `serve` answers, if there is a queue
    has_ended: bool = False  # the queue says that the job is over, whatever its log says
    machines: Machines | None = None  # of the alliance's present servers, between jobs
    launcher: Launcher = None


class Decided(NamedTuple):
    """A step, as the store keeps it. A refused one has a reason, and nothing after that."""

    hospital: str
    incarnation: int
    sequence: int
    batch: int
    position: int
    time: float | None
    reason: Reason | None
    place: int | None = None  # among all saved steps
    server: str | None = None
    shard: str | None = None
    version: int | None = None
    staleness: int | None = None
    weight: float | None = None


class Event(msgspec.Struct):
    lane: Lane
    words: str
    saved: int  # how many steps were saved by then
    start: float | None
    end: float | None  # None while it lasts
    is_fault: bool = True


class Sample(NamedTuple):
    time: float
    saved: int
    refused: int


class Activity(msgspec.Struct):
    """The latest that was seen of a hospital."""

    last_saved: str | None = None  # a step's ID, without the run
    saved_at: float | None = None
    gaps_s: tuple[float, ...] = ()  # between the last three times at which it saved
    quiet_since: float | None = None  # the latest time at which it may have saved a step
    seen_at: float | None = None  # the latest time at which it may have been connected
    refused: int = 0
    reason: Reason | None = None  # of the last refusal, if no step has been saved since
    lately: list[Reason | None] = []  # its last outcomes, with None for a saved step
    pace: Pace = msgspec.field(default_factory=Pace)
    is_resting: bool = False  # outside its hours
    step_bytes: int = 0  # of its last saved step, in both directions
    rests: list[tuple[int, int]] = []  # when its latest began and ended, by its own clock

    def is_on_time(self, time: float, guessed_gap_s: float = math.inf) -> bool:
        usual_s = max(self.gaps_s, default=guessed_gap_s)
        return self.saved_at is not None and time - self.saved_at <= 1.5 * usual_s

    def note_outcome(self, reason: Reason | None) -> None:
        if reason != "fenced":  # which a restart brings, however well the hospital is
            self.lately = [*self.lately, reason][-RECENT_OUTCOMES:]


class Chronicle(msgspec.Struct):
    state: State
    read_at: float | None = None  # when it last had all of the log that was final
    peaks_bytes: dict[str, int] = {}  # the most that each server has held
    sites: dict[str, Activity] = {}
    reasons: dict[Reason, int] = {}
    refusals: list[Decided] = []
    events: list[Event] = []
    troubles: dict[str, Event] = {}  # the events that still last, by node
    leader: str | None = None
    samples: list[Sample] = []  # of the whole run, evenly thinned
    sample_s: float = 1.0
    pace: Pace = msgspec.field(default_factory=Pace)  # of all hospitals together
    scores: dict[int, dict[str, float]] = {}  # those that were shared, by epoch
    unwatched: list[tuple[float, float]] = []
    excused_at: float = 0.0  # the last look at which nobody's steps could be saved, or be seen
    few_since: float | None = None  # too few servers or members have answered since then
    has_heard: bool = False  # from any server, since this watch began
    stands_still: bool = False  # every hospital's next step is overdue, by its own pace

    def activity(self, hospital: str) -> Activity:
        return self.sites.setdefault(hospital, Activity())

    def read(self, entries: list[bytes], time: float | None) -> tuple[list[Decided], list[Closed]]:
        """Reads on in the log. Returns its steps and rounds, which are too many to keep here."""
        steps, rounds = [], []
        for entry in entries:
            for fact in self.state.read(entry):
                if isinstance(fact, Saved):
                    steps.append(self._saved(fact, time))
                elif isinstance(fact, Refused):
                    steps.append(self._refused(fact, time))
                elif isinstance(fact, Closed):
                    rounds.append(fact)
                elif words := _describe(fact):
                    is_fault = isinstance(fact, Joined | Retired)
                    lane: Lane = "hospital" if isinstance(fact, Joined) else "run"
                    self.note(Event(lane, words, self.state.saved, time, time, is_fault))
                if isinstance(fact, Joined):
                    self.activity(fact.hospital).reason = None  # it was its earlier self's
                elif isinstance(fact, Paused):
                    for activity in self.sites.values():
                        activity.quiet_since = time
            if isinstance(decoded := decode_entry(entry), Score):
                self._note_score(decoded)
            elif isinstance(decoded, Limited) and decoded.hospital in self.state.accounts:
                self._note_rest(decoded.hospital)
        return steps, rounds

    def _note_rest(self, hospital: str) -> None:
        """A rest that is stated again, or whose end is moved, keeps its start."""
        limit, activity = self.state.limit_of(hospital), self.activity(hospital)
        if limit.rest_s:
            start_s = limit.back_s - limit.rest_s
            over = [rest for rest in activity.rests if rest[1] <= start_s]
            start_s = min([start_s, *(start for start, _ in activity.rests[len(over) :])])
            activity.rests = [*over, (start_s, limit.back_s)][-LATEST_RESTS:]

    def _note_score(self, score: Score) -> None:
        account = self.state.accounts.get(score.hospital)
        if account and account.score == score:  # so it has counted
            self.scores.setdefault(score.epochs, {})[score.hospital] = score.value
            if len(self.scores) > LATEST_EPOCHS:
                del self.scores[min(self.scores)]

    def _saved(self, saved: Saved, time: float | None) -> Decided:
        save, step = saved.save, saved.save.step
        activity = self.activity(step.id.hospital)
        activity.last_saved, activity.reason = step.id.local_text, None
        if time and activity.saved_at and time > activity.saved_at:
            activity.gaps_s = (*activity.gaps_s[-1:], time - activity.saved_at)
        activity.saved_at = activity.quiet_since = time
        activity.step_bytes = save.activation_bytes + save.gradient_bytes
        activity.note_outcome(None)
        where = step.id.hospital, step.id.incarnation, step.id.sequence, step.batch
        return Decided(
            *where,
            position=self.state.position,
            time=time,
            reason=None,
            place=saved.index,
            server=save.server,
            shard=" ".join(save.shard),
            version=save.version,
            staleness=saved.staleness,
            weight=saved.weight,
        )

    def _refused(self, refused: Refused, time: float | None) -> Decided:
        step, reason = refused.step, refused.reason
        activity = self.activity(step.id.hospital)
        activity.refused, activity.reason = activity.refused + 1, reason
        activity.note_outcome(reason)
        self.reasons[reason] = self.reasons.get(reason, 0) + 1
        where = step.id.hospital, step.id.incarnation, step.id.sequence, step.batch
        decided = Decided(*where, self.state.position, time, reason)
        self.refusals = [*self.refusals, decided][-LATEST_REFUSALS:]
        return decided

    def note(self, event: Event) -> None:
        self.events = [*self.events, event][-MOST_EVENTS:]

    def note_troubles(self, troubles: dict[str, Event], time: float) -> None:
        """Takes all the troubles that there are now, by node. Any other has ended."""
        for node, event in list(self.troubles.items()):
            if node not in troubles or troubles[node].words != event.words:
                event.end = time
                self.note(self.troubles.pop(node))
        for node in troubles.keys() - self.troubles.keys():
            self._continue_earlier(node, troubles[node])
        self.troubles = troubles | self.troubles

    def _continue_earlier(self, node: str, trouble: Event) -> None:
        """A hospital's trouble outlasts the console's absence if it has saved no step since."""
        batches, gaps = self.state.batches_by_hospital().get(node), dict(self.unwatched)
        if batches and batches.left and not self.state.paused:
            since = self.activity(node).quiet_since or math.inf
            for event in self.events:
                if event.words == trouble.words and event.end in gaps and since <= event.end:
                    self.events = [each for each in self.events if each is not event]
                    trouble.start, trouble.saved = event.start, event.saved

    def begin_watch(self, time: float) -> None:
        """Nothing is known of the time since the last watch, but which steps were saved in it."""
        self.has_heard = False
        if self.read_at and not self.date(time):
            self.note_troubles({}, self.read_at)
            for name, batches in self.state.batches_by_hospital().items():
                if self.state.paused or not batches.left:
                    self.activity(name).seen_at = None

    def date(self, now: float) -> float | None:
        """The time to give new facts: none, if they may have happened long before this look."""
        return now if self.read_at and now - self.read_at < ATTENTIVE_S else None

    def is_out_of_date(self, time: float) -> bool:
        return self.read_at is None or time - self.read_at > _UNWATCHED_S

    def note_paces(self, time: float, is_held: bool) -> None:
        """A hospital that has finished keeps the pace that it had."""
        is_held |= time - (self.pace.read_s or time) > ATTENTIVE_S
        self.pace.note(self.state.saved, time, is_held)
        for name, batches in self.state.batches_by_hospital().items():
            activity = self.activity(name)
            is_idle = is_held or activity.is_resting or not batches.left
            activity.pace.note(batches.saved, time, is_idle)

    def note_look(self, look: Look) -> None:
        self.has_heard |= bool(look.vitals)
        for name, vitals in look.vitals.items():
            self.peaks_bytes[name] = max(vitals.peak_held_bytes, self.peaks_bytes.get(name, 0))
        around = look.surroundings
        here = {name for vitals in look.vitals.values() for name in vitals.hospitals}
        for name, account in self.state.accounts.items():
            # A hospital gets the benefit of the doubt for any time that could not be watched.
            activity = self.activity(name)
            if activity.seen_at is None or around is None or name in here:
                activity.seen_at = look.time
            is_seen = look.time - activity.seen_at <= _UNWATCHED_S
            activity.is_resting = is_resting(account.limit, look.time, is_seen)
            if activity.quiet_since is None or activity.is_resting or not account.incarnation:
                activity.quiet_since = look.time
            # The clock may have been put back.
            activity.quiet_since = min(activity.quiet_since, look.time)
            activity.seen_at = min(activity.seen_at, look.time)
        self.excused_at = min(self.excused_at, look.time)
        self.stands_still = not any(each.is_on_time(look.time) for each in self.sites.values())
        raft_roles = around.members if around else {}
        if leaders := [member for member, raft_role in raft_roles.items() if raft_role == "leader"]:
            self._note_leader(min(leaders), look.time)

    def forget_outcomes(self) -> None:
        for activity in self.sites.values():
            activity.lately = []

    def _note_leader(self, member: str, time: float) -> None:
        if self.leader not in (None, member):
            words = f"{member} leads, in place of {self.leader}"
            self.note(Event("ledger", words, self.state.saved, time, time, is_fault=False))
        self.leader = member

    def note_all_read(self, time: float) -> None:
        """It has all of the log that is final, so its counts are a sample for the chart."""
        has_last_step = self.samples and self.samples[-1].saved == self.state.saved
        is_over = self.state.finished and has_last_step
        if self.read_at and self.is_out_of_date(time) and not is_over:
            self.unwatched = [*self.unwatched, (self.read_at, time)][-MOST_EVENTS:]
        self.read_at = time
        if is_over or not self.state.saved:
            return
        sample = Sample(time, self.state.saved, self.state.refused)
        if not self.samples or time - self.samples[-1].time >= self.sample_s:
            self.samples.append(sample)
        if len(self.samples) > MOST_SAMPLES:
            self.samples = self.samples[::2]
            self.sample_s = (time - self.samples[0].time) / len(self.samples)


def _describe(fact: Fact) -> str | None:
    match fact:
        case Joined(hospital=hospital, incarnation=incarnation) if incarnation > 1:
            return f"{hospital} started again, as incarnation {incarnation}"
        case Marked(snapshot=number, final=False, epochs=epochs) if epochs:
            return f"epoch {epochs} ended, with snapshot {number}"
        case Marked(snapshot=number, final=final):
            return "the final snapshot was marked" if final else f"snapshot {number} was marked"
        case Retired(node=node):
            return f"{node} was retired"
        case Admitted(hospital=hospital):
            return f"{hospital} was admitted"
        case Paused(paused=paused):
            return "the run was paused" if paused else "the run was resumed"
        case Stopped():
            return "the run was stopped early"
        case Rearranged(entry=Prune(snapshot=int(number))):
            return f"history was pruned to snapshot {number}"
        case Rearranged(entry=Elect(server=server)):
            return f"{server} was elected coordinator"
        case Rearranged(entry=Zoned(zones=zones)):
            return f"the zones became: {', '.join(zones.names) or 'one for each machine'}"
        case Rearranged(entry=entry) if not isinstance(entry, Prune | Zoned):
            verbs = {"Add": "was added", "Enlist": "began to serve", "Drain": "began to drain"}
            return f"{entry.server} {verbs.get(type(entry).__name__, 'was drained')}"
    return None
