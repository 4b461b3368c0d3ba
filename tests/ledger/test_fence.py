"""What the ledger's client lets through from a member, which the test plays."""

import asyncio
from collections.abc import AsyncIterator
from unittest import mock

from splitledger.errors import FatalError
from splitledger.ledger.client import EtcdLedger
from splitledger.ledger.gateway import MemberError
from splitledger.protocol.ports import LedgerUnavailableError, TrimmedError

FENCE = object()


def followed(after: int, *script: object, ledger: EtcdLedger | None = None) -> list[object]:
    """What it yields, and what it then raises. It is fenced once before it begins."""
    ledger, heard = ledger or EtcdLedger([], mock.Mock()), []

    async def entries(*_: object) -> AsyncIterator[object]:
        for event in script:
            if event is FENCE:
                ledger.fence()
            elif isinstance(event, Exception):
                raise event
            else:
                yield event

    async def follow() -> None:
        try:
            async for batch in ledger.follow(after):
                heard.append(batch)
        except (FatalError, LedgerUnavailableError, TrimmedError) as error:
            heard.append(type(error))

    source = mock.Mock(position=5, member=mock.Mock(address="first"))
    ledger._write, ledger._entries = mock.AsyncMock(return_value=source), entries
    ledger.fence()
    asyncio.run(follow())
    return heard


def test_nothing_is_yielded_after_a_fence() -> None:
    assert followed(0, [b"a"], [], [b"b"]) == [[b"a"], [b"b"]]
    assert followed(0, [b"a"], FENCE, [b"b"]) == [[b"a"], LedgerUnavailableError]


def test_a_trimming_that_was_on_its_way_is_not_told_after_a_fence() -> None:
    """Or the server would copy from its peers what the new ledger may have dropped."""
    assert followed(0, TrimmedError(3)) == [TrimmedError]
    assert followed(0, FENCE, TrimmedError(3)) == [LedgerUnavailableError]


def test_a_ledger_that_ends_before_what_was_read_is_not_followed() -> None:
    assert (followed(5, [b"a"]), followed(6, [b"a"])) == ([[b"a"]], [FatalError])


def test_a_member_that_fails_is_tried_last_and_the_end_that_it_showed_is_kept() -> None:
    ledger = EtcdLedger(["first", "second"], mock.Mock())
    assert followed(0, MemberError("gone"), ledger=ledger) == [LedgerUnavailableError]
    assert (ledger._addresses, ledger._highest) == (["second", "first"], 5)
