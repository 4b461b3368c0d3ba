"""A hospital names the party that it really waits for."""

import asyncio
from unittest import mock

from splitledger.hospital.home import HomeServer
from splitledger.system.concurrency import Signal, Waits


def test_measuring_is_not_blamed_on_the_ledger() -> None:
    waits, said = Waits(), list[str]()
    home = HomeServer(mock.Mock(), mock.Mock(), Signal(), waits)

    async def insist(*_: object) -> None:
        said.append(waits.describe(at_once=True))

    with mock.patch.object(home, "insist", insist):
        asyncio.run(home.propose_measured(mock.Mock(), mock.Mock(), lambda: bool(said)))
    assert "measure" in said[0] and "ledger" not in said[0]
