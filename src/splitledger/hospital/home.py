"""A hospital's requests to its home server, which handles everything except passes.

Each request is tried until it works. When the home fails, `servers.py` picks another.
"""

import asyncio
import contextlib
import itertools
import math
from collections.abc import AsyncGenerator, Awaitable, Callable
from dataclasses import dataclass
from typing import TypeVar

from msgspec.structs import replace

from splitledger.config.timing import (
    ANSWER_S,
    NO_NEWS_S,
    RETRY_SOON_S,
    ROOM_EVERY_S,
    STRANDED_S,
    timing,
)
from splitledger.errors import ClosedError, FatalError, RetiredError
from splitledger.hospital.boundary import Boundary, NoRoomError
from splitledger.hospital.servers import Servers
from splitledger.protocol.entries import Join, Limit, Limited, NoScore, Part, Refuse, Score, Waive
from splitledger.protocol.messages import Follow, News, Stranded
from splitledger.protocol.ports import DeclinedError, LinkError
from splitledger.system.concurrency import Signal, Waits, now_s, race, stop

T = TypeVar("T")
Using = Callable[[str, Callable[[bytes | None], Awaitable[None]]], Awaitable[None]]  # `Measurement`


class LostVersionError(FatalError):
    """The servers cannot serve an old version of the trunk that this hospital needs."""


class PrunedError(LostVersionError):
    """That is because they have deleted its history."""


class ForkedError(FatalError):
    """The servers' log contradicts what this hospital was told."""


