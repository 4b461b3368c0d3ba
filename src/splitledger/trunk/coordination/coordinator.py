"""The coordinator's end of its links to the servers, until another server is elected.

It dials every server, hears their reports, and makes two things of them:

- **group commits,** by `commits.py`;
- **heartbeats,** which say who is live, how much of the log each has, and who is slow. They carry
  the plan by which the servers hand out credits (`protocol/planner.py`).

It keeps nothing that the servers' next reports would not tell a successor.
"""

import asyncio
import collections
import logging
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from splitledger.config.job import MEMBERS
from splitledger.config.timing import GRACE_S, HEARTBEAT_S, timing
from splitledger.protocol.echoes import Echoes
from splitledger.protocol.entries import Preside, Seal
from splitledger.protocol.messages import Attach, Delays, Heartbeat, Plan, Report, Stragglers
from splitledger.protocol.planner import Planner
from splitledger.protocol.ports import LinkError, Network
from splitledger.protocol.stragglers import SYMPTOMS, Judge
from splitledger.system.concurrency import Signal, now_s, race
from splitledger.trunk.coordination.attachment import Attachment
from splitledger.trunk.coordination.attendance import Attendance
from splitledger.trunk.coordination.commits import Commits
from splitledger.trunk.coordination.election import strength
from splitledger.trunk.log.archive import Archive
from splitledger.trunk.log.reader import LogReader

log = logging.getLogger(__name__)


