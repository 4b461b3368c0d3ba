"""The `serve` of a trunk server reaches another server, and its jobs, past a cut link."""

import asyncio
import contextlib
import socket

import pytest

from splitledger.protocol.messages import Done, Inspect
from splitledger.protocol.ports import LinkError
from splitledger.protocol.release import QUEUE
from splitledger.system.concurrency import race
from splitledger.transport.network import TlsNetwork
from splitledger.transport.tunnels import keep_offering
from tests.alliance.test_revoking import Alliance
from tests.installation.lonely import played


@pytest.mark.parametrize("label", [QUEUE, "a" * 12])
def test_a_member_carries_a_call_only_while_that_is_needed(tmp_path, label):
    async def answer(channel, _):
        await channel.send(Done())

    async def is_answered(network):
        with contextlib.suppress(LinkError):
            async with network.dial("trunk-1") as channel:
                await channel.send(Inspect())
                return bool(await channel.receive(Done))
        return False

    async def story(network, near):
        can_do_without = False
        network.bypass = near.new_bypass(lambda _: can_do_without)
        while not await is_answered(network):
            await asyncio.sleep(0.05)
        can_do_without = True
        assert not await is_answered(network)

    alliance = Alliance(tmp_path)

    @played
    async def _():
        async with alliance.running("trunk-0") as near, alliance.running("trunk-1") as far:
            with socket.socket() as unused:
                unused.bind(("127.0.0.1", 0))
                cut = {"trunk-1": f"127.0.0.1:{unused.getsockname()[1]}"}
                inbox = f"{far._inboxes._name}/{'a' * 12}"
                job = TlsNetwork(alliance.own["trunk-1"], {}, inbox, job="a" * 12)
                caller = TlsNetwork(alliance.own["trunk-0"], cut, job=label)
                with alliance.network_of("ledger-0") as member, contextlib.closing(caller):
                    async with asyncio.timeout(120):
                        await race(keep_offering(member), job.serve(answer), story(caller, near))
        assert bool(alliance.orders) == (label == QUEUE)
