"""What the ledger's client lets through from a member, which the test plays."""

import asyncio
from collections.abc import AsyncIterator
from unittest import mock

from splitledger.ledger.client import EtcdLedger
from splitledger.ledger.gateway import MemberError, SpoiltError
from splitledger.protocol.ports import LedgerBehindError, LedgerSpoiltError, LedgerUnavailableError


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
