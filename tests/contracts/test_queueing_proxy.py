"""A proxy that has a limit on connections, and makes further ones wait."""

import asyncio
import contextlib

import pytest

from splitledger.protocol.messages import Content
from splitledger.protocol.ports import LinkError
from splitledger.system.concurrency import race
from splitledger.transport.network import TlsNetwork
from tests.contracts.benches import SERVER, RealBench, on_real
from tests.contracts.test_network import echo


@contextlib.asynccontextmanager
async def behind_a_proxy(bench: RealBench):
    async def carry(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        while data := await source.read(1 << 16):
            sink.write(data)

    async def tunnel(client: asyncio.StreamReader, to_client: asyncio.StreamWriter) -> None:
        with contextlib.closing(to_client), contextlib.suppress(OSError, asyncio.CancelledError):
            address = (await client.readuntil(b"\r\n\r\n")).split()[1].decode()
            async with places:
                server, to_server = await asyncio.open_connection(*address.split(":"))
                to_client.write(b"HTTP/1.1 200 OK\r\n\r\n")
                with contextlib.closing(to_server):
                    await race(carry(client, to_server), carry(server, to_client))

    places = asyncio.Semaphore(1)
    async with bench.served_by(echo), await asyncio.start_server(tunnel, "127.0.0.1") as proxy:
        credentials = bench.authorities.issue("hospital-1", bench.folder / "hospital-1")
        url = f"http://127.0.0.1:{proxy.sockets[0].getsockname()[1]}"
        with contextlib.closing(TlsNetwork(credentials, {SERVER: bench.address}, proxy=url)) as own:
            yield own


async def converse(network: TlsNetwork, purpose: str) -> None:
    """Each purpose needs a connection of its own."""
    async with network.dial(SERVER, purpose) as channel:
        await channel.send(Content())
        await channel.receive(Content)
        assert await channel.receive_payload() == b"hospital-1"


@on_real
async def test_idle_connections_make_room_and_then_lanes_are_given_up(bench: RealBench) -> None:
    async with behind_a_proxy(bench) as network:
        for lane in range(4):
            await converse(network, f"upload {lane}")
        with pytest.raises(LinkError, match="no room for another lane"):
            await converse(network, "upload 4")
        network._crowding._make_room = lambda *_: asyncio.sleep(0)  # it must not wait to be late
        await converse(network, "")
