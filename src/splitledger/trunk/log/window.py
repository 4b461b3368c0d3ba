"""One job's view of the alliance's ledger, in which it finds only its own log.

`protocol/turns.py` has the arithmetic. The one danger is to read past the end of a turn without
seeing its `Close`, as what follows belongs to no turn, or to one with another constant. A log that
was copied from other servers may already be past it. So a window enters an open turn only at a
place that is known to be inside, and reads every entry from there on.
"""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, Callable, Collection, Sequence

import msgspec

from splitledger.protocol.entries import NO_OP, encode
from splitledger.protocol.messages import RaftRole
from splitledger.protocol.notices import decode_notice, ends_turn
from splitledger.protocol.ports import Ledger, LedgerGapError, LedgerUnavailableError, TrimmedError
from splitledger.protocol.release import QUEUE
from splitledger.protocol.turns import ARCHIVED, Turn, labelled, unlabelled


class Window:
    """Implements `Ledger`."""

    def __init__(
        self,
        ledger: Ledger,
        run: str,
        label: str,
        turns: Sequence[Turn],
        last_turn: int,
        open_through: Callable[[], int],
        is_of_an_old_run: bool = False,
    ) -> None:
        """`open_through` says how far `serve` has read the ledger without the last turn ending."""
        self._ledger, self._run, self._label = ledger, run, label
        self._turns, self._last_turn, self._open_through = turns, last_turn, open_through
        self._is_of_an_old_run = is_of_an_old_run
        self._inside = 0  # a position in the ledger
        self._has_ended = False

    async def append(self, proposal: bytes) -> int:
        """An entry that lands after the turn's end gets a position that is never read."""
        if self._has_ended or not self._turns or self._turns[-1].end is not None:
            raise LedgerUnavailableError("the job's turn has ended")
        return self._turns[-1].in_log(await self._ledger.append(labelled(self._label, proposal)))

    async def trim(self, through: int) -> None:
        """Only `serve` knows what the other logs still need."""
        await self._ledger.append(labelled(ARCHIVED, encode((self._run, through))))

    def heed(self, position: int, slow: Collection[str]) -> None:
        self._ledger.heed(self._turns[-1].in_ledger(position) if self._turns else 0, slow)

    async def raft_roles(self) -> dict[str, RaftRole]:
        return await self._ledger.raft_roles()

    async def follow(self, after: int) -> AsyncGenerator[list[bytes], None]:
        for turn in self._turns:
            if not turn.goes_beyond(after):
                continue
            if after < turn.base:
                raise TrimmedError(turn.base)
            reading = self._open(turn, after) if turn.end is None else self._closed(turn, after)
            async with contextlib.aclosing(reading):
                async for entries in reading:
                    after += len(entries)
                    yield entries
        self._has_ended = True
        await asyncio.Event().wait()

    async def _closed(self, turn: Turn, after: int) -> AsyncGenerator[list[bytes], None]:
        assert turn.end is not None
        try:
            async with contextlib.aclosing(self._ledger.follow(turn.in_ledger(after))) as batches:
                async for values in batches:
                    if turn.is_tail:
                        tail = msgspec.msgpack.decode(unlabelled(values[0])[1], type=list[bytes])
                        yield tail[after - turn.base :]
                        return
                    yield [self._entry_in(value, turn) for value in values[: turn.end - after]]
                    if (after := after + len(values)) >= turn.end:
                        return
        except TrimmedError as trimmed:
            through = turn.end if turn.is_tail else min(turn.end, turn.in_log(trimmed.through))
            raise TrimmedError(through) from None

    async def _open(self, turn: Turn, after: int) -> AsyncGenerator[list[bytes], None]:
        wanted = turn.in_ledger(after)
        position = self._inside_up_to(wanted)
        try:
            async with contextlib.aclosing(self._ledger.follow(position)) as batches:
                async for values in batches:
                    end = next((at for at, value in enumerate(values) if self._ends(value)), None)
                    new = values[max(0, wanted - position) : end]
                    position += len(values[:end])
                    self._inside = max(self._inside, position)
                    if new:
                        yield [self._entry_in(value, turn) for value in new]
                    if end is not None:
                        return
        except TrimmedError as trimmed:
            if self._inside_up_to(trimmed.through) < trimmed.through:
                raise LedgerGapError("the job's turn may have ended") from None
            raise TrimmedError(turn.in_log(trimmed.through)) from None

    def _inside_up_to(self, wanted: int) -> int:
        """Returns the furthest position, up to this one, that is known to be in the open turn."""
        if self._inside < wanted:
            self._inside = max(self._inside, self._turns[-1].opened_at, self._open_through())
        return min(wanted, self._inside)

    def _ends(self, value: bytes) -> bool:
        label, content = unlabelled(value)
        notice = decode_notice(content) if label == QUEUE else None
        return notice is not None and ends_turn(notice.statement, self._run, self._last_turn)

    def _entry_in(self, value: bytes, turn: Turn) -> bytes:
        # During an upgrade, release 0.2.0 reads the first turn too, and it knows of no labels.
        if self._is_of_an_old_run and not self._label and turn.opened_at == turn.base:
            return value
        label, entry = unlabelled(value)
        return entry if label == self._label else NO_OP
