"""Decides when and where a step may start. This affects speed and staleness, but never safety.

A step needs a *credit*, from before it reads any weights until its `Save` is proposed. Credits
limit *staleness*: the saved steps that the weights which a step read did not yet contain. The
coordinator runs `schedule`, which hands them out by four rules:

1. **Few steps run at once.** Each server offers as many credits as it can use without a queue, and
   the job caps their total, because each step that is saved makes all those that run staler.
   No site runs more than `in_flight`, over all servers and all its incarnations.
2. **In proportion to work left.** Each site has a *spacing* between its starts, inversely as its
   steps left, and the site that has waited the most spacings goes first. So all finish together.
   When credits are short, every site waits several spacings. So that this leaves no long gap, a
   site is *late* after 1.5 s, or more if its size calls for that, and then goes before all others.
3. **No faster than the largest site could go.** A site waits out its spacing even if credits are
   free, or small sites would finish early, with bottoms that fit a trunk long since replaced. The
   spacing follows from how long steps usually take, and not from how far any one site has come.
   The largest site often has the best link, so its own steps count instead if they are quicker.
   A spacing is at most 2 s or 12 of the largest site's cycles, whichever is longer. A site
   that has started before the others may be given that spacing: see `leads.py`.
4. **Where it asked, unless that server is full,** because on a long link only a connection in
   constant use runs at full speed. A server at which steps take longer than most is full sooner.
   If passes are long, a new connection costs little, and a server is full at its credits.

A step that takes far longer than most is *overdue*. It holds no credit, and its site sets no
pace in rule 3. So nobody waits for a site that is stalled.

The slow sites (`lags.py`) and the quick ones are scheduled apart, each kind by these rules. The
quick ones are scheduled as if there were no others. The slow ones have a credit for each pass that
the servers may hold for them. A step that then finds no room has not used up its site's turn.

What is *usual* is what the median site does. Each site has one voice in that, however many steps it
runs, so no site can lengthen the time for which it may hold a credit, or the others' spacings.

Each server runs `offer`. `Scheduler` keeps the books for `schedule`, from what the servers report.
journal/fewer-rules.md says what each rule is worth. Outside this file, a step can wait for three
more things:

- before it asks, for a place among its hospital's `in_flight` to be due (`hospital/grants.py`);
- for the ledger, as the coordinator hands out no credit while its group commits are backed up;
- once it has a credit, for memory at its server (`budget.py`). Its lease begins with that.
"""

import collections
import math
import statistics
from collections.abc import Collection, Mapping
from typing import NamedTuple

from splitledger.config.timing import ANSWER_S, FEW_STEPS, GUESSED_STEP_S, LATE_S, LONGEST_SPACING_S
from splitledger.protocol.accounts import Batches
from splitledger.protocol.lags import Lags, longest_lag_s
from splitledger.protocol.leads import Leads
from splitledger.protocol.messages import Report, Request, Slowness
from splitledger.protocol.state import State

OVERDUE_TIMES = 3  # as long as steps usually take
FULL = 1.5  # a server runs up to this many steps for each of its credits, before any is sent away
HEADROOM = 0.9  # of the usual cycle, so that an estimate that is a little high costs no speed
LONGEST_SPACING_CYCLES = 12  # about `LONGEST_SPACING_S` at the main job's speed
LATE_TIMES = 1.2  # a site's mean time between steps, over the whole job
BUSY = 0.85  # of the credits that the servers offer
EASY = 0.1  # of a lease: going forward or backward in no more than this is no threat to it
UNBURDENED_SERVERS = 16  # among so many, the coordinator has no time left for passes
LIGHT_BURDEN = 0.25  # of its credits: the most that it gives up if passes are long
FEWEST_RUNNING = 8  # that a job allows, however little staleness it bears
_SAMPLES = 5  # of each site
_LEAST_S = 0.001


class Waiting(NamedTuple):
    server: str  # at which it has asked
    request: Request


