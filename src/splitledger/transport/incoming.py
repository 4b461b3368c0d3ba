"""The end of a pool that receives. `pieces.h` puts each piece straight into its payload's memory.

A lane waits at a piece whose payload is expected but has no memory yet. Any other piece is of a
pass that has been given up, and is dropped. The thread drops those even if it has no payload, or
they would lie in the kernel's memory, outside any budget, for as long as the lanes are open.

Between turns the thread tells each payload's `Arriving` how much has come. That may compute, but
for only half of the time, as the bytes come first. The pass does whatever is left.
"""

import contextlib
import itertools
import time
from collections.abc import Callable
from dataclasses import dataclass

from splitledger.config.timing import KEEPALIVE_S, SERVER_SILENCE_S, timing
from splitledger.protocol.models import Arriving
from splitledger.protocol.pieces import BLOCK_BYTES
from splitledger.protocol.ports import LinkError
from splitledger.transport import session
from splitledger.transport.channel import TlsChannel
from splitledger.transport.pools import TURN_S, LaneFacts, Payload, TlsPool
from splitledger.transport.tls import TlsSocket
from splitledger.transport.tuning import Tuning

_TELL_BYTES = 2 << 20  # `Arriving` is told of this much more at a time, or of up to twice as much
_MISSING, _BEGUN = 0, 1  # marks, as in `pieces.h`
_DROPPED = bytearray(), bytearray(), -1, 0  # stands for the payload of a ticket that has none


@dataclass(eq=False)
class _Coming(Payload):
    serial: int
    marks: bytearray  # of its blocks
    arriving: Arriving | None
    told_bytes: int = 0

    @property
    def whole_bytes(self) -> int:
        """How many of its first bytes have all come."""
        gaps = [at for mark in (_MISSING, _BEGUN) if (at := self.marks.find(mark)) >= 0]
        return min(gaps) * BLOCK_BYTES if gaps else len(self.memory)

    @property
    def as_given(self) -> tuple[int, memoryview, bytearray, int, int]:
        """Its last field is how many whole bytes end a turn."""
        size_bytes = len(self.memory)
        more_bytes = self.whole_bytes + _TELL_BYTES if self.arriving else size_bytes
        return self.ticket, self.memory, self.marks, self.serial, min(more_bytes, size_bytes)


class Incoming(TlsPool[_Coming]):
    def __init__(
        self, is_trusted: Callable[[TlsChannel], bool], is_expected: Callable[[int], bool]
    ) -> None:
        super().__init__(is_trusted)
        self._is_expected = is_expected
        self._serials = itertools.count(1)
        self._held_for: set[int] = set()
        self._opened_s = self._awaited_s = self._may_tell_s = time.monotonic()
        self._tunings: list[Tuning] = []
        self._has_strays = False  # pieces that came while it had no payload

    async def receive(
        self, ticket: int, into: memoryview, arriving: Arriving | None = None
    ) -> None:
        if any(each.ticket == ticket for each in self._payloads):
            raise LinkError("two passes have been given one ticket")
        marks, self._awaited_s = bytearray(-(-into.nbytes // BLOCK_BYTES)), time.monotonic()
        payload = _Coming(ticket, into.cast("B"), next(self._serials), marks, arriving)
        try:
            await self._move(payload)
        finally:
            payload.arriving = None  # which keeps the memory alive

    def _add(self, channel: TlsChannel, connection: TlsSocket) -> None:
        connection.tuning.open_window()
        self._tunings.append(connection.tuning)
        self._awaited_s = time.monotonic()

    def _keep_alive(self) -> None:
        """Has the thread read what has piled up, so that the lanes have room."""
        with contextlib.suppress(OSError, ValueError):  # a lane that has just been closed
            if not self._payloads and sum(e.unread_bytes for e in self._tunings) > BLOCK_BYTES:
                self._has_strays = True
                self._wake()

    def _has_chores(self) -> bool:
        return self._has_strays

    def _take_turn(self, payloads: list[_Coming]) -> list[_Coming]:
        # In this order, as a pass may begin to receive, and so expect no more, at any moment.
        unexpected = {ticket for ticket in self._held_for if not self._is_expected(ticket)}
        unwanted = unexpected - {each.ticket for each in self._payloads}
        given = *(each.as_given for each in payloads), *((each, *_DROPPED) for each in unwanted)
        began_s = time.monotonic()
        with self._lanes_lock:
            told = session.compiled().gather(self._sessions, given, self._bell, TURN_S)
        lanes = self._heed(told)
        self._held_for = {lane.held_for for lane in lanes if lane.held_for >= 0}
        self._require_heard(lanes, began_s, is_awaited=bool(payloads))
        self._has_strays = not payloads and (
            any(lane.moved_s > began_s - timing().silence_s for lane in lanes)
            or not all(map(self._is_expected, self._held_for))
        )
        if not (ended := [each for each in payloads if each.whole_bytes == len(each.memory)]):
            self._tell(payloads)
        return ended + [each for each in payloads if each.error]

    def _tell(self, payloads: list[_Coming]) -> None:
        if (began_s := time.monotonic()) < self._may_tell_s:
            return
        for payload in payloads:
            whole_bytes = min(payload.whole_bytes, payload.told_bytes + 2 * _TELL_BYTES)
            if payload.arriving and whole_bytes > payload.told_bytes:
                payload.told_bytes = whole_bytes
                try:
                    payload.arriving(whole_bytes)
                except Exception as error:  # which is that pass's alone
                    payload.error = error
        self._may_tell_s = 2 * time.monotonic() - began_s

    def _require_heard(self, lanes: list[LaneFacts], at_s: float, is_awaited: bool = True) -> None:
        """A lane that is cut loses its pieces without a word, while the others' keepalives go on.

        On a thin link keepalives are lost beside a payload, so no lane is judged while one moves.
        `at_s` is from before the turn, so a node that was itself paused blames nobody.
        """
        most_keepalives = (at_s - self._opened_s + SERVER_SILENCE_S) / KEEPALIVE_S
        if max(lane.keepalives for lane in lanes) > most_keepalives:
            raise OSError("nothing but keepalives")
        silence_s = timing().silence_s
        still_s = at_s - max(self._awaited_s, *(lane.moved_s for lane in lanes))
        if still_s < silence_s or not is_awaited:
            return
        listening = [lane for lane in lanes if lane.held_for < 0]
        silences_s = [at_s - max(lane.heard_s, self._opened_s) for lane in listening]
        if len(listening) == len(lanes) and min(silences_s) > silence_s:
            # The peer may only be paused, which is borne as long as in its conversations.
            self._awaited_s = at_s
            if min(silences_s) > self._channels[0].patience_s + silence_s:
                raise OSError("they have all been silent")
        elif min(still_s, max(silences_s, default=0.0)) > 2 * silence_s:
            raise OSError("one of them has been silent")
