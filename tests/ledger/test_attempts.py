"""When a write goes to which member, in virtual time. The test plays the members."""

import asyncio
import collections
from typing import NamedTuple

import pytest

from splitledger.config.timing import GIVE_UP_S, HEDGE_S
from splitledger.ledger.attempts import WRITES_AT_ONCE, Attempts
from splitledger.ledger.gateway import Header, MemberError, Status
from splitledger.system.concurrency import Shared, now_s
from tests.trunk.lone import Lone, alone, started

ADDRESSES = "a", "b", "c", "d"
NEVER_S = 1000.0


class Answer(NamedTuple):
    header: Header
    address: str


class Members:
    def __init__(self) -> None:
        self.write_s = dict.fromkeys(ADDRESSES, 0.01)
        self.status_s = dict.fromkeys(ADDRESSES, 0.01)
        self.refusing: set[str] = set()
        self.term = 1
        self.calls = collections.Counter[str]()
        self.attempts = Attempts[Answer](self._status)

    async def write(self) -> str:
        return (await self.attempts.write(ADDRESSES, self._write)).address

    def take(self, write_s: float, status_s: float = 0.01) -> None:
        self.write_s = dict.fromkeys(ADDRESSES, write_s)
        self.status_s = dict.fromkeys(ADDRESSES, status_s)

    async def _write(self, address: str) -> Answer:
        await self._call("write", address, self.write_s)
        return Answer(Header(raft_term=self.term), address)

    async def _status(self, address: str) -> Status:
        await self._call("status", address, self.status_s)
        return Status(Header(raft_term=self.term), leader=1)

    async def _call(self, kind: str, address: str, takes_s: dict[str, float]) -> None:
        self.calls[kind] += 1
        if address in self.refusing:
            raise MemberError(f"{address} refuses")
        try:
            await asyncio.sleep(takes_s[address])
        except asyncio.CancelledError:
            self.calls["cut short"] += 1
            raise


async def warm() -> Members:
    await (members := Members()).write()
    members.calls.clear()
    return members


@alone
async def test_members_that_are_paused_get_no_write_twice(_: Lone) -> None:
    (members := await warm()).take(3, 3)
    await asyncio.gather(*(members.write() for _ in range(5)))
    assert members.calls == {"write": 5, "status": 4}


@alone
async def test_a_ledger_that_is_always_slow_soon_gets_each_write_once(_: Lone) -> None:
    (members := await warm()).take(1)
    for _ in range(3):
        await members.write()
    members.calls.clear()
    for _ in range(10):
        await members.write()
    assert members.calls == {"write": 10}


@alone
async def test_a_silent_member_costs_one_hedge_also_after_a_slow_time(_: Lone) -> None:
    (members := await warm()).take(2)
    for _ in range(3):
        await members.write()
    members.take(0.01)
    await members.write()
    members.write_s["a"] = members.status_s["a"] = NEVER_S
    for within_s in HEDGE_S + 0.1, 0.05:
        began_s = now_s()
        assert await members.write() != "a" and now_s() < began_s + within_s
    assert not members.calls["cut short"]


@pytest.mark.parametrize("election_s", [0.1, 0.7, 1.3, 2.5, 4])
@alone
async def test_a_write_that_an_election_drops_is_repeated_after_it(_: Lone, election_s) -> None:
    (members := await warm()).take(NEVER_S)
    writing = await started(members.write(), election_s)
    members.take(0.01)
    members.term += 1
    await asyncio.wait_for(writing, HEDGE_S + 0.1)


@alone
async def test_a_member_that_refuses_costs_no_time_and_the_last_refusal_is_told(_: Lone) -> None:
    members, began_s = await warm(), now_s()
    members.refusing = {"a", "b", "c"}
    assert await members.write() == "d" and now_s() < began_s + 0.05
    members.refusing.add("d")
    with pytest.raises(MemberError, match="refuses"):
        await members.write()
    writing = await started(members.write(), 1)
    members.refusing.remove("b")
    assert await asyncio.wait_for(writing, 2 * HEDGE_S) == "b"


@alone
async def test_a_member_that_has_refused_is_used_again_once_the_ledger_works(_: Lone) -> None:
    (members := await warm()).refusing = {"a"}
    assert await members.write() == "b"
    members.refusing.clear()
    assert await members.write() == "a"


@alone
async def test_many_callers_cannot_swamp_silent_members(_: Lone) -> None:
    (members := await warm()).take(NEVER_S, NEVER_S)
    for _ in range(4):
        await asyncio.gather(*(members.write() for _ in range(100)), return_exceptions=True)
    assert members.calls["write"] <= len(ADDRESSES) * WRITES_AT_ONCE
    assert members.calls["status"] < 4 * GIVE_UP_S
    members.take(0.01)
    await asyncio.wait_for(members.write(), 4 * HEDGE_S)


@alone
async def test_callers_share_only_a_call_that_began_after_they_asked(_: Lone) -> None:
    begun_s = []

    async def call() -> float:
        begun_s.append(began_s := now_s())
        await asyncio.sleep(1)
        return began_s

    async def ask(after_s: float) -> None:
        await asyncio.sleep(after_s)
        asked_s = now_s()
        assert await shared.next() >= asked_s

    shared = Shared(call)
    await asyncio.gather(*(ask(n / 20) for n in range(10)))
    assert len(begun_s) == 2
    leaving, staying = await started(shared.next()), await started(ask(0))
    leaving.cancel()
    await staying
