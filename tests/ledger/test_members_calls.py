"""A member calls each server's `serve`, and the processes of the jobs that are open."""

import asyncio
import contextlib
from collections.abc import Callable
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.config.files import read_toml, write_toml
from splitledger.config.folder import load_kit
from splitledger.config.node import NodeConfig
from splitledger.ledger.member import calls, checking_in, process
from splitledger.ledger.member.checking_in import CheckingIn
from splitledger.protocol.messages import Addresses, CheckIn
from splitledger.protocol.ports import LinkError
from splitledger.protocol.release import QUEUE, job_in
from splitledger.system.concurrency import now_s, race
from tests.installation.lonely import Lonelies, alliance, lonely
from tests.trunk.lone import alone, started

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


@pytest.mark.parametrize("has_swapped", [True, False])
@alone
async def test_servers_that_have_left_do_not_hold_up_a_members_news(_, has_swapped: bool) -> None:
    """A member that has heard from no server yet tries them all."""

    @contextlib.asynccontextmanager
    async def dial(server: str):
        if server != "trunk-12":
            await asyncio.sleep(2)
            raise LinkError("it does not answer")
        yield mock.AsyncMock(**{"receive.return_value": Addresses({})})

    network = mock.Mock(servers=[f"trunk-{number}" for number in range(13)], dial=dial)
    member = mock.Mock(_others=["b"], _timed={"b": mock.AsyncMock()}, waiting_on="a quorum")
    heed = mock.Mock()
    member._trust.revocations.told_by = {"trunk-0": now_s() - 60}
    member._trust.revocations.told_by |= {"trunk-12": now_s()} if has_swapped else {}
    calling = process._Member.keep_checking_in(member, network, 0, heed)
    await started(calling, after_s=3 if has_swapped else 60)
    assert heed.called