class Running(NamedTuple):
    server: str
    hospital: str
    since_s: float
    before_s: float = -math.inf  # when its site had last started a step
    began_slow: bool = False  # its site was known to be slow


class Situation(NamedTuple):
    """Everything that the scheduler's rules take into account."""

    waiting: list[Waiting]
    running: list[Running]
    credits: Mapping[str, int]  # that each server offers: see `offer`
    most_running: int  # the job's cap, of rule 1
    in_flight: int  # each site's cap, of rule 1
    batches: Mapping[str, Batches]
    started_s: Mapping[str, float]  # when each site last started a step, as its spacing counts it
    step_s: float  # how long a credit is usually held
    step_s_at: Mapping[str, float]  # the same, at each server
    cycle_s: float  # how often the largest site could start a step, by its link and `in_flight`
    turns: Mapping[str, float] = {}  # that each site's steps count as, if more than one
    on_trial: Collection[str] = ()  # the sites that may yet prove slow, and so set no pace
    are_slow: bool = False  # the sites are, so that a queue at a server would be long
    owed: int = 0  # further credits, which only sites that have no step running may take
    has_long_passes: bool = False  # so each credit stands for cores that would otherwise be idle
    ahead: Collection[str] = ()  # the sites that are to let the others catch up


class Means(NamedTuple):
    """A server's own capacity and speed, from which it works out the credits that it offers."""

    credits: int  # how many steps its processors can usefully work on at once
    passes: int  # how many fit its memory
    computing_s: float  # what going forward or backward has lately taken there
    steps_behind: int  # saved steps that its version of the trunk lacks
    is_draining: bool
    coordinates: int  # how many servers, itself included, or 0
    has_long_passes: bool = False  # so steps are few, and coordinating them is little work


def offer(own: Means, lease_s: float, staleness_steps: int) -> int:
    """The credits that a server offers. `lease_s` is the longest that a step can have."""
    if own.is_draining or own.steps_behind > staleness_steps:
        return 0
    credits = min(own.credits, own.passes + 1)  # one may be awaiting its vote
    # Fewer while its own computing is slow, or it would end no step within its lease.
    credits = math.ceil(credits / max(1.0, own.computing_s / (EASY * lease_s)) ** 2)
    # Every step waits for the coordinator, so that offers fewer the more servers it has.
    burden = min(own.coordinates / UNBURDENED_SERVERS, LIGHT_BURDEN if own.has_long_passes else 1)
    return math.ceil(credits * (1 - burden))


def schedule(now: Situation, now_s: float) -> dict[Waiting, str]:
    """The steps that are to start, each with its server. One that is sent away must ask again."""
    overdue = [step for step in now.running if now_s - step.since_s > OVERDUE_TIMES * now.step_s]
    free = min(now.most_running, sum(now.credits.values())) - len(now.running) + len(overdue)
    if free + now.owed <= 0 or not any(now.credits.values()):
        return {}
    loads = collections.Counter(step.server for step in now.running)
    # A server that is idle gets another chance, however slow it was.
    shares, starts = {**now.credits, **{server: _share_of(server, now) for server in loads}}, {}
    due = _due(now, {*now.on_trial, *now.ahead, *(step.hospital for step in overdue)}, now_s)
    if now.owed:
        at_work, own = {step.hospital for step in now.running}, max(0, free)
        due[own:] = [step for step in due[own:] if step.request.hospital not in at_work]
    for step in due[: free + now.owed]:
        starts[step] = server = _place(
            step, loads, shares, 1 if now.are_slow or now.has_long_passes else FULL
        )
        loads[server] += 1
    return starts


