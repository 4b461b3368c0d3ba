"""Tells an operator the state of this server and of the run. No step depends on this module."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from splitledger.config.timing import ANSWER_S, CHECK_IN_EVERY_S
from splitledger.protocol.budget import Budget
from splitledger.protocol.messages import (
    MAX_WAITING_CHARACTERS,
    Cause,
    CheckIn,
    Disk,
    Inspect,
    Sighting,
    Status,
    Vitals,
)
from splitledger.protocol.ports import DeclinedError
from splitledger.protocol.release import NUMBERS
from splitledger.protocol.sightings import Sightings, named
from splitledger.protocol.stages import StepTimes
from splitledger.system.concurrency import Waits, now_s
from splitledger.trunk.log.archive import Archive
from splitledger.trunk.log.reader import LogReader

_AWAITED_ZONES = "a node file with the latest zones. Copy it from its kit, and restart the member"


@dataclass
class Inspection:
    _name: str
    _archive: Archive
    _reader: LogReader
    _budget: Budget
    _load: Callable[[], float]
    _holds_all: Callable[[], bool]  # the replicas and snapshots that it should
    _waits: Waits
    _disk: Callable[[], Disk | None] = lambda: None
    _shortfall: Callable[[int], Awaitable[str]] | None = None  # why the job is not whole
    _keepers: Callable[[], list[str]] = list
    _to_be_pruned: Callable[[], int] = lambda: 0
    _sightings: Sightings = field(default_factory=Sightings)
    _slow: Callable[[], dict[str, Cause]] = dict

    def __post_init__(self) -> None:
        self.recent_times: Callable[[], dict[str, StepTimes]] = dict  # if this server computes
        self.whole_times: Callable[[], dict[str, StepTimes]] = dict
        self._members: dict[str, tuple[str, float]] = {}  # what each waits for, and when it said so

    def note(self, member: str, said: CheckIn) -> None:
        is_stale = said.zoned_s < self._archive.state.roster.machines.zones.named_s
        if said.generation == self._archive.generation.number:
            self._members[member] = said.waiting or _AWAITED_ZONES * is_stale, now_s()

    def _waiting(self) -> dict[str, str]:
        since_s = now_s() - 1.5 * CHECK_IN_EVERY_S
        said = {name: words for name, (words, at_s) in self._members.items() if at_s > since_s}
        said[self._name] = self._waits.describe()[:MAX_WAITING_CHARACTERS]
        return {name: words for name, words in said.items() if words}

    def vitals(self, hospitals: list[str]) -> Vitals:
        return Vitals(
            position=self._archive.state.position,
            durable=self._archive.durable,
            ready=self._reader.ready,
            load=self._load(),
            held_bytes=self._budget.held_bytes,
            peak_held_bytes=self._budget.peak_bytes,
            waiting=self._waits.describe()[:MAX_WAITING_CHARACTERS],
            hospitals=hospitals,
            disk=self._disk(),
            slow=self._slow(),
            recent_times=self.recent_times(),
        )

    async def status(self, request: Inspect) -> Status:
        state, chain_hash_at = self._archive.state, self._archive.chain_hash_at
        was_ready = self._reader.ready  # and so able to tell that a log ends too soon
        if request.reads_on and not self._reader.has_closed_log:
            was_ready = await self._reader.read_to_the_end()
        if request.seen and await self._reader.contradicts(*request.seen):
            raise DeclinedError("forked")
        count = self._shortfall if request.counts else None
        shortfall = await count(request.zoned_s) if count else None
        finished = state.finished
        is_written = finished and await self._archive.until_durable(state.position, ANSWER_S)
        return Status(
            position=state.position,
            generation=self._archive.generation,
            ready=was_ready and self._reader.ready,
            saved=state.saved,
            refused=state.refused,
            steps_left=state.steps_left,
            version=state.version,
            applied=state.applied,
            saved_by_hospital={name: each.batches.saved for name, each in state.accounts.items()},
            snapshots=state.snapshots,
            retired=state.retired,
            finished=finished,
            settled=is_written and self._holds_all(),
            held_bytes=self._budget.held_bytes,
            peak_held_bytes=self._budget.peak_bytes,
            holds_one_step=self._budget.limit_bytes < 2 * self._budget.pass_bytes,
            can_check=self._budget.can_check or not self._budget.limit_bytes,
            most_jobs=self._budget.most_shares,
            studies_by_hospital={name: each.planned for name, each in state.accounts.items()},
            steps_by_hospital={name: each.batches.total for name, each in state.accounts.items()},
            roster=state.roster,
            pauses=state.pauses,
            paused=state.paused,
            stopped=state.stopped,
            cancelled=state.cancelled,
            coordinator=state.coordinator,
            pruned=state.pruned,
            spared=state.spared,
            doubted_mirrors=state.doubted_mirrors(),
            limits=state.limits,
            may_mark=state.may_mark,
            mirrored_by_hospital=state.mirrored_by_hospital(),
            doing_without=[name for name, each in state.accounts.items() if each.does_without],
            durable=self._archive.durable,
            chain_hash=chain_hash_at(self._archive.durable),
            once_stored=self._archive.once_stored,
            lacks=self._reader.lacks,
            waiting=self._waiting(),
            whole=None if shortfall is None else not shortfall,
            shortfall=shortfall or "",
            closed=self._reader.has_closed_log,
            keepers=self._keepers(),
            to_be_pruned=self._to_be_pruned() if finished else 0,
            may_change_best=state.is_best_open,
            releases=self._sightings.as_of(now_s()) | {self._name: Sighting(named(NUMBERS))},
            slow=self._slow(),
            recent_times=self.recent_times(),
            whole_times=self.whole_times(),
            metric=state.metric,
            score_by_hospital={
                name: account.score.value
                for name, account in state.accounts.items()
                if account.score
            },
        )
