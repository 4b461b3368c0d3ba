"""A server's end of its link to the coordinator.

The coordinator dials, and the conversation lasts as long as both do. The server *reports* whenever
it has an entry to propose, and at least once a heartbeat. So a new coordinator needs no handover.
"""

import asyncio
import logging
import math
from collections.abc import Callable, Collection
from dataclasses import dataclass

from splitledger.config.timing import (
    FEW_STEPS,
    GRACE_S,
    HEARTBEAT_S,
    HERE_S,
    REPORT_S_A_SERVER,
    timing,
)
from splitledger.errors import FatalError
from splitledger.protocol.entries import Save, Seal
from splitledger.protocol.messages import Attach, Delays, Health, Heartbeat, Message, Report, Work
from splitledger.protocol.ports import Channel, DeclinedError, LinkError
from splitledger.system.concurrency import Ration, Signal, now_s, race
from splitledger.trunk.coordination.attendance import Attendance
from splitledger.trunk.log.archive import Archive
from splitledger.trunk.log.comparing import OtherLogError
from splitledger.trunk.log.reader import LogReader
from splitledger.trunk.membership.peers import Peers

log = logging.getLogger(__name__)

_REPORTS_OF_A_STEP = 2  # for its `Save` and its `Seal`


@dataclass
class Attachment:
    _archive: Archive
    _reader: LogReader
    _peers: Peers
    _attendance: Attendance
    _work: Callable[[], Work] = Work
    _has_room: Callable[[], bool] = lambda: True  # on its disk
    _delays: Callable[[], Delays] = Delays
    _advise_the_ledger: Callable[[int, Collection[str]], None] = lambda *_: None

    def __post_init__(self) -> None:
        self._election = 0
        # For so long its steps outlast a loss of touch. Large sums that fill a disk can hold the
        # ledger up for seconds, and to compute and store them again would only fill it further.
        self.patience_s = 0.0
        self._followed_s = -math.inf  # at the last heartbeat that found it in touch
        self._echo = 0  # the number of the last heartbeat
        self._link: object | None = None  # stands for the present conversation
        self._in_touch_until_s = self._led_s = -math.inf
        self.beat_s = self.fit_s = -math.inf  # when the last heartbeat came, and the last fit one
        self._entries: dict[Save | Seal, None] = {}
        self._to_read: tuple[Heartbeat, float] | None = None  # one that was ahead of us, and when
        self._delays_due_s = -math.inf
        self._has_compared = False  # its log with a coordinator's, since it was last out of touch
        self._has_news = False
        self._news = Signal()

    @property
    def is_led(self) -> bool:
        """It has a coordinator that hears it, and is fit for the work."""
        return now_s() - self._led_s < timing().failover_s

    @property
    def doubts(self) -> bool:
        """It is not led, or soon will not be: servers' last heartbeats came at different times."""
        return now_s() - self._led_s > timing().failover_s - 2 * HEARTBEAT_S

    @property
    def is_in_touch(self) -> bool:
        """With the ledger and a coordinator. It outlasts an election, so that hospitals stay."""
        return self._reader.ready and self._is_in_step

    @property
    def can_finish_steps(self) -> bool:
        """A step needs no write of this server's log, so a slow disk only holds new steps back."""
        is_patient = now_s() < self._followed_s + self.patience_s and self._reader.would_follow
        return self._is_following or is_patient

    @property
    def _is_following(self) -> bool:
        return self._reader.is_following and self._is_in_step

    @property
    def _is_in_step(self) -> bool:
        """With a coordinator that hears it."""
        if self._reader.has_closed_log:
            return True  # there is none
        is_behind = self._to_read and self._archive.state.position < self._to_read[0].position
        lags = self._to_read and is_behind and now_s() - self._to_read[1] > GRACE_S
        is_heard = self._has_compared and now_s() < self._in_touch_until_s
        return is_heard and not lags

    def hand_in(self, entry: Save | Seal) -> None:
        """For the next group commit. It may be lost on the way, or land at any later time."""
        self._entries[entry] = None
        self.report_soon()

    def expect_a_call(self) -> None:
        """Limits the wait for a new coordinator, as this server may be cut off from that one."""
        if self._election < self._archive.state.elections:
            self._in_touch_until_s = min(self._in_touch_until_s, now_s() + timing().failover_s)

    def report_soon(self) -> None:
        self._has_news = True
        self._news.notify()

    async def answer(self, channel: Channel, attach: Attach) -> None:
        async def hear() -> Message:
            """Times out, so that a server that can send but not receive stops being ready."""
            async with asyncio.timeout(timing().silence_s):
                return await channel.receive_any()

        async def listen() -> None:
            while isinstance(message := await hear(), Heartbeat):
                if attach.election == self._election:  # or a deposed one would unseat its successor
                    self.take(channel.peer, message)

        if attach.generation != self._archive.generation.number:
            raise DeclinedError("not-ready")
        try:
            await race(self.report_to(channel.peer, attach.election, channel.post), listen())
        except OtherLogError as error:
            self._has_compared, self._to_read = False, None
            self._reader.comparisons.doubt(channel.peer, error)
            raise DeclinedError("forked") from None
        raise LinkError(f"{channel.peer} violates the protocol")

    async def report_to(
        self, coordinator: str, election: int, post: Callable[[Report], None]
    ) -> None:
        """Until a later link takes this one's place."""
        # A coordinator that has not read of its successor must not cut that one's link here.
        # That holds while the successor is unfit too, as a stalled ledger makes every one so.
        is_heard = now_s() - self.beat_s < timing().failover_s
        is_bound = self._link and (is_heard or coordinator == self._peers.name)
        if election < max(self._archive.state.elections, self._election if is_bound else 0):
            raise DeclinedError("fenced")
        if election != self._election:
            log.info("is coordinated by %s, since election %d", coordinator, election)
        self._election, self._link, self._echo = election, (link := object()), 0
        ration = Ration(_REPORTS_OF_A_STEP * FEW_STEPS)
        try:
            while self._link is link:
                post(self._report())
                await self._news.until(lambda: self._has_news, HEARTBEAT_S)
                await ration.take(REPORT_S_A_SERVER * len(self._peers.ready))
            raise DeclinedError("fenced")
        finally:
            if self._link is link:
                self._link, self._led_s = None, -math.inf
                if coordinator == self._peers.name:  # and its successor has not dialled it yet
                    self._lose_touch_soon()

    def take(self, coordinator: str, message: Heartbeat) -> None:
        self.beat_s, self._echo = now_s(), message.number
        if now_s() >= self._in_touch_until_s:
            self._has_compared, self._to_read = False, None
        self._compare_logs(coordinator, message)
        if self._peers.name not in message.servers:  # its reports are late, or lost
            self._lose_touch_soon()
        else:
            self._in_touch_until_s = now_s() + timing().out_of_touch_s
            self._led_s = now_s() if message.is_fit else -math.inf
            self.fit_s = max(self.fit_s, self._led_s)
            if not message.is_doubtful:  # or hospitals would be sent away from healthy servers
                self._peers.note(coordinator, message)
            self._attendance.learn(message.absences)
            self._advise_the_ledger(message.position, message.stragglers.causes)
        if self.patience_s and self._is_following:
            self._followed_s = now_s()

    def _compare_logs(self, coordinator: str, heartbeat: Heartbeat) -> None:
        """This is where the servers of an open job notice that their logs differ."""
        archive = self._archive
        due, _ = self._to_read = self._to_read or (heartbeat, now_s())
        if archive.state.position < due.position:
            return
        if archive.chain_hash_at(due.position) != due.chain_hash:
            raise OtherLogError(
                f"{coordinator} and this server have read different logs by position "
                f"{due.position}, so the ledger has lost more disks than it can survive. Keep this "
                'server\'s state folder, and see "Recover the ledger" in the runbook.'
            )
        if due.facts_hash and archive.facts_hash_at(due.position) not in (None, due.facts_hash):
            raise FatalError(
                f"{coordinator} and this server have drawn different facts from the same log by "
                f"position {due.position}, so one of them is wrong. Stop the run, keep both state "
                'folders, and see "Servers that disagree" in the runbook.'
            )
        self._has_compared = True
        self._to_read = None if due is heartbeat else (heartbeat, now_s())

    def _lose_touch_soon(self) -> None:
        """Silence may be an election, but now the fault seems to be here."""
        self._in_touch_until_s = min(self._in_touch_until_s, now_s() + GRACE_S)
        self._led_s = -math.inf

    def _report(self) -> Report:
        archive, ready = self._archive, self._reader.ready
        entries, self._entries, self._has_news = list(self._entries), {}, False
        if are_delays_due := now_s() >= self._delays_due_s:
            self._delays_due_s = now_s() + HEARTBEAT_S / 2
        departures = self._attendance.roll.departures if are_delays_due else None
        return Report(
            Health(archive.durable, ready, self._has_room(), self._peers.clock),
            entries=entries,
            hospitals=self._attendance.lately_here(HERE_S),
            absences=self._attendance.absences,
            present=[*self._attendance.roll.present],
            stopped=[*self._attendance.roll.stopped],
            departures=departures.shifted(-now_s()) if departures else None,
            work=self._work() if are_delays_due else None,
            delays=self._delays() if are_delays_due else None,
            echo=self._echo,
        )
