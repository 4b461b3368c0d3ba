"""A hospital tells a server that has failed from a proxy that allows it no more connections."""

import asyncio
import contextlib
from unittest import mock

import pytest

from splitledger.hospital.lanes import Lanes
from splitledger.protocol.ports import DeclinedError, LinkError
from tests.simulation.pools import FakePool

SERVER, PAYLOAD_BYTES = "trunk-0", 16 << 20


class QuietPool(FakePool):
    """As a real one, it stays open if its peer falls silent between two payloads."""

    async def _listen(self, lane) -> None:
        await asyncio.Future()


@pytest.mark.parametrize(
    ("ending", "lanes"), [(LinkError("silent"), 16), (DeclinedError("no-room"), 8), (None, 8)]
)
def test_only_a_server_that_is_still_heard_gets_fewer_lanes(ending, lanes) -> None:
    channel = mock.Mock(peer=SERVER, is_local=False, receive=mock.AsyncMock())
    network = mock.Mock(dial=lambda *_: contextlib.nullcontext(channel))
    network.outgoing = lambda: QuietPool(mock.Mock())

    async def lanes_afterwards() -> int:
        own = Lanes(network, mock.AsyncMock())
        with contextlib.suppress(LinkError):
            async with own.dial(SERVER):
                opened = own.up(channel, 0, PAYLOAD_BYTES)
                assert await opened.is_usable()
                unanswered = mock.patch.object(network, "dial", side_effect=LinkError("no answer"))
                with unanswered, pytest.raises(LinkError):
                    await own.dial(SERVER).__aenter__()
                opened.let_go()
                if ending:
                    raise ending
        while opened.pool.is_open or own._keepers:
            await asyncio.sleep(0)
        count = own.up(channel, 1, PAYLOAD_BYTES).lanes
        await own.aclose()
        return count

    assert asyncio.run(lanes_afterwards()) == lanes
