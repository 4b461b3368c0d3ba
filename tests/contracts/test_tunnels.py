"""Two servers that cannot dial each other talk through a member, which dials them both."""

import asyncio
import contextlib
import socket
from collections.abc import AsyncIterator
from unittest import mock

import pytest

from splitledger.protocol.messages import Content, Message, OfferTunnel, Tunnel
from splitledger.protocol.ports import Channel, DeclinedError, Handler, LinkError
from splitledger.system.concurrency import every, stop
from splitledger.transport import tunnels
from splitledger.transport.network import TlsNetwork
from tests.contracts.benches import RealBench, on_real
from tests.contracts.test_network import BULK, echo

NEAR, FAR, MEMBER = "trunk-0", "trunk-1", "ledger-2"


@contextlib.asynccontextmanager
async def cut_apart(bench: RealBench, handler: Handler = echo) -> AsyncIterator[tuple]:
    """Yields the near server's network, and the task of the member."""

    def network_of(name: str, *more) -> TlsNetwork:
        network = TlsNetwork(bench.authorities.issue(name, bench.folder / name), *more)
        return stack.enter_context(contextlib.closing(network))

    async with contextlib.AsyncExitStack() as stack:
        unused = stack.enter_context(socket.socket())
        unused.bind(("127.0.0.1", 0))
        nowhere = dict.fromkeys((NEAR, FAR, "trunk-2"), f"127.0.0.1:{unused.getsockname()[1]}")
        addresses, tasks = dict(nowhere), []
        for name in FAR, NEAR:
            listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
            listener.setblocking(False)
            addresses[name] = f"127.0.0.1:{listener.getsockname()[1]}"
            server = network_of(name, nowhere)
            server._open_listener = listener.dup
            tasks.append(asyncio.create_task(server.serve(handler)))
        offering = asyncio.create_task(tunnels.keep_offering(network_of(MEMBER, addresses)))
        stack.push_async_callback(stop, offering, *tasks)
        while not server._tunnels._offers:
            await asyncio.sleep(0.01)
        yield server, offering
        assert not any(task.done() for task in tasks)


async def echoed(network: TlsNetwork, payload: bytes, way: str = MEMBER, peer: str = FAR) -> bytes:
    async with network.dial(peer, way) as channel:
        await channel.send(Content(), payload)
        await channel.receive(Content)
        return bytes(await channel.receive_payload())


@on_real
async def test_payloads_arrive_whole_through_several_tunnels_at_once(bench: RealBench) -> None:
    async with cut_apart(bench) as (network, _):
        with pytest.raises(LinkError):
            await echoed(network, b"", way="")
        payloads = b"", b"small", BULK, BULK[::-1]
        for _ in "new", "used again":
            answers = await every(echoed(network, payload) for payload in payloads)
            assert answers == [NEAR.encode() + payload for payload in payloads]


@on_real
async def test_the_member_cannot_read_what_it_carries(bench: RealBench) -> None:
    async def overheard(channel: Channel) -> memoryview:
        carried.extend(piece := await next_piece(channel))
        return piece

    carried, next_piece, gradient = bytearray(), tunnels._next_piece, b"a gradient" * 10_000
    async with cut_apart(bench) as (network, _):
        with mock.patch.object(tunnels, "_next_piece", overheard):
            await echoed(network, gradient)
    assert len(carried) > len(gradient) and b"a gradient" not in carried


@on_real
async def test_a_tunnel_fails_with_its_member_or_its_far_end(bench: RealBench) -> None:
    async def lose_the_member(channel: Channel, opening: Message) -> None:
        await stop(offering)
        await channel.receive_any()

    async with cut_apart(bench, lose_the_member) as (network, offering):
        for peer in "trunk-2", FAR:
            with pytest.raises(LinkError):
                await echoed(network, b"", peer=peer)
            assert not network.trust.obstacle  # whose advice would be about TLS
        assert offering.cancelled()


@on_real
async def test_only_a_member_may_offer_or_open_a_tunnel(bench: RealBench) -> None:
    async with bench.served_by(echo) as hospital:
        for opening in OfferTunnel(), Tunnel(FAR):
            with pytest.raises(DeclinedError, match="forbidden"):
                async with hospital.dial(NEAR) as channel:
                    await channel.send(opening)
                    await channel.receive_any()
