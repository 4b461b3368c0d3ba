"""How long a step's lease is, and what its server proposes once its `Save` is on its way.

A lease is fixed at the grant. It is the job's `lease_s`, or else what the hospital has asked for,
which follows from how long its last steps took. A hospital gains nothing by asking for too much: a
long lease keeps neither a credit nor memory (`timetable.py`) from another site.

A lease runs on that one server's monotonic clock, or on its time of day if that has gone further.
No clock can call back a `Save` that has left, so the server waits to read it in the log, and only
then looks at the clock. What it sees there is the `Seal`: evidence from after the commit, which
stays true however late it lands. As its machine may have been suspended unawares, it also reads
another machine's clock for that (`trunk/passes/clocks.py`).
"""

import collections
import math
from dataclasses import dataclass

from splitledger.config.timing import FIRST_LEASE_S, LONGEST_LEASE_S, USUAL_LEASE_S
from splitledger.protocol.entries import Refuse, Save, SaveGroup, Seal, SealGroup
from splitledger.protocol.state import State
from splitledger.protocol.steps import Step

_STEPS_REMEMBERED = 8
_WAITING_BYTES_S = 32 << 20  # of the trunk's gradient: a step may wait for two groups to grow


def lease_for(pass_s: float) -> int:
    """A lease with room for steps beside this one, for the disks and for the ledger.

    `pass_s` is what one pass takes alone, on the link and in computing. Every lease that is
    measured or advised comes from here.
    """
    return math.ceil(4 * pass_s + 1)


def is_tight(lease_s: float, pass_s: float) -> bool:
    """Whether such a pass may overrun this lease with nothing else amiss."""
    return lease_s < 2 * pass_s + 0.25


class LeaseGauge:
    """Estimates, at a hospital, how long a lease the next step needs.

    It times whole steps, from the grant to the outcome. So it need not know what is slow: the link,
    the computing at either end, the servers' disks and links, or the ledger.
    """

    def __init__(self, of_the_job_s: float | None, gradient_bytes: int = 0) -> None:
        self._of_the_job_s = of_the_job_s
        # All the steps that it remembers may have shared one sum, which was stored without a wait.
        self._least_s = max(USUAL_LEASE_S, lease_for(gradient_bytes / _WAITING_BYTES_S))
        self._needed_s = collections.deque[float](maxlen=_STEPS_REMEMBERED)

    @property
    def lease_s(self) -> float:
        measured_s = max(self._least_s, *self._needed_s or [FIRST_LEASE_S])
        return self._of_the_job_s or min(measured_s, LONGEST_LEASE_S)

    def note_saved(self, took_s: float) -> None:
        self._needed_s.append(lease_for(took_s))

    def note_limit(self, link_s: float) -> None:
        """The hospital has another limit, at which its steps in flight take so long on the link."""
        if link_s:
            self._needed_s.append(max(self.lease_s, 2 * link_s))

    def note_overrun(self, lease_s: float) -> None:
        self._needed_s.append(2 * lease_s)


def as_asked(lease_s: float) -> int:
    return min(math.ceil(lease_s), LONGEST_LEASE_S)


@dataclass(frozen=True)
class Lease:
    step: Step
    expires_s: float

    def verdict(self, save: Save, state: State, now_s: float) -> Seal | Refuse | None:
        """None while the `Save` may yet land in time. Read the clock after the log.

        A `Seal` with no time left refuses the step: see `State._seal`.
        """
        if state.prepared(self.step.id) == save:
            return Seal(self.step.id, math.floor(1000 * (self.expires_s - now_s)))
        if now_s >= self.expires_s or state.is_over(self.step.id):
            return Refuse(self.step, "lease-expired")
        return None


def seal_for(group: SaveGroup, state: State, left_s: float) -> SealGroup | None:
    """None unless it is prepared. `left_s` is the least of its leases, read after the log."""
    if (prepared := state.prepared_group(group.first)) and prepared.entry == group:
        return SealGroup(group.first, prepared.position, math.floor(1000 * left_s))
    return None
