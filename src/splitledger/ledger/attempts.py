"""Decides when a write goes to which member, so that a late answer causes no further load.

A write can be late for three reasons: its member is gone, an election has dropped it, or the whole
ledger is busy. Sending it again cures the first two, and makes the third worse. So a late write is
sent again only to a member that has since *shown* that it answers and has a leader. Under a new
leader that happens at once. Under the same leader, each member gets the write at most once, and the
waits between them double.

To learn that, the client asks one member after another for its status, which needs no commit. All
late writes share those questions, and no member is asked again before it has answered.

No call is cut short because another has won. That would close its connection, and a handshake costs
a member as much as a dozen writes. journal/overload.md has the measurements.
"""

import asyncio
import collections
import contextlib
import math
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from dataclasses import dataclass, field
from typing import Any, Generic, NamedTuple, Protocol, TypeVar

from splitledger.config.timing import GIVE_UP_S, HEDGE_S, RETRY_S
from splitledger.ledger.gateway import Header, MemberError, Status
from splitledger.system.concurrency import Signal, now_s, stop

WRITES_AT_ONCE = 8  # of one client. Each needs a connection of its own.
_LONGEST_CALL_S = 2 * GIVE_UP_S  # etcd itself answers a dropped write after some 7 s
_SILENT = "no member answered"

_Term = tuple[int, int]  # a cluster's ID, and Raft's term in it


class _Answer(Protocol):
    @property
    def header(self) -> Header: ...


Answer = TypeVar("Answer", bound=_Answer)


class _Attempt(NamedTuple):
    address: str
    term: _Term  # as far as the client knew


@dataclass
class _Member:
    owes_since_s: float = math.inf  # an answer to a write. After a failure, it has always owed one.
    called_s: float = -math.inf
    shown_s: float = -math.inf  # when the last call began that showed it to have a leader
    term: _Term = (0, 0)
    question: asyncio.Task[Any] | None = field(default=None, repr=False)

    @property
    def is_asked(self) -> bool:
        return bool(self.question and not self.question.done())


class Attempts(Generic[Answer]):
    def __init__(self, status_at: Callable[[str], Awaitable[Status]]) -> None:
        self._status_at = status_at
        self._members: dict[str, _Member] = collections.defaultdict(_Member)
        self._places = asyncio.Semaphore(WRITES_AT_ONCE)
        self._calls: set[asyncio.Task[Any]] = set()
        self._ended, self._changed = 0, Signal()  # how many calls have
        self._took_s = collections.deque([0.0], maxlen=3)  # of the last writes that succeeded
        self._term: _Term = (0, 0)
        self._ask_at_s = -math.inf
        self._problem = _SILENT

    async def write(
        self, addresses: Sequence[str], attempt: Callable[[str], Awaitable[Answer]]
    ) -> Answer:
        """Returns the first answer, or raises `MemberError`. The best address comes first."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(GIVE_UP_S), self._places:
                return await self._until_answered(addresses, attempt)
        raise MemberError(self._problem)

    async def close(self) -> None:
        await stop(*self._calls)

    @property
    def _late_s(self) -> float:
        """Returns after how long a write is late. On a ledger that is always slow, none is."""
        return min(max(HEDGE_S, 2 * min(self._took_s)), GIVE_UP_S / 2)

    async def _until_answered(
        self, addresses: Sequence[str], attempt: Callable[[str], Awaitable[Answer]]
    ) -> Answer:
        under_way: dict[asyncio.Task[Answer | None], _Attempt] = {}
        sent_s = late_at_s = now_s()
        while True:
            if address := self._choose(addresses, [*under_way.values()], sent_s):
                if not under_way:
                    late_at_s = now_s() + self._late_s
                member, sent_s = self._members[address], now_s()
                member.owes_since_s, member.called_s = min(member.owes_since_s, sent_s), sent_s
                term = member.term if under_way else self._term
                under_way[self._start(self._try(address, attempt))] = _Attempt(address, term)
            elif not under_way or now_s() >= late_at_s:
                self._ask_around(addresses)
            ended, wait_s = self._ended, late_at_s - now_s() if under_way else 0.0
            await self._changed.until(lambda: self._ended > ended, max(wait_s, RETRY_S / 2))  # noqa: B023
            for task in [each for each in under_way if each.done()]:
                if not task.cancelled() and (answer := task.result()):
                    return answer
                del under_way[task]

    def _choose(
        self, addresses: Sequence[str], under_way: list[_Attempt], sent_s: float
    ) -> str | None:
        """Returns the member that is to get the write now, if any is."""
        for address in addresses:
            member = self._members[address]
            if not under_way:
                if now_s() < member.owes_since_s + self._late_s:
                    return address
            elif member.shown_s > sent_s and member.owes_since_s > -math.inf:
                tried = [each.address for each in under_way if each.term == member.term]
                is_due = now_s() >= sent_s + self._late_s * 2 ** (len(tried) - 1)
                if not tried or (is_due and address not in tried):
                    return address
        return None

    def _ask_around(self, addresses: Sequence[str]) -> None:
        """Asks one member for its status, if that is due. The more are silent, the less often."""
        if now_s() < self._ask_at_s:
            return
        members = {address: self._members[address] for address in addresses}
        address = min(members, key=lambda at: (members[at].is_asked, members[at].called_s))
        member, silent = members[address], sum(each.is_asked for each in members.values())
        if member.question:  # all are silent, so its connection may be dead
            member.question.cancel()
        member.question, member.called_s = self._start(self._ask(address)), now_s()
        self._ask_at_s = now_s() + HEDGE_S * max(1, silent)

    async def _ask(self, address: str) -> None:
        asked_s = now_s()
        try:
            async with asyncio.timeout(_LONGEST_CALL_S):
                status = await self._status_at(address)
        except (MemberError, TimeoutError) as error:
            self._problem = str(error) or _SILENT
            self._ask_at_s = min(self._ask_at_s, now_s() + RETRY_S)
        else:
            if status.leader:
                self._note(address, status.header, asked_s)

    async def _try(
        self, address: str, attempt: Callable[[str], Awaitable[Answer]]
    ) -> Answer | None:
        sent_s, member = now_s(), self._members[address]
        try:
            async with asyncio.timeout(_LONGEST_CALL_S):
                answer = await attempt(address)
        except (MemberError, TimeoutError) as error:
            self._problem = str(error) or _SILENT
            if member.shown_s <= sent_s:  # or the failure is old news
                member.owes_since_s = -math.inf
            return None
        self._took_s.append(now_s() - sent_s)
        self._note(address, answer.header, sent_s)
        self._problem = _SILENT
        for other in self._members.values():  # the ledger works, so each gets another chance
            if other.owes_since_s == -math.inf:
                other.owes_since_s = math.inf
        return answer

    def _note(self, address: str, header: Header, called_s: float) -> None:
        """Notes that the member answers, and has a leader."""
        member = self._members[address]
        member.owes_since_s, member.shown_s = math.inf, max(member.shown_s, called_s)
        self._term = member.term = header.cluster_id, header.raft_term

    def _start(self, call: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        def end(task: asyncio.Task[Any]) -> None:
            self._calls.discard(task)
            self._ended += 1
            self._changed.notify()

        self._calls.add(task := asyncio.create_task(call))
        task.add_done_callback(end)
        return task
