"""A lane that the hospital's own policy refuses leaves no traceback in its log."""

import asyncio
import contextlib
import gc
from unittest import mock

import pytest

from splitledger.errors import AgainstPolicyError, BadInputError
from splitledger.hospital.stripes import Lanes


def test_the_refusal_of_a_lane_is_not_left_unread():
    network = mock.Mock(dial=lambda *_: contextlib.nullcontext(mock.Mock()))
    refused, unread = mock.AsyncMock(side_effect=AgainstPolicyError), []
    striping = mock.Mock(server="trunk-0", ticket=bytes(16), stripes=2)

    async def refused_later():
        for _ in range(10):  # turns of the loop, in which the lanes are refused
            await asyncio.sleep(0)
        raise AgainstPolicyError

    async def download():
        lanes = Lanes(network, refused, 64)
        with contextlib.suppress(AgainstPolicyError):
            await lanes.download(striping, memoryview(bytes(8)), mock.AsyncMock(), refused_later)
        await lanes.aclose()

    with asyncio.Runner() as runner:
        runner.get_loop().set_exception_handler(lambda _, told: unread.append(told["message"]))
        runner.run(download())
        gc.collect()
    assert not unread


@pytest.mark.parametrize("error", [AgainstPolicyError, BadInputError, OSError])
def test_the_step_that_awaits_a_lane_gets_its_error(error):
    network = mock.Mock(dial=lambda *_: contextlib.nullcontext(mock.Mock()))
    lanes = Lanes(network, mock.AsyncMock(side_effect=error), 64)
    striping = mock.Mock(server="trunk-0", ticket=bytes(16), stripes=2)

    async def give_up():
        for _ in range(100):  # turns of the loop
            await asyncio.sleep(0)
        raise AssertionError("the step has not heard of the error")

    with pytest.raises(error):
        asyncio.run(lanes.download(striping, memoryview(bytes(8)), mock.AsyncMock(), give_up))
