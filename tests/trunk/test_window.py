"""A job's process finds its own log in the shared ledger, and nothing else."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from dataclasses import dataclass

import pytest

from splitledger.protocol.entries import encode
from splitledger.protocol.notices import Close
from splitledger.protocol.ports import LedgerUnavailableError, TrimmedError
from splitledger.protocol.release import QUEUE
from splitledger.protocol.turns import FIRST_TURN, TAIL, Turn, labelled
from splitledger.trunk.log.window import Window
from tests.notices import FIRST, notice

RUN = "a" * 12
CLOSE = labelled(QUEUE, encode(notice("trunk-0", Close(RUN, 1))))
A, B, LATE, C = (labelled(RUN, entry) for entry in (b"a", b"b", b"late", b"c"))
VALUES = [b"the first job's", A, b"another's", B, CLOSE, LATE, b"an Open", C]
ONE, TWO = Turn(1, 0), Turn(7, 3)


@dataclass
class Listed:
    """A ledger that has these values."""

    values: list[bytes]
    trimmed: int = 0

    async def end(self) -> int:
        return len(self.values)

    async def follow(self, after: int) -> AsyncIterator[list[bytes]]:
        if after < self.trimmed:
            raise TrimmedError(self.trimmed)
        for start in range(after, len(self.values), 3):
            yield self.values[start : start + 3]
        await asyncio.Event().wait()


def read(window: Window, after: int) -> list[bytes]:
    async def follow() -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(0):  # which ends it as soon as it has to wait
                async for entries in window.follow(after):
                    log.extend(entries)

    log: list[bytes] = []
    asyncio.run(follow())
    return log


@pytest.mark.parametrize("after", range(5))
def test_a_log_goes_on_from_one_turn_to_the_next(after: int) -> None:
    window = Window(Listed(VALUES), RUN, RUN, [Turn(1, 0, 3), TWO], 2, int)
    assert read(window, after) == [b"a", b"", b"b", b"c"][after:]


@pytest.mark.parametrize("after", range(6))
def test_a_process_never_reads_past_its_turn_although_its_copied_log_is_longer(after: int) -> None:
    window = Window(Listed(VALUES), RUN, RUN, [ONE], 1, lambda: 2)
    assert read(window, after) == [b"a", b"", b"b"][after:]
    with pytest.raises(LedgerUnavailableError):
        asyncio.run(window.append(b"d"))


def test_a_trimmed_stretch_counts_as_the_jobs_only_once_serve_has_read_it() -> None:
    with pytest.raises(LedgerUnavailableError):
        read(Window(Listed(VALUES, trimmed=5), RUN, RUN, [ONE], 1, lambda: 4), after=4)
    with pytest.raises(TrimmedError, match="3"):
        read(Window(Listed(VALUES, trimmed=4), RUN, RUN, [ONE], 1, lambda: 4), after=0)


def test_a_log_of_release_0_2_0_goes_on_from_its_carried_tail() -> None:
    ledger = Listed([labelled(TAIL, encode([b"x", b"y"])), b"an Open", C])
    window = Window(ledger, RUN, RUN, [Turn(0, 10, 12, is_tail=True), Turn(2, 12)], 1, int)
    assert read(window, 11) == [b"y", b"c"]
    with pytest.raises(TrimmedError, match="10"):
        read(window, 9)


@pytest.mark.parametrize("is_old", [False, True])
def test_a_first_job_of_release_0_2_0_has_the_log_that_a_server_of_that_release_reads(
    is_old: bool,
) -> None:
    window = Window(Listed(VALUES), FIRST, "", [FIRST_TURN], 0, int, is_of_an_old_run=is_old)
    assert read(window, 0)[:3] == [VALUES[0], A if is_old else b"", VALUES[2]]