@dataclass
class Coordinator:
    _name: str
    _archive: Archive
    _reader: LogReader
    _attachment: Attachment
    _attendance: Attendance
    _network: Network
    _closes_rounds: Callable[[], bool]
    _plan: Plan = field(default_factory=Plan)  # by its predecessor's last heartbeat
    _stragglers: Stragglers = field(default_factory=Stragglers)  # likewise, until it has judged
    _has_long_passes: bool = False
    _busy_share: Callable[[], float] = lambda: 0.0  # as in `ServerPorts`
    _in_flight_of: Callable[[str], int] = lambda hospital: 1
    _growing_s: float = 0.0  # as in `Planner`
    _predecessor: str = ""  # in this role

    def __post_init__(self) -> None:
        self._state = state = self._archive.state
        self._election = state.elections
        self._judge = Judge(self._name, self._stragglers)
        self._planner = Planner(
            self._plan, self._has_long_passes, self._in_flight_of, self._growing_s
        )
        self._posts: dict[str, Callable[[Heartbeat], None]] = {}
        self._heard: dict[str, Report] = {}  # the last from each live server
        self._silences: collections.Counter[str] = collections.Counter()  # in looks
        # The last coordinator may have been replaced for a thin link, which has cleared since.
        late = dict.fromkeys([*self._stragglers.late_s, self._predecessor])
        self._echoes = Echoes(self._name, [name for name in late if name not in ("", self._name)])
        self._commits = Commits(self._archive, self._reader, self._busy_share)
        self._reported = Signal()

    async def run(self) -> None:
        await race(
            self._keep_links(),
            self._commits.run(),
            self._notice_silence(),
            self._beat(),
            self._preside(),
        )

    @property
    def hears_others(self) -> bool:
        return len(self._heard) > 1 or len(self._state.roster.at("serving", "draining")) == 1

    def note_delays(self, node: str, delays: Delays) -> None:
        """While the whole ledger stalls, the last commits of its members are not comparable."""
        if node not in MEMBERS or self._commits.unanswered_s < GRACE_S:
            self._judge.note(node, delays, now_s())

    # The links.

    async def _keep_links(self) -> None:
        roster, linked = self._state.roster, {self._name}
        async with asyncio.TaskGroup() as links:
            links.create_task(self._link_to_itself())
            while True:
                self._network.learn(roster.addresses)
                for server in roster.places:
                    if server not in linked:
                        linked.add(server)
                        links.create_task(self._link_to(server))
                await self._archive.until(lambda: len(roster.places) > len(linked))

    async def _link_to_itself(self) -> None:
        name = self._name
        self._posts[name] = lambda message: self._attachment.take(name, message)
        while True:
            try:
                await self._attachment.report_to(name, self._election, partial(self._hear, name))
            except LinkError:  # it has a successor, which the log will soon show
                await asyncio.sleep(HEARTBEAT_S)

    async def _link_to(self, server: str) -> None:
        while server not in self._state.retired:
            try:
                async with self._network.dial(server) as channel:
                    await channel.send(Attach(self._election, self._archive.generation.number))
                    self._posts[server], attached = channel.post, self._echoes.beats
                    while report := await channel.receive(Report):
                        self._echoes.note(server, max(attached, report.echo))
                        self._hear(server, report)
            except LinkError as error:
                self._posts.pop(server, None)
                self._echoes.forget(server)
                self._lose(server, str(error))
            await asyncio.sleep(HEARTBEAT_S)

    def _hear(self, server: str, report: Report) -> None:
        if server in self._state.retired:
            raise LinkError("it has left the run")
        if server not in self._heard and server != self._name:
            log.info("%s is live", server)
        if server not in self._heard:
            self._attendance.compare(report.absences)
        self._heard[server], self._silences[server] = report, 0
        if report.delays:
            self.note_delays(server, report.delays)
            self._judge.note_visitors(server, report.hospitals, now_s())
        if report.work:
            self._judge.note_lags(server, report.work.lags, now_s())
            self._planner.note(server, report.work, now_s())
        self._attendance.hear(server, report)
        if report.entries:
            self._commits.add(
                each for each in report.entries if isinstance(each, Seal) or each.server == server
            )
        self._reported.notify()

    def _lose(self, server: str, why: str) -> None:
        if self._heard.pop(server, None):
            log.warning("%s has failed: %s", server, why)
        self._planner.forget(server)

    def _post(self, server: str, message: Heartbeat) -> None:
        try:
            if post := self._posts.get(server):
                post(message)
        except LinkError as error:  # which has ended that link, so that it is made anew
            self._lose(server, str(error))

    # Heartbeats.

    async def _notice_silence(self) -> None:
        """It counts its own looks and not time, so that it blames nobody for its own pause."""
        while True:
            await asyncio.sleep(HEARTBEAT_S)
            self._silences.update(self._heard.keys())
            for server in list(self._heard):
                if self._silences[server] > timing().failover_s / HEARTBEAT_S:
                    self._lose(server, f"it has not reported for {timing().failover_s} s")

    async def _beat(self) -> None:
        counting = self._state.roster.at("serving", "draining")
        await self._reported.until(lambda: self._heard.keys() >= set(counting), HEARTBEAT_S / 2)
        while True:
            self._find_stragglers()
            self._make_a_plan()
            heartbeat = self._heartbeat()
            for server in list(self._posts):
                self._post(server, heartbeat)
            await asyncio.sleep(HEARTBEAT_S)

    async def _preside(self) -> None:
        """Writes its strength to the log while it misses enough servers for them to elect."""
        while True:
            await asyncio.sleep(HEARTBEAT_S)
            counting = self._state.roster.at("serving", "draining")
            # Well before it gives those up, because they give it up at the same time.
            group = [name for name in counting if name in self._heard and self._silences[name] < 3]
            if len(counting) - len(group) > 1 and len(group) > 1 and self._is_fit():
                await self._reader.append(Preside(self._election, *strength(self._state, group)))
                await asyncio.sleep(timing().failover_s / 3 - HEARTBEAT_S)

    def _is_fit(self) -> bool:
        commits = self._commits.unanswered_s < timing().failover_s
        is_quick = self._name not in self._stragglers.causes and not self._echoes.blame_own_link
        is_sound = not self._state.roster.is_outvoted(self._name)
        return self._reader.ready and commits and is_quick and is_sound and self._closes_rounds()

    def _able(self) -> list[str]:
        roster = self._state.roster
        live = filter(self._heard.__contains__, roster.at("serving"))
        return [s for s in live if self._heard[s].health.ready and not roster.is_outvoted(s)]

    def _make_a_plan(self) -> None:
        if self._echoes.are_held_up:  # it would make itself everybody's home
            return
        able = [name for name in self._able() if name not in self._stragglers.causes]
        quick = [name for name in able if name not in self._stragglers.late_s] or able
        thin = [name for name, cause in self._stragglers.only_named.items() if cause == "edge"]
        self._plan = self._planner.make(self._state, quick, thin, now_s())

    def _find_stragglers(self) -> None:
        before, step_s = self._stragglers.causes, self._plan.step_s * self._planner.is_timed
        verdict = self._judge.judge(able := self._able(), step_s, now_s(), self._stragglers.late_s)
        able = [name for name in able if name not in verdict.causes]
        late_s = self._echoes.beat(able, self._state.roster.machines, verdict.step_s)
        self._stragglers = replace(verdict, late_s=late_s)
        for name, cause in self._stragglers.causes.items():
            if name not in before:
                log.warning("%s is slow, and is spared work, because %s", name, SYMPTOMS[cause])
        for name in before:
            if name not in self._stragglers.causes:
                log.info("%s no longer counts as slow", name)

    def _heartbeat(self) -> Heartbeat:
        state, heard = self._state, self._heard
        live = filter(heard.__contains__, state.roster.ring if self.hears_others else ())
        return Heartbeat(
            is_fit=self._is_fit(),
            servers={name: heard[name].health for name in live},
            position=state.position,
            chain_hash=state.chain_hash,
            addresses=state.roster.addresses,
            facts_hash=self._archive.facts_hash,
            absences=self._attendance.absences,
            plan=self._plan,
            pruned=state.pruned,
            stragglers=self._stragglers,
            number=self._echoes.beats,
            is_doubtful=self._echoes.are_held_up or self._echoes.blame_own_link,
        )