def _due(now: Situation, slow: set[str], now_s: float) -> list[Waiting]:
    """One step of each site that has waited out its spacing, those that waited most first."""
    first = {step.request.hospital: step for step in reversed(now.waiting)}
    # A server that has gone deaf offers no credits, and cannot learn that its steps are over.
    running = collections.Counter(
        step.hospital for step in now.running if now.credits.get(step.server)
    )
    active = {*first, *(step.hospital for step in now.running)}
    largest_left = _left_at_the_largest([now.batches[name] for name in active - slow or active])
    longest_s = max(LONGEST_SPACING_S, LONGEST_SPACING_CYCLES * now.cycle_s)
    steps = sum(now.batches[name].total for name in active)
    job_s = LATE_TIMES * steps * now.step_s / max(1, len(now.running))  # at the present rate
    spacings: dict[Waiting, tuple[bool, float]] = {}
    for hospital, step in first.items():
        left = max(1, now.batches[hospital].left)
        spacing_s = min(longest_s, HEADROOM * now.cycle_s * largest_left / left)
        waited_s = now_s - now.started_s.get(hospital, -math.inf)
        if hospital in now.ahead and waited_s < longest_s:
            continue
        if (waited_s >= spacing_s or left >= largest_left) and running[hospital] < now.in_flight:
            turns = now.turns.get(hospital, 1)
            is_late = waited_s / turns >= max(LATE_S, job_s / now.batches[hospital].total)
            spacings[step] = is_late, waited_s / spacing_s / turns
    return sorted(spacings, key=spacings.__getitem__, reverse=True)


def _left_at_the_largest(sites: list[Batches]) -> float:
    """The steps that the largest site would have left, had it come as far as the median one."""
    shares_left = [site.left / site.total for site in sites] or [0.0]
    largest = max((site.total for site in sites), default=0)
    return max(1.0, largest * statistics.median_low(shares_left))


def _share_of(server: str, now: Situation) -> float:
    """Its credits, by how quick it has proved. Squared, as its time falls along with its share."""
    credits = now.credits.get(server, 0)
    return credits * (now.step_s / now.step_s_at.get(server, now.step_s)) ** 2


def _place(
    step: Waiting, loads: Mapping[str, int], shares: Mapping[str, float], full: float
) -> str:
    here, share = step.server, shares.get(step.server, 0)
    if share and (loads[here] < full * share or not step.request.may_move):
        return here
    willing = (server for server in (here, *shares) if shares.get(server))
    return min(willing, key=lambda server: (loads[server] + 1) / shares[server])


class _Usual:
    """How long something takes at the median site, of those that have steps left."""

    def __init__(self, guess_s: float) -> None:
        self._guess_s = guess_s
        self._lately_s: dict[str, list[float]] = {}
        self._voices_s: dict[str, float] = {}

    def note(self, hospital: str, took_s: float) -> None:
        self._lately_s[hospital] = [*self._lately_s.get(hospital, ()), took_s][-_SAMPLES:]
        self._voices_s[hospital] = statistics.median_low(self._lately_s[hospital])

    def among(self, batches: Mapping[str, Batches]) -> float:
        training = (name for name, of in batches.items() if of.left)
        heard_s = [self._voices_s[name] for name in training if name in self._voices_s]
        return max(_LEAST_S, statistics.median_low(heard_s or [self._guess_s]))

    def at(self, hospital: str) -> float:
        return max(_LEAST_S, self._voices_s.get(hospital, math.inf))


