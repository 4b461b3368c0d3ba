"""Decides when a fork begins a pass whose activations are still arriving.

A *head start* is only a cache. An idle fork is told how much has arrived, computes the trunk's
first layer that far, and waits for its next order as always. It stays idle meanwhile, so any other
pass may take it, and the work is then done again. So an upload that stalls holds no workspace and
no core, and nothing needs a timeout.

A head start fixes the version that the pass reads, and a step should read as new a one as it can.
So it begins only when the rest of the activations is about to arrive.
"""

from collections.abc import Callable

from splitledger.protocol.models import Buffer

ABOUT_TO_ARRIVE_S = 0.006  # about what a first layer takes, if it is light enough to hide
_STALLED_S = 0.05  # after which another head start may have the fork
_MOST_WORDS = 8  # each wakes the fork


class HeadStart:
    def __init__(self, number: int, size_bytes: int, weights: Callable[[], Buffer]) -> None:
        self.number, self.size_bytes, self.told_bytes = number, size_bytes, 0
        self.served: Buffer | None = None  # once it has begun
        self._weights: Callable[[], Buffer] | None = weights  # until then, or until it has ended
        self._first: tuple[float, int] | None = None  # when it first heard, and of how many bytes
        self._until_s = 0.0

    def is_worth_telling(self, arrived_bytes: int, now_s: float) -> bool:
        first_s, first_bytes = self._first = self._first or (now_s, arrived_bytes)
        left_bytes = self.size_bytes - arrived_bytes
        if not left_bytes or arrived_bytes - self.told_bytes < self.size_bytes / _MOST_WORDS:
            return False
        is_near = left_bytes * (now_s - first_s) < ABOUT_TO_ARRIVE_S * (arrived_bytes - first_bytes)
        return self.served is not None or (is_near and self._weights is not None)

    def begin(self, now_s: float) -> Buffer:
        """Returns the weights."""
        assert self._weights
        self.served, self._weights, self._until_s = self._weights(), None, now_s + _STALLED_S
        return self.served

    def is_over(self, now_s: float) -> bool:
        return now_s >= self._until_s

    def end(self, served: Buffer, size_bytes: int) -> int:
        """Returns its number if it is of use to such a pass, and otherwise 0."""
        is_of_use = self.served is served and self.size_bytes == size_bytes
        self.served, self._weights, self._until_s = None, None, 0.0
        return self.number if is_of_use else 0
