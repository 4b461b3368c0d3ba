"""What the ledger's client lets through from a member, which the test plays."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from unittest import mock

import msgspec
import pytest

from splitledger.ledger import layout
from splitledger.ledger.client import EtcdLedger, _Written
from splitledger.ledger.gateway import (
    Changes,
    Event,
    Header,
    KeyValue,
    MemberError,
    SpoiltError,
    Watch,
)
from splitledger.protocol.ports import LedgerBehindError, LedgerSpoiltError, LedgerUnavailableError
from tests.simulation.world import Process, World


def followed(
    ledger: EtcdLedger, *script: object, after: int = 0, at: str = "first"
) -> list[object]:
    """What it yields, and what it then raises. The member's log ends at position 5."""
    heard: list[object] = []

    async def entries(*_: object) -> AsyncIterator[object]:
        for event in script:
            if isinstance(event, Exception):
                raise event
            yield event

    async def follow() -> None:
        try:
            async for batch in ledger.follow(after):
                heard.append(batch)
        except (LedgerBehindError, LedgerUnavailableError) as error:
            heard.append(type(error))

    source = mock.Mock(position=5, member=mock.Mock(address=at))
    ledger._write, ledger._entries = mock.AsyncMock(return_value=source), entries
    asyncio.run(follow())
    return heard


def client(generation: int = 0) -> EtcdLedger:
    return EtcdLedger(["first", "second"], mock.Mock(), generation)


def test_a_ledger_that_ends_before_what_was_read_is_not_followed() -> None:
    assert followed(client(), [b"a"], after=5) == [[b"a"]]
    assert followed(client(), [b"a"], after=6) == [LedgerBehindError]


def test_a_member_that_fails_is_tried_last_and_the_end_that_it_showed_is_kept() -> None:
    assert followed(ledger := client(), MemberError("gone")) == [LedgerUnavailableError]
    assert (ledger._addresses, ledger._highest) == (["second", "first"], 5)


def test_one_member_may_be_damaged_but_two_show_that_the_ledger_is_spoilt() -> None:
    ledger, stray = client(), SpoiltError("a stray write")
    assert followed(ledger, stray) == followed(ledger, stray) == [LedgerUnavailableError]
    assert followed(ledger, stray, at="second") == [LedgerSpoiltError]
    assert followed(ledger, [b"a"], stray) == [[b"a"], LedgerUnavailableError]


def test_an_entry_of_another_generation_keeps_its_position_and_says_nothing() -> None:
    batch = [b"generation 2:a", b"b", b"generation 1:c"]
    assert followed(client(generation=2), batch) == [[b"a", b"", b""]]


@pytest.mark.parametrize("breaks_off", [False, True])
def test_a_watch_is_not_stuck_while_a_long_line_comes_over_a_slow_link(breaks_off: bool) -> None:
    """In virtual time, the line takes a minute."""
    bootstrap, ledger = layout.Bootstrap(0, 1, 0, 0), client()
    event = Event(KeyValue(bootstrap.revision_of(1), layout.add_checksum(entry := bytes(150))))
    line = list(
        msgspec.json.encode({"result": Changes(Header(7), [event])}) + b"\n" * (not breaks_off)
    )
    arrived = asyncio.Queue[bytes]()

    async def trickle() -> None:
        for byte in line:
            await asyncio.sleep(0.2)
            arrived.put_nowait(bytes([byte]))

    watch = contextlib.nullcontext(Watch("first", mock.Mock(readany=arrived.get)))
    member = mock.Mock(address="first", watch=lambda _: watch)
    ledger._write = mock.AsyncMock(return_value=_Written(member, 7, bootstrap, 1))

    async def first_entries() -> list[bytes] | None:
        with contextlib.suppress(LedgerUnavailableError):
            return await anext(ledger.follow(0))

    process = Process(world := World(0), "trunk-0")
    process.create_task(trickle())
    following = process.create_task(first_entries())
    world.run(lambda: following.done() or world.now_s > 1000)
    assert following.result() == (None if breaks_off else [entry])
    process.unwind()