@dataclass
class HomeServer:
    _boundary: Boundary
    _servers: Servers
    _changed: Signal
    _waits: Waits
    _is_served: bool = False  # for the running job, so `serve` ends this process when that ends

    def __post_init__(self) -> None:
        self._stranded, self._stranded_until_s = "", -math.inf
        self.limit: Limit | None = None  # the hospital's, by the last news
        self.heard_s = -math.inf  # when that came

    def missing_machine(self) -> str:
        """What a server has lately said that it waits for, without which no step is saved."""
        return self._stranded if now_s() < self._stranded_until_s else ""

    async def news(self, follow: Follow) -> News:
        """Returns the next facts from whichever server answers."""
        told = list[News]()
        await self._pass_news_on(follow, told.append)
        return told[0]

    async def stay_for_news(self, follow: Follow) -> AsyncGenerator[News, None]:
        """Yields the next facts, and those that the same server tells of in the next second.

        The conversation has a task of its own, as acting on a fact may take any time.
        """
        told = asyncio.Queue[News | None]()  # which `MOST_NEWS` bounds
        asking = asyncio.create_task(
            self._pass_news_on(replace(follow, stays=True), told.put_nowait)
        )
        asking.add_done_callback(lambda _: told.put_nowait(None))
        try:
            while news := await told.get():
                yield news
            asking.result()
        finally:
            await stop(asking)

    async def _pass_news_on(self, follow: Follow, hear: Callable[[News], None]) -> None:
        """Passes on what one server says: the first that has anything to say."""
        asked, is_going_round, has_heard = set[str](), asyncio.Event(), False

        def pass_on(news: News) -> None:
            nonlocal has_heard
            has_heard, self.limit, self.heard_s = True, news.limit, now_s()
            if news.goes_on:  # which a server that is stranded does not say
                self._stranded = ""
            hear(news)

        async def ask(server: str) -> None:
            if has_heard:  # from a server that has since failed, so `follow` is out of date
                return
            if server in asked:
                is_going_round.set()
            asked.add(server)
            pass_on(await self._follow(server, follow, pass_on))

        at_home = self.insist("a trunk server that can reach the ledger", ask)
        anywhere = self._news_from_anywhere(replace(follow, stays=False), is_going_round)
        if (news := await race(at_home, anywhere)) and not has_heard:
            pass_on(news)

    async def _news_from_anywhere(self, follow: Follow, is_going_round: asyncio.Event) -> News:
        """Asks one more server for each moment that news is late, and at last all of them.

        A home on a thin link is seldom silent, and the word that it is slow waits in its own queue.
        If this hospital's link is the thin one, the home was asked first, and so answers first.

        It asks all at once if it is back at a server that has just failed it. The last news may
        have come from a server that was cut off, and named only others that were cut off too.
        """
        all_s = now_s() + NO_NEWS_S + timing().silence_s
        moment_s, queue_s = timing().silence_s / 4, self._boundary.lanes.queue_s
        first_s = now_s() + NO_NEWS_S + moment_s + queue_s

        async def until(at_s: float) -> None:
            with contextlib.suppress(TimeoutError):
                # Not `wait_for`: in Python 3.11 it drops a cancellation that comes with the result.
                async with asyncio.timeout_at(min(at_s, all_s)):
                    await is_going_round.wait()

        async def ask(place: int, server: str) -> tuple[str, News]:
            await until(first_s + place * moment_s)
            while True:
                with contextlib.suppress(LinkError):
                    return server, await self._follow(server, follow)
                await asyncio.sleep(ANSWER_S)

        await until(first_s)
        asks = itertools.starmap(ask, enumerate(self._servers.beside_home()))
        if queue_s < moment_s / 2 and not is_going_round.is_set():
            self._servers.leave_late_home()  # even if that answers first, as its news may be old
        self._servers.home, news = await race(*asks)
        return news

    async def _follow(
        self, server: str, follow: Follow, note_earlier: Callable[[News], None] = lambda _: None
    ) -> News:
        told = list[Stranded]()
        try:
            news = await self._boundary.follow(server, follow, told.append, note_earlier)
            self._stranded = ""
            return news
        finally:  # as a server that is all alone goes on to say that it is not ready
            if told:
                self._stranded, self._stranded_until_s = told[0].waiting, now_s() + STRANDED_S

    async def propose(self, entry: Join | Refuse | Part, is_settled: Callable[[], bool]) -> None:
        await self._until_settled(lambda server: self._boundary.propose(server, entry), is_settled)

    async def propose_measured(
        self, using: Using, part: Part, is_filed: Callable[[], bool]
    ) -> None:
        """Only a server that has measured the statistics can take the part that names them."""

        async def send(server: str) -> None:
            await using(server, lambda _: self._boundary.propose(server, part))

        await self._until_settled(send, is_filed, "the trunk, to measure a snapshot's statistics")

    async def _until_settled(
        self,
        send: Callable[[str], Awaitable[None]],
        is_settled: Callable[[], bool],
        what: str = "the ledger to accept an entry",
    ) -> None:
        """A timeout means unknown, so this asks again until the feed shows how it ended."""

        async def unless_settled(server: str) -> None:
            if not is_settled():
                await send(server)

        with self._waits.on(what):
            while not is_settled():
                try:
                    await self.insist(what, unless_settled)
                except ClosedError:  # it may still rebuild its model, and the job may be reopened
                    self._servers.leave_home()
                except NoRoomError as error:
                    if not error.has_begun:
                        raise
                    # A running job would fail at its end if this hospital kept stopping.
                    with self._waits.on(f"room on the servers' disks. {str(error).rstrip('.')}"):
                        await self._changed.until(is_settled, 6 * ROOM_EVERY_S)
                await self._changed.until(is_settled, ANSWER_S)

    async def share(self, score: Score | NoScore) -> None:
        await self._unless_ended("the ledger to accept its score", score)

    async def waive(self, waive: Waive) -> None:
        await self._unless_ended("the ledger to accept an entry", waive)

    async def _unless_ended(self, what: str, entry: Score | NoScore | Waive) -> None:
        with self._waits.on(what):
            while True:
                try:
                    return await self.insist(what, lambda at: self._boundary.propose(at, entry))
                except ClosedError:  # that server may have yet to hear that the job goes on
                    if not self._is_served:
                        return None
                self._servers.leave_home()
                await asyncio.sleep(ANSWER_S)

    async def offer(self, entry: Join | Waive | Limited) -> None:
        """Returns once a server has taken it, whether or not it counts."""
        what = "the ledger to accept an entry"
        await self.insist(what, lambda server: self._boundary.propose(server, entry))

    async def insist(self, what: str, request: Callable[[str], Awaitable[T]]) -> T:
        """Calls `request` with the home's name. Meanwhile the hospital waits for `what`."""
        with self._waits.on(what):
            while True:
                try:
                    return await request(server := self._servers.home)
                except LinkError as error:
                    stop_if_hopeless(server, error)
                    self._servers.failed(server, error)
                    await asyncio.sleep(RETRY_SOON_S)


def stop_if_hopeless(server: str, error: LinkError) -> None:
    """Raises if the server has declined for a reason of the log's, which all servers share."""
    match error:
        case DeclinedError(reason="forbidden"):
            raise FatalError(
                f"{server} does not know this hospital. Check its credentials and job."
            )
        case DeclinedError(reason="closed"):
            raise ClosedError("This job has ended.")
        case DeclinedError(reason="fenced"):
            raise RetiredError
        case DeclinedError(reason="pruned"):
            raise PrunedError(
                "This hospital cannot rebuild its weights, as the run's history has been pruned. "
                "Restore a copy of its mirror or of its state folder from after the pruned steps, "
                "or have the operator retire this hospital."
            )
        case DeclinedError(reason="forked"):
            raise differs_at(server)


def differs_at(server: str) -> ForkedError:
    return ForkedError(
        f"{server} has a log that differs from what this hospital was told earlier. More disks "
        "were lost than the run can survive. Tell the operator, and keep all your files. If the "
        "servers were restored from a backup, `splitledger rewind` lets this hospital go on "
        "without the later steps."
    )
