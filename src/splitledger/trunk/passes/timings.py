"""Adds up where the time of each hospital's steps goes at this server: see `protocol/stages.py`.

It starts no task and sets no timer. Its work is done once for each saved step.
"""

import collections
import contextlib
import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from splitledger.protocol.entries import Save
from splitledger.protocol.messages import Ask
from splitledger.protocol.stages import Seen, StepTimes, Turn, stages_of
from splitledger.protocol.state import State
from splitledger.system.concurrency import now_s
from splitledger.trunk.passes.admission import Granted

RECENT_S, RECENT_STEPS = 10.0, 4  # what is recent fades over the longer of these
_FORGOTTEN_AFTER = 3  # times as long, without a step
_BUSY_EVERY_S = 1.0


@contextlib.contextmanager
def timed(granted: Granted, turn: Turn) -> Iterator[None]:
    began_s = now_s()
    yield
    granted.claim.turns_s[turn] = began_s, now_s()


@dataclass
class _Site:
    recent: StepTimes = field(default_factory=StepTimes)
    whole: StepTimes = field(default_factory=StepTimes)
    last_s: float = -math.inf
    fades_s: float = RECENT_S
    trip_s: float = math.inf  # its quickest recent answer


@dataclass
class Timings:
    _state: State
    _commits_s: Callable[[], float]
    _upload_s: Callable[[], float]  # of all running steps together, if this server's link is full
    _waking_s: Callable[[], float]
    _busy_share: Callable[[], float]  # of its machine's cores, since the last call

    def __post_init__(self) -> None:
        self._sites = collections.defaultdict[str, _Site](_Site)
        self._busy, self._busy_s = 0.0, -math.inf

    def recent(self) -> dict[str, StepTimes]:
        """A hospital that rests keeps the times that it had, as it will have them again."""
        return {
            name: of.recent
            for name, of in self._sites.items()
            if now_s() - of.last_s < _FORGOTTEN_AFTER * of.fades_s
            or self._state.limit_of(name).rest_s
        }

    def whole(self) -> dict[str, StepTimes]:
        """Since this process began."""
        return {name: of.whole for name, of in self._sites.items()}

    def note_saved(self, ask: Ask, granted: Granted, save: Save, was_stored: bool) -> None:
        site, at_s = self._sites[granted.claim.hospital], now_s()
        if at_s - self._busy_s >= _BUSY_EVERY_S:
            self._busy, self._busy_s = self._busy_share(), at_s
        seen = self._seen(site, ask, granted, save, was_stored)
        stages_s = stages_of(seen)
        kbit_s = self._state.limit_of(granted.claim.hospital).kbit_s * ("own limit" in stages_s)
        loads = ask.busy_percent / 100, self._busy, self._waking_s()
        times = StepTimes(1, stages_s, seen.places, seen.trip_s, *loads, kbit_s)
        site.fades_s = max(RECENT_S, RECENT_STEPS * sum(stages_s.values()))
        site.recent = site.recent.plus(times, math.exp((site.last_s - at_s) / site.fades_s))
        site.whole, site.last_s = site.whole.plus(times), at_s

    def _seen(self, site: _Site, ask: Ask, granted: Granted, save: Save, was_stored: bool) -> Seen:
        """The saved steps that a step's weights lack are those that were open beside it."""
        state, claim, turns_s, at_s = self._state, granted.claim, granted.claim.turns_s, now_s()
        saved = state.accounts[claim.hospital].batches.saved
        answer_s = min(end - start for start, end in (turns_s["opening"], turns_s["head"]))
        site.trip_s = min(answer_s, 1.05 * site.trip_s + 1e-4)  # which lets it rise again
        kbit_s = state.limit_of(claim.hospital).kbit_s
        return Seen(
            waits_s=claim.waits_s,
            workspace_s=claim.workspace_s,
            turns_s=turns_s,
            decided_s=at_s,
            before_s=0.0 if ask.decided else ask.ready_ms / 1000,  # or else it has asked ahead
            places=min(max(1, saved - save.private_version), state.in_flight),
            trip_s=min(answer_s, 2 * site.trip_s),  # any longer, and it was held up on the way
            crossing_s=claim.crossing_s,
            limit_s=save.activation_bytes / (125 * kbit_s) if kbit_s else 0.0,
            server_link_s=self._upload_s(),
            commits_s=self._commits_s(),
            was_stored=was_stored,
        )
