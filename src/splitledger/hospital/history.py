"""A hospital's history: which steps it submitted, and the one outcome of each.

An outcome is told only of a step that is *open*, and closes it. The store keeps the open steps and
the lines together, all or nothing, and apart from the state folder. So the feed may be heard again
from any point, after any loss of that folder, and nothing is told twice. Nothing is left out, as
the hospital waits for `sync` before a step leaves, and before a checkpoint passes over a fact.

A checkpoint from the mirror or from a backup may be past some open steps. The whole feed is then
read once more for their outcomes.

It also keeps the log's chain hash at the last fact that it heard. So a hospital stops at a log that
contradicts its history, whatever has become of its state folder.
"""

import contextlib
import itertools
import logging
import time
from typing import Literal

import msgspec

from splitledger.protocol.entries import Fact, Joined, Refused, Retired, Save, Saved, encode
from splitledger.protocol.messages import Follow, Item
from splitledger.protocol.ports import HistoryLine, HistoryStore
from splitledger.protocol.steps import MOST_NUMBER, Reason, Step, StepId
from splitledger.system.clock import set_ahead_s
from splitledger.system.concurrency import Signal

log = logging.getLogger(__name__)

_decode = msgspec.msgpack.Decoder(tuple[str, list[Step], tuple[int, bytes]]).decode
_UNKNOWN_BATCH = MOST_NUMBER  # of a step that only its line tells of


class History:
    def __init__(self, run: str, store: HistoryStore) -> None:
        self._run = run
        self._store = store
        self.open: list[Step] = []  # submitted, and with no outcome yet
        self._oldest = StepId("", 0, 0)  # that its checkpoint had as undecided when it started
        self._seen = 0, b""  # a position in the log, and its chain hash
        self._unwritten: list[HistoryLine] = []
        self._written = self._wanted = 0  # lines, since it started
        self._changed = Signal()

    async def resume(self, oldest: StepId) -> None:
        """`oldest` is the checkpoint's oldest undecided step, from which the feed is heard."""
        stored = await self._store.resume()
        run, steps, seen = _decode(stored) if stored else (self._run, [], self._seen)
        self._seen = seen if run == self._run else self._seen
        own = [step for step in steps if (run, step.id.hospital) == (self._run, oldest.hospital)]
        self.open, self._oldest = own, oldest
        if self.is_behind:
            log.warning(
                "the history file is older than the state folder, so the outcome of step %s is "
                "looked up",
                own[0].id.local_text,
            )

    @property
    def is_behind(self) -> bool:
        """Whether the outcome of an open step lies in the feed before the checkpoint."""
        return any(step.id < self._oldest for step in self.open)

    def note_place(self, item: Item | Follow) -> None:
        self._seen = max(self._seen, (item.position, item.chain_hash))

    def vouched(self, follow: Follow) -> Follow:
        """The same request, which only a server with the log of this history will answer."""
        return Follow(follow.heard, *self._seen) if self._seen[0] > follow.position else follow

    def is_of(self, feed: list[Item]) -> bool:
        """Whether a whole feed has the last fact that this history has heard of."""
        return not self._seen[0] or any((at.position, at.chain_hash) == self._seen for at in feed)

    def left_open(self, incarnation: int) -> tuple[Step, ...]:
        steps = (step for step in self.open if step.id.incarnation == incarnation)
        return tuple(itertools.takewhile(lambda step: step.batch != _UNKNOWN_BATCH, steps))

    def submitted(self, step: Step) -> None:
        self.open.append(step)
        self._add(step, "submitted")

    def hear(self, fact: Fact, is_from_the_start: bool = False) -> None:
        """The log names the steps that a fence refuses only if their own hospital has set it.

        A step before the checkpoint may have been saved, unless the feed is read from its start.
        """
        steps = {
            each.id: each for each in self.open if is_from_the_start or each.id >= self._oldest
        }
        match fact:
            case Saved(save=Save(step=step)) if step.id in steps:
                self.open.remove(steps[step.id])
                self._add(step, "saved")
            case Refused(step=step, reason=reason) if step.id in steps:
                self._refuse([steps[step.id]], reason)
            case Joined(incarnation=newer):
                self._refuse([s for s in steps.values() if s.id.incarnation < newer], "fenced")
            case Retired():
                self._refuse(list(steps.values()), "fenced")

    async def sync(self) -> None:
        """Returns once all that it has been told so far would survive a loss of power."""
        self._wanted = wanted = self._written + len(self._unwritten)
        self._changed.notify()
        await self._changed.until(lambda: self._written >= wanted)

    async def keep_writing(self) -> None:
        """Only when asked, so that an outcome shares a write with the submission that follows."""
        while True:
            await self._changed.until(lambda: self._wanted > self._written)
            lines = list(self._unwritten)
            await self._store.tell(lines, encode((self._run, self.open, self._seen)))
            del self._unwritten[: len(lines)]
            self._written += len(lines)
            self._changed.notify()

    def _refuse(self, steps: list[Step], reason: Reason) -> None:
        for step in steps:
            extra = {"step_id": step.id.text(self._run), "reason": reason}
            log.info("step %(step_id)s is refused: %(reason)s", extra, extra=extra)
            self.open.remove(step)
            self._add(step, "refused")

    def _add(self, step: Step, event: Literal["submitted", "saved", "refused"]) -> None:
        line = HistoryLine(time.time(), step.id.text(self._run), event, set_ahead_s())
        self._unwritten.append(line)


def caught_up(stored: bytes, lines: bytes) -> bytes:
    """The stored open steps, once these later lines of the history have opened and closed some."""
    run, steps, seen = _decode(stored) if stored else ("", [], (0, b""))
    still_open = {step.id: step for step in steps}
    for text in lines.splitlines():
        with contextlib.suppress(msgspec.DecodeError, ValueError):
            line = msgspec.json.decode(text, type=HistoryLine)
            its_run, hospital, incarnation, sequence = line.step_id.split("/")
            step = StepId(hospital, int(incarnation), int(sequence))
            if its_run != run:
                run, still_open, seen = its_run, {}, (0, b"")
            if line.event == "submitted":
                still_open.setdefault(step, Step(step, _UNKNOWN_BATCH))
            else:
                still_open.pop(step, None)
    return encode((run, list(still_open.values()), seen))
