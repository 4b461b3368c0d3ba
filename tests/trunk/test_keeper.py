"""How long the process of a closed job lives, and what it holds when it ends."""

import asyncio
import contextlib
from unittest import mock

from splitledger.config.timing import CLOSED_IDLE_S
from splitledger.protocol.messages import AskSnapshots, FetchLog, Message
from splitledger.protocol.ports import DeclinedError
from splitledger.trunk.keeper import Closing, Keeper, ServerPorts
from tests.protocol.scripts import A
from tests.trunk.lone import T0, Lone, alone, started


async def kept(server: Lone, closing: Closing, name: str = T0) -> asyncio.Task[None]:
    async def serve(_: object) -> None:
        await asyncio.Future()

    server.network.serve = mock.AsyncMock(side_effect=serve)
    stores = server.records, server.blobs, server.parts
    ports = ServerPorts(server.network, server.ledger, *stores, None, None, server.waits)
    return await started(Keeper(name, "run", server.job, None, ports).run_closed(closing))


async def keeps_asking(server: Lone, caller: str, opening: Message) -> None:
    [answer] = server.network.serve.call_args.args
    for _ in range(int(2 * CLOSED_IDLE_S)):
        with contextlib.suppress(DeclinedError):
            await answer(mock.AsyncMock(peer=caller), opening)
        await asyncio.sleep(1)


@alone
async def test_only_a_caller_that_is_answered_keeps_a_closed_job_open(server: Lone) -> None:
    keeper = await kept(server, Closing(0, 0, (), is_whole=True))
    await keeps_asking(server, "operator", FetchLog(0))
    assert not keeper.done()
    await keeps_asking(server, A, AskSnapshots())
    assert keeper.done()
    await keeper
