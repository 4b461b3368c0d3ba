"""Tracks which hospitals are connected. This is only in memory, and decides no step's outcome.

A hospital is *here* at a server where it asks for news or has a pass recomputed, or where it
calls with a release that has another wire. Servers report that, and the coordinator says so if
only absent hospitals could advance the run, or if most hospitals are absent.

Retiring is final, so absence retires a hospital only if the job sets `retire_after_s`. Only time in
which a hospital that has trained all its steps is kept waiting counts, and no time in which a
server's roll has the absent hospital as running. If most hospitals fall silent, the servers' own
link may be cut, even if they stand in several zones. Time then counts only against those
whose programs were seen to end, and those that have never come.

A hospital that rests may be absent for that long as well: see `protocol/limits.py`.

The counts go out with each heartbeat, so that they outlast an election. A server may have missed
later heartbeats, and so a hospital's return. So a coordinator goes by the least count of all.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Awaitable, Callable, Iterator

from splitledger.config.timing import AWAY_S, HERE_S, LOOK_S, SEEN_S
from splitledger.config.versions import FIRST
from splitledger.protocol.messages import Absence, Absences, Departures, Report
from splitledger.protocol.ports import Channel
from splitledger.protocol.sightings import Roll, Sightings, has_stopped
from splitledger.protocol.state import State
from splitledger.system.concurrency import Waits, now_s

log = logging.getLogger(__name__)


class Attendance:
    def __init__(self, state: State, sightings: Sightings | None = None) -> None:
        self.absences: Absences | None = None  # None until it has heard or made a count
        self._state, self._sightings = state, sightings or Sightings()
        self._seen: set[str] = set()  # by any server, since the coordinator last looked
        self._present: set[str] = set()  # on any server's roll, likewise
        self._has_stopped: dict[str, bool] = {}  # as the last roll with each hospital had it
        self._departures: dict[str, Departures] = {}  # by server
        self._here_s: dict[str, float] = {}  # when each hospital was last seen by this one
        self._recomputing: list[Channel] = []

    @property
    def roll(self) -> Roll:
        return self._sightings.roll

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

    def lately_here(self, within_s: float = SEEN_S) -> list[str]:
        since_s, oldest_s = now_s() - within_s, now_s() - SEEN_S
        self._here_s = {name: at_s for name, at_s in self._here_s.items() if at_s > oldest_s}
        here = (name for name, at_s in self._here_s.items() if at_s > since_s)
        recomputing = (channel.peer for channel in self._recomputing if channel.silent_s() < HERE_S)
        callers = self._sightings.turned_away_since(since_s)
        not_upgraded = (name for name in callers if name in self._state.accounts)
        return list(dict.fromkeys([*here, *recomputing, *not_upgraded]))

    def learn(self, absences: Absences | None) -> None:
        """Takes over the counts in a heartbeat."""
        if absences is not None:
            self.absences = {name: of for name, of in absences.items() if not self.is_here(name)}

    # On the coordinator.

    def hear(self, server: str, report: Report) -> None:
        known, present, stopped = self._state.accounts.keys(), report.present, report.stopped
        self._seen.update(report.hospitals)
        self._has_stopped |= {name: name not in present for name in known & {*present, *stopped}}
        self._present |= known & present
        self._end_absences(report.hospitals + present)
        if report.departures:
            self._departures[server] = report.departures.shifted(now_s())

    def compare(self, theirs: Absences | None) -> None:
        """Lowers the counts to those of a server that has just come to this coordinator."""
        if theirs is not None:
            own = theirs if self.absences is None else self.absences
            self.absences = {name: min(own[name], of) for name, of in theirs.items() if name in own}

    async def watch_the_absent(
        self,
        retire_after_s: float | None,
        is_watching: Callable[[], bool],
        retire: Callable[[str], Awaitable[object]],
        waits: Waits,
    ) -> None:
        """Says which absent hospitals hold up the run, and retires them if the job asks for it."""
        self._has_stopped, self._departures = {}, {}  # which an earlier term may have left
        watched_s = 0.0  # without a break
        missed, missed_s = list[str](), 0.0
        unseen_s: dict[str, float] = {}
        patience_s = min(AWAY_S, retire_after_s or math.inf)
        with waits.on(lambda: self._describe(missed) if missed_s > patience_s else ""):
            while True:
                before_s = now_s()
                await asyncio.sleep(2 * LOOK_S)
                took_s, seen, self._seen = now_s() - before_s, self._seen, set()
                could_see = took_s <= 2 * LOOK_S + HERE_S and is_watching()
                running, self._present = seen | self._present, set()
                blamed = self._surely_absent(seen, running)
                counts = could_see and not self._state.paused and blamed is not None
                watched_s = watched_s + took_s if counts else 0.0
                absent = [name for name in self._state.awaited_hospitals() if name not in seen]
                if counts and retire_after_s is not None:
                    self.absences = {
                        name: Absence(self._absent_s(name) + took_s, self._progress(name))
                        for name in blamed or ()
                    }
                unseen_s = {name: unseen_s.get(name, 0.0) + took_s for name in absent}
                missed = self._missed([n for n in absent if unseen_s[n] > self._rest_s(n)])
                missed_s = missed_s + took_s if missed and could_see else 0.0
                # By then every server has reported, and a hospital that was kept out has come in.
                if retire_after_s is None or watched_s <= 2 * HERE_S:
                    continue
                for name in absent:  # each as it stands when its turn comes, as proposals take time
                    if (for_s := self._absent_s(name)) > retire_after_s + self._rest_s(name):
                        log.warning("retires %s, which no server has seen for %.0f s", name, for_s)
                        await retire(name)

    def _absent_s(self, hospital: str) -> float:
        absence = (self.absences or {}).get(hospital)
        return absence.for_s if absence and absence.progress == self._progress(hospital) else 0.0

    def _progress(self, hospital: str) -> int:
        account = self._state.accounts[hospital]
        return account.incarnation + account.batches.saved + account.limit.number

    def _rest_s(self, hospital: str) -> float:
        return self._state.limit_of(hospital).rest_s

    def _end_absences(self, hospitals: list[str]) -> None:
        if before := self.absences:
            self.absences = {name: of for name, of in before.items() if name not in hospitals}

    def _surely_absent(self, seen: set[str], running: set[str]) -> list[str] | None:
        """Returns the hospitals against which the time counts, or None if nothing can be told."""
        state, hospitals = self._state, self._state.batches_by_hospital()
        filed = state.snapshots[-1].parts if state.is_trained else {}
        # One that has filed its final part may have gone home, unless it has fallen silent too.
        gone_home = {name for name in filed if self._has_ended(name) is not False}
        # A roll keeps a hospital long after its link has failed, so that alone makes no witness.
        witnesses = hospitals.keys() & (seen | gone_home | running.intersection(filed))
        if all(hospitals[name].left for name in witnesses):
            return None
        absent = [name for name in state.awaited_hospitals() if name not in running]
        if 2 * len(witnesses) >= len(hospitals):
            return absent
        # Release 0.2.0 set the key without being asked, and promised to retire no majority.
        if state.rules == FIRST.rules:
            return None
        return [*filter(self._is_off, absent)] or None

    def _is_off(self, hospital: str) -> bool:
        """Says whether a hospital was seen to end, or has come to no port and never to this job."""
        if (has_ended := self._has_ended(hospital)) is not None:
            return has_ended
        return bool(self._all_ports()) and not self._progress(hospital)

    def _has_ended(self, hospital: str) -> bool | None:
        """Returns False if it may only have fallen silent, and None if nothing is known of it."""
        if hospital in self._has_stopped:
            return self._has_stopped[hospital]
        return has_stopped(hospital, ports) if (ports := self._all_ports()) else None

    def _all_ports(self) -> list[Departures]:
        """Returns none if a server is missing, as a hospital may have been there last."""
        servers = self._state.roster.at("serving", "draining")
        return (
            [self._departures[s] for s in servers] if self._departures.keys() >= {*servers} else []
        )

    def _missed(self, absent: list[str]) -> list[str]:
        """Returns the absent hospitals of which the operator should be told."""
        state, hospitals = self._state, self._state.batches_by_hospital()
        if state.paused:
            return []
        needed = [name for name, of in hospitals.items() if of.left] or state.awaited_hospitals()
        if set(needed) <= set(absent):
            return needed
        return absent if 2 * len(absent) > len(hospitals) else []

    def _describe(self, missed: list[str]) -> str:
        names = f"{missed[0]} and {len(missed) - 1} more" if missed[1:] else missed[0]
        awaited = f"{names} to connect, as no other hospital has work left"
        if 2 * len(missed) > len(self._state.batches_by_hospital()):
            awaited = f"more than half of the hospitals to connect ({names})"
        return (
            f"{awaited}. If {missed[0]} will never return, the operator runs "
            f"`splitledger retire DIR {missed[0]}`"
        )
