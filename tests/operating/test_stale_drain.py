"""`drain` waits on a new connection, which has yet to learn how far the log has come."""

import asyncio
from unittest import mock

from splitledger.operations import orders
from splitledger.operations.operator import Operator
from splitledger.protocol.messages import Inspect
from splitledger.protocol.roster import Place, Roster


def test_a_server_that_has_not_read_the_drain_does_not_say_that_it_was_undone() -> None:
    def status(position: int, stage: str) -> mock.Mock:
        return mock.Mock(ready=True, position=position, roster=Roster({"trunk-2": Place(stage)}, 1))

    async def ask(server: str, question: Inspect | None = None, *_: object) -> mock.Mock | None:
        if server == "trunk-0":  # it has lost the ledger, but is ready for a moment longer
            return None if question else status(5, "serving")
        await asyncio.sleep(0.05)
        return status(9, "drained")

    operator = Operator.__new__(Operator)
    operator.network, operator._position = mock.Mock(servers=["trunk-0", "trunk-1"]), 0
    operator.ask = operator.inspect = ask
    asyncio.run(orders.until_drained(operator, "trunk-2", wait_s=None))
