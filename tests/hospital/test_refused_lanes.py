"""A lane that the hospital's own policy refuses leaves no traceback, and holds up no step."""

import asyncio
import contextlib
import gc
from unittest import mock

import pytest

from splitledger.errors import AgainstPolicyError, BadInputError
from splitledger.hospital.lanes import Lanes
from tests.simulation.pools import FakePool


@pytest.mark.parametrize("error", [AgainstPolicyError, BadInputError, OSError])
def test_the_step_that_awaits_a_refused_lane_goes_on_without_it(error):
    """Its own message then meets the refusal."""
    network = mock.Mock(dial=lambda *_: contextlib.nullcontext(mock.Mock()))
    network.outgoing, unread = lambda: FakePool(mock.Mock()), []

    async def upload():
        lanes = Lanes(network, mock.AsyncMock(side_effect=error))
        opened = lanes.up(mock.Mock(peer="trunk-0", is_local=False), 0, 16 << 20)
        assert not await asyncio.wait_for(opened.is_usable(), 10)
        await lanes.aclose()

    with asyncio.Runner() as runner:
        runner.get_loop().set_exception_handler(lambda _, told: unread.append(told["message"]))
        runner.run(upload())
        gc.collect()
    assert not unread