class Scheduler:
    def __init__(
        self,
        in_flight: int,
        staleness_steps: int,
        lags: Lags | None = None,
        has_long_passes: bool = False,
    ) -> None:
        self._has_long_passes = has_long_passes
        self._lags = lags or Lags(Slowness())
        self._leads = Leads()
        self._in_flight, self._staleness_steps = in_flight, staleness_steps
        self._reports: dict[str, Report] = {}
        # By server and ticket: the requests that have been answered. None if one holds no credit.
        self._answered: dict[str, dict[int, Running | None]] = collections.defaultdict(dict)
        self._unanswered: dict[str, list[Waiting]] = {}  # by server
        self._started_s: dict[str, float] = {}
        # Without the steps that a site ran on trial, or each trial would cost it its place.
        self._started_slow_s: dict[str, float] = {}
        self._sent_on: dict[str, Running] = {}  # by slow site: the credit that is kept for it
        self._turned_away = collections.deque[Running](maxlen=staleness_steps)  # the last
        self._steps, self._cycles = _Usual(GUESSED_STEP_S), _Usual(0.0)
        self.step_s = GUESSED_STEP_S  # as it was at the last decision
        self.are_busy = False  # likewise: many steps ran, and had nearly all the servers' credits
        self._step_s_at: dict[str, float] = {}  # a running mean

    def note(self, server: str, report: Report, now_s: float) -> None:
        self._reports[server], answered = report, self._answered[server]
        for ticket in answered.keys() - {each.ticket for each in report.waiting + report.running}:
            if (ended := answered.pop(ticket)) and ticket not in report.turned_away:
                self._note_duration(ended, now_s)
            elif ended:
                self._give_the_turn_back(ended)
                self._turned_away.append(ended)
        for request in report.running:
            answered.setdefault(request.ticket, Running(server, request.hospital, now_s))
        unanswered = (each for each in report.waiting if each.ticket not in answered)
        self._unanswered[server] = [Waiting(server, request) for request in unanswered]

    @property
    def is_awaited(self) -> bool:
        """Whether any step waits for a credit."""
        return any(self._unanswered.values())

    @property
    def timed_step_s(self) -> float:
        """Like `step_s`, but 0 while that is only a guess."""
        return 0.0 if self.step_s == GUESSED_STEP_S else self.step_s

    def forget(self, server: str) -> None:
        self._reports.pop(server, None)
        self._answered.pop(server, None)
        self._unanswered.pop(server, None)
        self._step_s_at.pop(server, None)

    def decide(self, state: State, now_s: float) -> dict[Waiting, str]:
        batches = state.batches_by_hospital()
        slow = set(self._lags.slowness.slow)
        quick = self._of_the_quick(state, {n: of for n, of in batches.items() if n not in slow})
        quick = quick._replace(ahead=self._leads.ahead(state, now_s))
        if slow:
            quick = quick._replace(owed=self._owed(quick, slow, now_s))
        self.step_s, starts = quick.step_s, schedule(quick, now_s)
        taken = len(quick.running) + len(starts)
        self.are_busy = taken > max(FEW_STEPS, BUSY * sum(quick.credits.values()))
        if slow:
            starts |= schedule(self._of_the_slow(quick, batches, now_s), now_s)
        for (asked_at, request), server in starts.items():
            hospital, running = request.hospital, None
            if server == asked_at:
                started_s = self._started_slow_s if hospital in slow else self._started_s
                before_s = started_s.get(hospital, -math.inf)
                running = Running(server, request.hospital, now_s, before_s, hospital in slow)
                started_s[hospital] = now_s
                self._cycles.note(hospital, request.cycle_us / 1e6)
                self._sent_on.pop(hospital, None)
            elif hospital in slow:
                self._sent_on[hospital] = Running(server, hospital, now_s)
            self._answered[asked_at][request.ticket] = running
            self._unanswered[asked_at].remove(Waiting(asked_at, request))
        return starts

    def _owed(self, quick: Situation, slow: set[str], now_s: float) -> int:
        """Returns two credits for each step whose site has just turned slow.

        So the steps multiply while all prove slow, and a quick site among them is soon reached.
        """
        found_after_s = max(OVERDUE_TIMES * quick.step_s, longest_lag_s(self._lags.slowness))
        since_s = now_s - 2 * found_after_s
        steps = [*self._steps_of(slow)[1], *self._turned_away]
        fresh = (step for step in steps if step.since_s > since_s and not step.began_slow)
        return min(quick.most_running // 2, 2 * sum(step.hospital in slow for step in fresh))

    def _give_the_turn_back(self, ended: Running) -> None:
        for started_s in self._started_s, self._started_slow_s:
            if started_s.get(ended.hospital) == ended.since_s:
                started_s[ended.hospital] = ended.before_s

    def _note_duration(self, ended: Running, now_s: float) -> None:
        """One step says little of its server, since its site may be what is slow."""
        self._steps.note(ended.hospital, took_s := max(_LEAST_S, now_s - ended.since_s))
        if ended.hospital in self._lags.slowness.slow:
            return
        usual_s = self._step_s_at.get(ended.server, max(took_s, self.step_s))
        self._step_s_at[ended.server] = usual_s + (min(took_s, 2 * usual_s) - usual_s) / 8

    def _of_the_quick(self, state: State, batches: Mapping[str, Batches]) -> Situation:
        waiting, running = self._steps_of(batches)
        asking, on_trial = (each.request.hospital for each in waiting), self._lags.on_trial
        proven = {name: of for name, of in batches.items() if name not in on_trial}
        # A step starts out stale by those that are in the log, but in no version yet.
        unsummed = len(state.unapplied) + sum(len(of.prepared) for of in state.accounts.values())
        return Situation(
            waiting,
            running,
            credits={
                server: 0 if report.memory.is_occupied else report.credits
                for server, report in self._reports.items()
            },
            most_running=max(FEWEST_RUNNING, self._staleness_steps - unsummed),
            in_flight=self._in_flight,
            batches=batches,
            started_s=self._started_s,
            step_s=(step_s := self._steps.among(proven)),
            step_s_at={} if self._has_long_passes else self._step_s_at,
            cycle_s=self._cycle_s(proven, step_s),
            turns={name: self._lags.turns(name) for name in asking},
            on_trial=on_trial,
            has_long_passes=self._has_long_passes,
        )

    def _of_the_slow(
        self, quick: Situation, everyone: Mapping[str, Batches], now_s: float
    ) -> Situation:
        """They may run as many steps as the quick sites leave of the job's cap, and half anyway."""
        batches = {name: of for name, of in everyone.items() if name not in quick.batches}
        waiting, running = self._steps_of(batches)
        # Their credits are few. If none were kept for a step that is sent to another server, a site
        # that waits at that server would take it every time.
        arrived = {step.request.hospital for step in waiting if not step.request.may_move}
        kept = (each for each in self._sent_on.values() if now_s - each.since_s < ANSWER_S)
        running += [each for each in kept if each.hospital in batches.keys() - arrived]
        return quick._replace(
            waiting=waiting,
            running=running,
            credits={
                server: min(report.credits, report.memory.slow_passes)
                for server, report in self._reports.items()
            },
            most_running=max(quick.most_running // 2, quick.most_running - len(quick.running)),
            batches=batches,
            started_s=self._started_slow_s,
            step_s=self._steps.among(batches),
            step_s_at={},
            cycle_s=self._cycle_s(everyone, self._steps.among(everyone)),
            turns={},
            are_slow=True,
            # Or a site with several steps at one server could keep the others from queueing there.
            owed=len(running) - len({step.hospital for step in running}),
        )

    def _steps_of(self, sites: Collection[str]) -> tuple[list[Waiting], list[Running]]:
        unanswered = (step for steps in self._unanswered.values() for step in steps)
        waiting = [step for step in unanswered if step.request.hospital in sites]
        answered = (step for steps in self._answered.values() for step in steps.values())
        return waiting, [step for step in answered if step and step.hospital in sites]

    def _cycle_s(self, batches: Mapping[str, Batches], step_s: float) -> float:
        """No longer than is usual, or a largest site that is slow could hold up all the others."""
        largest = max(batches, key=lambda name: batches[name].total, default="")
        usual_s = max(self._cycles.among(batches), step_s / self._in_flight)
        own_s = max(self._cycles.at(largest), self._steps.at(largest) / self._in_flight)
        return min(usual_s, own_s)
