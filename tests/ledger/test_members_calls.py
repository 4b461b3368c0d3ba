"""A member calls each server's `serve`, and the processes of the jobs that are open."""

import asyncio
import contextlib
from collections.abc import Callable
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.concurrency import race
from splitledger.config.files import read_toml, write_toml
from splitledger.config.folder import load_kit
from splitledger.config.node import NodeConfig
from splitledger.ledger.member import calls, checking_in
from splitledger.ledger.member.checking_in import CheckingIn
from splitledger.protocol.messages import Addresses, CheckIn
from splitledger.protocol.release import QUEUE, job_in
from tests.installation.lonely import Lonelies, alliance, lonely

__all__ = ["alliance", "lonely"]  # fixtures


def test_a_member_learns_of_open_jobs_and_later_servers_and_knows_those_after_a_restart(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The servers take no order that cannot be undone unless members dial them."""
    copy, called = lonely("ledger-0").copy, set()
    addresses, path, run = copy.config.servers, copy.node_file, "a" * 12
    write_toml(path, replace(read_toml(path, NodeConfig), servers=dict([*addresses.items()][:2])))

    @contextlib.asynccontextmanager
    async def dial(network: calls.TlsNetwork, server: str):
        yield (
            channel := mock.AsyncMock(
                **{"receive.return_value": Addresses(addresses, open={run: 3})}
            )
        )
        called.add((server, job_in(network._label), channel.send.call_args.args[0].generation))

    async def until_called() -> None:
        due = {("trunk-3", QUEUE, 0), ("trunk-3", run, 3)}
        while not (called >= due and copy.kit.known_servers.exists()):
            await asyncio.sleep(0.001)

    async def check_in(network: calls.TlsNetwork, generation: int, heed: Callable) -> None:
        await CheckingIn(network, [], lambda: CheckIn(generation, ""), float, heed)._go_round()

    monkeypatch.setattr(checking_in, "CHECK_IN_EVERY_S", 0)
    monkeypatch.setattr(calls, "LOOK_S", 0)
    monkeypatch.setattr(calls.TlsNetwork, "dial", dial)
    monkeypatch.setattr(calls.TlsNetwork, "swap_lists_with_all", mock.AsyncMock())
    monkeypatch.setattr(calls, "keep_offering", lambda _: asyncio.Event().wait())
    own = calls.Calls(load_kit(path))
    asyncio.run(race(own.run(0, check_in), until_called()))
    assert own._networks.keys() == {QUEUE, run} and load_kit(path).servers == addresses
