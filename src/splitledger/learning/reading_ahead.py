"""Reads a hospital's next batch before its step begins.

A batch depends on no weight, so reading it puts no further step in flight. The batch is only a
cache: a step that wants another one, or whose batch could not be read, reads for itself.
"""

import contextlib
import functools
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from typing import Generic, TypeVar

T = TypeVar("T")
Later = Callable[[Callable[[], None]], object]  # has another thread call a function

KEPT_S = 60  # so that after a pause the studies are as they are then


class ReadingAhead(Generic[T]):
    """Any number of threads may share it."""

    def __init__(self, read: Callable[[int], T], batches: int) -> None:
        self._read, self._batches = read, batches
        self.later: Later | None = None  # without which nothing is read ahead
        self._lock = threading.Lock()
        self._next = 0  # after all that have been taken
        self._coming: tuple[Future[T | None], float] | None = None  # that batch, and since when

    def take(self, batch: int) -> T:
        with self._lock:
            coming = self._coming if batch == self._next else None
            if batch >= self._next:
                self._next, self._coming = batch + 1, None
        # One that is not being read yet may be waiting for this very thread.
        is_of_use = coming and not coming[0].cancel() and time.monotonic() < coming[1] + KEPT_S
        return (coming[0].result() if coming and is_of_use else None) or self._read(batch)

    def read_the_next(self) -> None:
        with self._lock:
            if self.later and not self._coming and self._next < self._batches:
                self._coming = Future(), time.monotonic()
                self.later(functools.partial(self._fill, self._coming[0], self._next))

    def _fill(self, future: Future[T | None], batch: int) -> None:
        if future.set_running_or_notify_cancel():
            read = None
            with contextlib.suppress(BaseException):  # which the step will meet, and can report
                read = self._read(batch)
            future.set_result(read)
