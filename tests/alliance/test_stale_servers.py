"""An operator's order does not go by a server that has missed the `retry` of a job."""

import asyncio
from unittest import mock

from splitledger.operations.operator import Operator


def test_the_present_is_not_taken_from_a_server_that_keeps_the_job_closed() -> None:
    stale = mock.Mock(ready=True, closed=True, position=97)
    current = mock.Mock(ready=True, closed=False, position=500)

    async def ask(server: str, *_: object) -> mock.Mock:
        await asyncio.sleep(0 if server == "trunk-0" else 0.05)  # as only the other writes an entry
        return stale if server == "trunk-0" else current

    operator = Operator.__new__(Operator)
    operator.network, operator._position = mock.Mock(servers=["trunk-0", "trunk-1"]), 0
    with mock.patch.multiple(operator, ask=ask, inspect=ask):
        assert asyncio.run(operator.as_of_now()) is current
