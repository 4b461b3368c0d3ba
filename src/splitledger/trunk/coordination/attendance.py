"""Tracks which hospitals are connected. This is only in memory, and decides no step's outcome.

A hospital is *here* at a server where it asks for news or has a pass recomputed, or where it
calls with a release that has another wire. Servers report that, and the coordinator retires one
that none has seen for `retire_after_s`.

Retiring is final, so only time in which the hospital would have been seen counts. Only the
presence of other hospitals shows that the servers can be reached. That takes half of them, as a few
may be on the servers' side of an uplink that is down.

The counts go out with each heartbeat, so that they outlast an election. A server may have missed
later heartbeats, and so a hospital's return. So a coordinator goes by the least count of all.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Awaitable, Callable, Iterator

from splitledger.concurrency import Waits, now_s
from splitledger.config.timing import HERE_S, LOOK_S
from splitledger.protocol.messages import Absence, Absences
from splitledger.protocol.ports import Channel
from splitledger.protocol.sightings import Sightings
from splitledger.protocol.state import State

log = logging.getLogger(__name__)


class Attendance:
    def __init__(self, state: State, sightings: Sightings | None = None) -> None:
        self.absences: Absences | None = None  # None until it has heard or made a count
        self._state, self._sightings = state, sightings or Sightings()
        self._seen: set[str] = set()  # by any server, since the coordinator last looked
        self._here_s: dict[str, float] = {}  # when each hospital was last seen by this one
        self._recomputing: list[Channel] = []

    def came(self, hospital: str) -> None:
        self._here_s[hospital] = now_s()
        self._end_absences([hospital])

    @contextlib.contextmanager
    def recomputing(self, channel: Channel) -> Iterator[None]:
        """A hospital that is rebuilding its weights may ask for no news for a long time."""
        self.came(channel.peer)
        self._recomputing.append(channel)
        try:
            yield
        finally:
            self._recomputing.remove(channel)

    def is_here(self, hospital: str) -> bool:
        return now_s() - self._here_s.get(hospital, -math.inf) < HERE_S

    def lately_here(self) -> list[str]:
        since_s = now_s() - HERE_S
        self._here_s = {name: at_s for name, at_s in self._here_s.items() if at_s > since_s}
        recomputing = (channel.peer for channel in self._recomputing if channel.silent_s() < HERE_S)
        callers = self._sightings.turned_away_since(since_s)
        not_upgraded = (name for name in callers if name in self._state.accounts)
        return list(dict.fromkeys([*self._here_s, *recomputing, *not_upgraded]))

    def learn(self, absences: Absences | None) -> None:
        """From a heartbeat."""
        if absences is not None:
            self.absences = {name: of for name, of in absences.items() if not self.is_here(name)}

    # On the coordinator.

    def seen(self, hospitals: list[str]) -> None:
        self._seen.update(hospitals)
        self._end_absences(hospitals)

    def compare(self, theirs: Absences | None) -> None:
        """With those of a server that has just come to this coordinator."""
        if theirs is not None:
            own = theirs if self.absences is None else self.absences
            self.absences = {name: min(own[name], of) for name, of in theirs.items() if name in own}

    async def retire_the_absent(
        self,
        absent_s: float,
        is_watching: Callable[[], bool],
        retire: Callable[[str], Awaitable[object]],
        waits: Waits,
    ) -> None:
        watched_s = 0.0  # without a break
        alone_s = 0.0  # with too few hospitals in sight
        seen = set[str]()  # at the last look
        with waits.on(lambda: self._describe_solitude(seen) if alone_s > absent_s else ""):
            while True:
                before_s, self._seen = now_s(), set()
                await asyncio.sleep(2 * LOOK_S)
                took_s, seen = now_s() - before_s, self._seen
                if took_s > 2 * LOOK_S + HERE_S or self._state.paused or not is_watching():
                    watched_s = 0.0
                elif not self._are_witnessed(seen):
                    watched_s, alone_s = 0.0, alone_s + took_s
                else:
                    watched_s, alone_s = watched_s + took_s, 0.0
                    self._count(took_s)
                # By then every server has reported, and a hospital that was kept out has come in.
                if watched_s > 2 * HERE_S:
                    for name in self._absent_for(absent_s):
                        log.warning("retires %s, which no server has seen for %g s", name, absent_s)
                        await retire(name)

    def _absent_for(self, absent_s: float) -> Iterator[str]:
        """Each as it stands when its turn comes, since a proposal takes time."""
        for name in self._state.awaited_hospitals():
            if self._absent_s(name) > absent_s:
                yield name

    def _absent_s(self, hospital: str) -> float:
        absence = (self.absences or {}).get(hospital)
        return absence.for_s if absence and absence.progress == self._progress(hospital) else 0.0

    def _progress(self, hospital: str) -> int:
        account = self._state.accounts[hospital]
        return account.incarnation + account.batches.saved

    def _count(self, more_s: float) -> None:
        self.absences = {
            name: Absence(self._absent_s(name) + more_s, self._progress(name))
            for name in self._state.awaited_hospitals()
            if name not in self._seen
        }

    def _are_witnessed(self, seen: set[str]) -> bool:
        """Hospitals leave once they have filed their final parts, so those count as witnesses.

        All is trained by then, and their models would wait for ever for one that has vanished.
        """
        filed = self._state.snapshots[-1].parts if self._state.is_trained else {}
        hospitals = self._state.batches_by_hospital()
        return 2 * sum(name in seen or name in filed for name in hospitals) >= len(hospitals)

    def _end_absences(self, hospitals: list[str]) -> None:
        if before := self.absences:
            self.absences = {name: of for name, of in before.items() if name not in hospitals}

    def _describe_solitude(self, seen: set[str]) -> str:
        absent = [name for name in self._state.awaited_hospitals() if name not in seen]
        if not absent or self._are_witnessed(seen):
            return ""
        likewise = ", and retires the others likewise" if absent[1:] else ""
        return (
            "half of the hospitals to connect. None is retired meanwhile, as it may be the servers "
            f"that cannot be reached. If {absent[0]} will never return, the operator runs "
            f"`splitledger retire DIR {absent[0]}`{likewise}"
        )
