"""What a server tells the coordinator of its transfers."""

import asyncio
import contextlib

from splitledger.config.timing import LEAST_TRANSFER_S, SUSPECT_S
from splitledger.monitoring.delays import Transfers
from tests.trunk.lone import T1, Lone, alone


@alone
async def test_a_transfer_that_is_soon_given_up_does_not_pass_for_a_quick_one(_: Lone) -> None:
    async def seems_slow(takes_s: float, patience_s: float) -> bool:
        with contextlib.suppress(TimeoutError), transfers.timed(T1, weight=1):
            await asyncio.wait_for(asyncio.sleep(takes_s), patience_s)
        return transfers.lately_s().get(T1, 0) > LEAST_TRANSFER_S

    transfers = Transfers()
    assert await seems_slow(5, patience_s=1) and await seems_slow(5, patience_s=0.1)
    assert not await seems_slow(0.01, patience_s=0.1)
    assert await seems_slow(5, patience_s=1)
    await asyncio.sleep(SUSPECT_S)
    assert not await seems_slow(5, patience_s=0.1)
