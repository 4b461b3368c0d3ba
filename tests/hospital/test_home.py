"""How a hospital asks its servers for news."""

import asyncio
from unittest import mock

import pytest

from splitledger.hospital.home import HomeServer
from splitledger.protocol.messages import Follow
from splitledger.protocol.ports import DeclinedError, LinkError
from splitledger.system.concurrency import Signal, Waits


@pytest.mark.parametrize("turns", range(4))
def test_a_hospital_can_stop_just_as_it_turns_to_all_servers(turns: int) -> None:
    """Python 3.11's `wait_for` lost that cancellation, and the hospital then asked for ever."""

    async def stop_meanwhile() -> None:
        asked, is_asked_again = list[str](), asyncio.Event()

        async def follow(server: str, *_: object) -> None:
            asked.append(server)
            if len(asked) == 2:
                is_asked_again.set()
                await asyncio.Future()
            raise LinkError("it is down")

        servers = mock.Mock(home="trunk-0", beside_home=lambda: ["trunk-0"])
        boundary = mock.Mock(follow=follow, lanes=mock.Mock(queue_s=0.0))
        home = HomeServer(boundary, servers, Signal(), Waits())
        asking = asyncio.create_task(home.news(Follow(0, 0, bytes(16))))
        await is_asked_again.wait()
        for _ in range(turns):
            await asyncio.sleep(0)
        asking.cancel()
        assert (await asyncio.wait([asking], timeout=10))[0]

    asyncio.run(stop_meanwhile())


@pytest.mark.parametrize("is_served", [True, False])
def test_a_score_is_not_dropped_on_the_word_of_a_server_that_missed_a_retry(is_served) -> None:
    propose = mock.AsyncMock(side_effect=[DeclinedError("closed"), None])
    home = HomeServer(mock.Mock(propose=propose), mock.Mock(), Signal(), Waits())
    home._is_served = is_served
    with mock.patch("splitledger.hospital.home.ANSWER_S", 0):
        asyncio.run(home.share(mock.Mock()))
    assert propose.call_count == 1 + is_served
