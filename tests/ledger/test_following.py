"""What the ledger's client lets through from a member, which the test plays."""

import asyncio
import collections
import contextlib
from collections.abc import AsyncIterator
from unittest import mock

import msgspec
import pytest

from splitledger.config.job import MEMBERS
from splitledger.config.node import Member
from splitledger.ledger import layout
from splitledger.ledger.client import (
    BATCH_S,
    FAST_ENTRIES_S,
    EtcdLedger,
    _Written,
    members_nearest_first,
)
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
from splitledger.system.concurrency import Signal, now_s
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
    ledger._write = mock.AsyncMock(return_value=_Written(member, Header(7), bootstrap, 1))

    async def first_entries() -> list[bytes] | None:
        with contextlib.suppress(LedgerUnavailableError):
            return await anext(ledger.follow(0))

    process = Process(world := World(0), "trunk-0")
    process.create_task(trickle())
    following = process.create_task(first_entries())
    world.run(lambda: following.done() or world.now_s > 1000)
    assert following.result() == (None if breaks_off else [entry])
    process.unwind()


def read_while_written(
    entries_s: float, reads_in_batches: bool, writes_itself: bool = False
) -> tuple[int, float]:
    """Returns how many watches read ten virtual seconds of log, and the most that one was late."""
    bootstrap, world = layout.Bootstrap(0, 1, 0, 0), World(0)
    ledger = EtcdLedger(["first"], mock.Mock(), reads_in_batches=reads_in_batches)
    written_s, heard, late_s, opened, grown = [], [], [0.0], [], Signal()

    @contextlib.asynccontextmanager
    async def watch(revision: int) -> AsyncIterator[object]:
        async def read() -> list[Changes]:
            await grown.until(lambda: len(written_s) >= opened[-1])
            due, opened[-1] = range(opened[-1], len(written_s) + 1), len(written_s) + 1
            pairs = (
                KeyValue(bootstrap.revision_of(n), layout.add_checksum(b"%d" % n)) for n in due
            )
            return [Changes(Header(7), [*map(Event, pairs)])]

        opened.append(bootstrap.position_at(revision))
        yield mock.Mock(read=read)

    async def write() -> None:
        for _ in range(round(10 * entries_s)):
            await asyncio.sleep(1 / entries_s)
            written_s.append(now_s())
            grown.notify()
            if writes_itself:
                ledger._note(_Written(member, Header(7), bootstrap, len(written_s)))

    async def follow() -> None:
        async for entries in ledger.follow(0):
            late_s.append(now_s() - written_s[len(heard)])
            heard.extend(entries)

    member = mock.Mock(address="first", watch=watch)
    ledger._write = mock.AsyncMock(return_value=_Written(member, Header(7), bootstrap, 0))
    world._grid_s, process = 0.0005, Process(world, "trunk-0")
    writing, following = process.create_task(write()), process.create_task(follow())
    world.run(lambda: writing.done() and world.now_s > written_s[-1] + 1)
    assert not following.done()
    assert heard == [b"%d" % n for n in range(1, len(written_s) + 1)]
    process.unwind()
    return len(opened), max(late_s)


def test_a_reader_in_no_hurry_takes_a_fast_log_in_batches_and_misses_nothing() -> None:
    watches, late_s = read_while_written(200, reads_in_batches=True)
    assert 7 < watches < 13 and BATCH_S / 2 < late_s < 1.1 * BATCH_S


@pytest.mark.parametrize(
    ("entries_s", "reads_in_batches", "writes_itself"),
    [(200, False, False), (FAST_ENTRIES_S * 0.9, True, False), (200, True, True)],
)
def test_any_other_hears_each_entry_at_once(entries_s, reads_in_batches, writes_itself) -> None:
    watches, late_s = read_while_written(entries_s, reads_in_batches, writes_itself)
    assert late_s < 0.01 and watches <= (30 if writes_itself else 1)


def test_the_servers_spread_evenly_over_the_members_that_are_left() -> None:
    members = {name: Member(client=f"{name}:1", peer=f"{name}:2") for name in MEMBERS}
    servers = {f"trunk-{number}": f"host-{number}:3" for number in range(12)}

    def order_of(name: str, **moved: str) -> list[str]:
        config = mock.Mock(members=members, servers=servers | moved)
        config.name = name
        return members_nearest_first(config)

    orders = [*map(order_of, servers)]
    assert all(sorted(each) == [f"{name}:1" for name in MEMBERS] for each in orders)
    for failed, watches in ("", 3), *((f"{name}:1", 4) for name in MEMBERS):
        used = (next(each for each in order if each != failed) for order in orders)
        assert set(collections.Counter(used).values()) == {watches}
    assert order_of("trunk-0", **{"trunk-0": "ledger-2:3"})[0] == "ledger-2:1"
    assert len(order_of("trunk-99")) == len(MEMBERS)  # which its own node file need not name
