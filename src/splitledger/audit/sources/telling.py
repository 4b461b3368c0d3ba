"""A hospital's feed as one trunk server tells it, and the state of the run that follows from it.

The server may be hostile. Whether its facts keep the promises is for `verify` to say. This module
sees to it that a check can read them at all, and in bounded memory.
"""

from splitledger.audit.log import Log
from splitledger.config.job import Job
from splitledger.protocol.accounts import Account, Batches
from splitledger.protocol.entries import (
    TRUNK,
    Admitted,
    Begun,
    Filed,
    Joined,
    Marked,
    Refused,
    Retired,
    Saved,
    SettledPart,
    Stopped,
    concerned,
    encode,
)
from splitledger.protocol.messages import Follow, Item
from splitledger.protocol.snapshots import Snapshot
from splitledger.protocol.state import State
from splitledger.protocol.steps import first_chain_hash

_FACT_BYTES = 512  # about what a step takes, and the least that any fact is counted as
_FACTS_FOR_A_STEP = 4
_SPARE_FACTS = 200_000  # for snapshots, restarts, and refused steps whose history is lost


class ImpossibleError(Exception):
    """No log could have this in a hospital's feed."""


class Telling:
    def __init__(self, job: Job, run: str, hospital: str, own_lines: int = 0) -> None:
        """`job` has the hospital's own count of studies.

        Any number of its steps may have been refused, but each is among its history's `own_lines`.
        """
        self.items: list[Item] = []
        self._job, self._run, self._name = job, run, hospital
        self._steps = job.steps_of(hospital)
        self._room_bytes = (
            _FACTS_FOR_A_STEP * self._steps + _SPARE_FACTS + own_lines
        ) * _FACT_BYTES
        self._account = Account(Batches(self._steps), job.studies_of(hospital))
        self._state = State.initial(job, run)
        self._state.accounts = {hospital: self._account}  # of other parties it says nothing

    @property
    def follow(self) -> Follow:
        """Asks for the facts that come next."""
        if not self.items:
            return Follow(0, 0, first_chain_hash(self._run))
        return Follow(len(self.items), self.items[-1].position, self.items[-1].chain_hash)

    def log(self) -> Log:
        return Log(self._job, self._run, [], self.items, self._state, self._state.finished)

    def hear(self, item: Item) -> None:
        self._spend(max(_FACT_BYTES, len(encode(item))))
        _require(concerned(item.fact) in (None, [self._name]), "another party's affairs")
        _require(self.follow.position <= item.position, "facts out of order")
        state, account = self._state, self._account
        match item.fact:
            case Begun(terms=terms):
                state.terms = terms
            case Admitted(terms=terms):
                _require(not self.items, "an admission after other facts")
                state.terms = terms
            case Joined(incarnation=incarnation, studies=studies):
                _require(studies in (0, account.planned), f"{studies:,} studies at this hospital")
                account.incarnation, account.counted = incarnation, studies
            case Saved(save=save):
                _require(state.saved < 2 * self._steps, "far more steps than the job has")
                account.batches.add(save.step.batch)
                state.saved += 1
            case Refused():
                state.refused += 1
            case Marked() as marked:
                self._mark(marked)
            case Filed() as filed:
                self._file(filed)
            case Stopped():
                state.stopped = True
                account.batches.cut_short(self._job.in_flight)
            case Retired():
                state.retired.append(self._name)
        self.items.append(item)

    def _mark(self, marked: Marked) -> None:
        snapshots = self._state.snapshots
        earlier = marked.snapshot - len(snapshots)  # from before its admission
        _require(earlier == 0 or (earlier > 0 and not snapshots), "a snapshot out of turn")
        self._spend(earlier * _FACT_BYTES)
        snapshots += [Snapshot(0, False, None, []) for _ in range(earlier)]
        snapshots.append(Snapshot(marked.steps, marked.final, None, [self._name]))

    def _file(self, filed: Filed) -> None:
        if (part := filed.part).party != TRUNK:
            snapshots = self._state.snapshots[part.snapshot : part.snapshot + 1]
            _require(any(each.awaited for each in snapshots), "a part that no snapshot awaits")
            snapshots[0].parts[self._name], snapshots[0].awaited = part.digest, []
            if isinstance(part, SettledPart):
                snapshots[0].settlements[self._name] = part.settlement

    def _spend(self, size_bytes: int) -> None:
        self._room_bytes -= size_bytes
        _require(self._room_bytes >= 0, "more facts than any run of this job has")


def _require(holds: bool, what: str) -> None:
    if not holds:
        raise ImpossibleError(what)
