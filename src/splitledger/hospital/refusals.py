"""Says why a hospital saves no step, so that it never tries for ever in silence."""

import collections
from collections.abc import Callable

from splitledger.errors import FatalError
from splitledger.hospital.lanes import Lanes
from splitledger.hospital.overruns import Overruns
from splitledger.protocol.entries import Refused
from splitledger.protocol.steps import Reason
from splitledger.system.concurrency import Signal, Waits, now_s

NON_FINITE_TRIES = 3
_REMEMBERED = 8  # refusals in a row
_UNDER_WAY = "none has been refused, and the next is under way or queued"


class UntrainableError(FatalError):
    """A batch keeps giving NaN or infinity, because of its studies or of diverged weights."""

    def __init__(self, batch: int) -> None:
        super().__init__(
            f"Batch {batch} gave a non-finite loss or gradient {NON_FINITE_TRIES} times."
        )
        self.batch = batch


class Refusals:
    def __init__(self, changed: Signal, waits: Waits, overruns: Overruns) -> None:
        self._overruns = overruns
        self._changed = changed
        self._waits = waits
        self._saved = 0
        self._in_a_row: collections.deque[Reason] = collections.deque(maxlen=_REMEMBERED)
        self._non_finite: collections.Counter[int] = collections.Counter()  # by batch

    def note_saved(self) -> None:
        self._saved += 1
        self._in_a_row.clear()

    def note_refused(self, refused: Refused) -> None:
        """Stops the hospital if a batch cannot be trained."""
        self._in_a_row.append(refused.reason)
        if refused.reason == "non-finite":
            batch = refused.step.batch
            self._non_finite[batch] += 1
            if self._non_finite[batch] == NON_FINITE_TRIES:
                raise UntrainableError(batch)

    async def keep_telling(self, is_training: Callable[[], bool], lanes: Lanes) -> None:
        """Many short waits and a few refusals can add up to a long time without a saved step.

        The time that a step's payloads need on a thin link is work, and no wait.
        """

        def has_saved() -> bool:
            return self._saved != saved

        def has_moved_on() -> bool:
            return has_saved() or not is_training()

        saved, quiet_until_s = self._saved, now_s() + Waits.NOTICE_S
        while True:
            if self._saved != saved:  # the time spent catching up or paused counts too
                saved, quiet_until_s = self._saved, now_s() + Waits.NOTICE_S + lanes.crossing_s
            await self._changed.until(is_training)
            if not await self._changed.until(has_moved_on, quiet_until_s - now_s()):
                # The wait outlasts a pause, as a new one would not be told for some seconds.
                with self._waits.on(lambda: self._words() if is_training() else ""):
                    await self._changed.until(has_saved)

    def _words(self) -> str:
        if not self._in_a_row:
            return f"a step to be saved ({_UNDER_WAY})"
        reason = collections.Counter(self._in_a_row).most_common(1)[0][0]
        return f"a step that is not refused ({reason}{self._fix_for(reason)})"

    def _fix_for(self, reason: Reason) -> str:
        if reason == "lease-expired" and (advice := self._overruns.advice):
            return f": {advice}"
        if reason == "hospital-silent":
            return (
                ": this hospital is slow to answer a server that is short of memory. Raise "
                "`trunk_memory_mib` or `timing.reclaim_s` in every job file"
            )
        if reason == "model-failed":
            return ": the trunk fails on this batch, and the servers' logs say why"
        if reason == "miscomputed":
            return ": the trunk servers differ in their results, and `status` names them"
        return ""
