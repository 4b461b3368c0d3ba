"""A server gives up work that hangs, but work that is only slow gets through in the end."""

import asyncio
import contextlib
import dataclasses
import math
from unittest import mock

import pytest

from splitledger.config.timing import FIRST_LEASE_S
from splitledger.protocol.ports import DeclinedError
from splitledger.trunk.passes.computing import Computing
from tests.trunk.lone import Lone, alone


def passes_of(lease_s: float | None = None) -> Computing:
    """Each piece of work takes as many seconds as its argument says."""

    async def run(function: object, takes_s: float) -> float:
        await (asyncio.sleep(takes_s) if takes_s < math.inf else asyncio.Future())
        return takes_s

    fields = [each for each in dataclasses.fields(Computing) if each.name.startswith("_")]
    parts = {it.name: mock.Mock() for it in fields if it.default_factory is dataclasses.MISSING}
    parts["_admission"].budget.computing_s = 0.0
    return Computing(**parts | {"_workers": mock.Mock(run=run), "_lease_s": lease_s})


@alone
async def test_a_slow_batch_gets_through_however_many_quick_ones_come_between(_: Lone) -> None:
    """Between two tries, the others' passes make a server forget how long the last one took."""
    passes, took_s = passes_of(), 0.0
    for _try in range(3):
        for _quick in range(100):
            await passes._compute(float, 0.01)
        with contextlib.suppress(DeclinedError):
            took_s = await passes._compute(float, 30.0)
    assert took_s == 30


@alone
async def test_the_first_work_of_its_kind_cannot_hang_for_good(_: Lone) -> None:
    """A pass that scores has no lease to end it, and it keeps one of the server's few threads."""
    with pytest.raises(DeclinedError, match="not-ready"):
        async with asyncio.timeout(2 * FIRST_LEASE_S):
            await passes_of()._compute(float, math.inf)
    assert await passes_of(lease_s=10 * FIRST_LEASE_S)._compute(float, 9 * FIRST_LEASE_S)
