"""A hospital's history: which steps it submitted, and what became of each.

A *memo* says how far the history has come and which steps are open, so that a restart reports no
outcome twice and leaves none out. It is kept beside the history and, against the loss of the disk,
in the trunk servers' memory. No decision rests on it: if both are lost, the last few outcomes may
be repeated, and steps that were open are fenced without being named.
"""

import logging
from typing import Literal

import msgspec

from splitledger.protocol.entries import encode
from splitledger.protocol.messages import Memo
from splitledger.protocol.ports import Diary
from splitledger.protocol.steps import Reason, Step

log = logging.getLogger(__name__)


class History:
    def __init__(self, run: str, diary: Diary) -> None:
        self._run = run
        self._diary = diary
        stored = diary.memo()
        self.memo = msgspec.msgpack.decode(stored, type=Memo) if stored else Memo()
        self._synced = Memo()

    async def synced_memo(self) -> Memo:
        """For the servers, once the lines that it covers would survive a loss of power."""
        if (memo := self.memo) != self._synced:
            await self._diary.sync()
            self._synced = memo
        return memo

    def left_open(self, incarnation: int) -> tuple[Step, ...]:
        return tuple(step for step in self.memo.open if step.id.incarnation == incarnation)

    def recall(self, memo: Memo) -> None:
        self.memo = self.memo.or_later(memo)

    def submitted(self, step: Step) -> None:
        earlier = (other for other in self.left_open(step.id.incarnation) if other.id < step.id)
        self.memo = Memo(self.memo.heard, (*earlier, step)[-64:])
        self._diary.tell(step.id.text(self._run), "submitted", encode(self.memo))

    def refused(self, fact_number: int, step: Step, reason: Reason) -> None:
        if fact_number >= self.memo.heard:
            extra = {"step_id": step.id.text(self._run), "reason": reason}
            log.info("step %(step_id)s is refused: %(reason)s", extra, extra=extra)
        self.decided(fact_number, step, "refused")

    def decided(self, fact_number: int, step: Step, outcome: Literal["saved", "refused"]) -> None:
        if fact_number >= self.memo.heard:
            still_open = tuple(other for other in self.memo.open if other.id != step.id)
            self.memo = Memo(fact_number + 1, still_open)
            self._diary.tell(step.id.text(self._run), outcome, encode(self.memo))
