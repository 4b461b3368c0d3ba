"""A hospital's limit of speed, on real sockets. A busy machine can only make these slower."""

import asyncio
import contextlib
import fcntl
import socket
import struct
from collections.abc import AsyncIterator, Callable
from pathlib import Path

import psutil
import pytest

from splitledger.config.limits import Limits
from splitledger.identity.authorities import Authorities
from splitledger.protocol.messages import Content, Done, Message, Probe
from splitledger.protocol.ports import Channel, DeclinedError, LinkError
from splitledger.system.concurrency import every, now_s, stop
from splitledger.transport.allowance import Allowance, Way
from splitledger.transport.network import TlsNetwork

SERVER, PAYLOAD = "trunk-0", bytes(range(256)) * 1024


class Site:
    """Each of its networks stands for a process, as they share nothing but their files."""

    def __init__(self, new: Callable[[Callable[[], Limits]], TlsNetwork]) -> None:
        self.limits = Limits(mbit_s=8)
        self.networks = [new(lambda: self.limits) for _ in range(2)]


async def answer(channel: Channel, opening: Message) -> None:
    if isinstance(opening, Probe):
        await channel.send(Content(), PAYLOAD)
    elif await channel.receive_payload() == PAYLOAD:
        await channel.send(Done())
    else:
        raise DeclinedError("forbidden")


async def upload(network: TlsNetwork, payload: bytes = PAYLOAD) -> Channel:
    async with network.dial(SERVER) as channel:
        await channel.send(Content(), payload)
        await channel.receive(Done)
    return channel


async def download(network: TlsNetwork) -> None:
    async with network.dial(SERVER) as channel:
        await channel.send(Probe(1))
        await channel.receive(Content)
        assert await channel.receive_payload() == PAYLOAD


@contextlib.asynccontextmanager
async def site_in(folder: Path) -> AsyncIterator[Site]:
    authorities = Authorities.found(folder / "authorities")
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    server = TlsNetwork(authorities.issue(SERVER, folder / SERVER), {}, address)
    serving = asyncio.create_task(server.serve(answer))
    await asyncio.sleep(0)
    own = authorities.issue("hospital-0", folder / "hospital-0")
    site = Site(lambda limits: TlsNetwork(own, {SERVER: address}, own_limits=limits))
    try:
        yield site
    finally:
        for network in site.networks:
            network.close()
        await stop(serving)


@pytest.mark.parametrize("move", [upload, download])
def test_all_connections_and_processes_share_the_limit(tmp_path: Path, move) -> None:
    async def play() -> None:
        async with site_in(tmp_path) as site:
            began_s = now_s()
            await every(move(network) for network in site.networks * 3)
            assert now_s() - began_s > 6 * len(PAYLOAD) / 1e6

    asyncio.run(play())


def test_a_first_limit_ends_the_connections_without_one_and_no_other_edit_does(tmp_path) -> None:
    async def with_an_edit(site: Site, limits: Limits) -> None:
        async with site.networks[0].dial(SERVER) as channel:
            site.limits = limits
            await upload(site.networks[0])
            await channel.send(Content(), PAYLOAD)
            await channel.receive(Done)

    async def play() -> None:
        async with site_in(tmp_path) as site:
            network = site.networks[0]
            limited = await upload(network)
            assert await upload(network) is limited and not network.has_pools
            for limits in Limits(mbit_s=80), Limits():
                await with_an_edit(site, limits)
            assert (await upload(network)).is_local and not limited.is_local
            with pytest.raises(LinkError):
                await with_an_edit(site, Limits(mbit_s=8))

    asyncio.run(play())


def test_a_servers_last_word_arrives_and_no_socket_is_left(tmp_path: Path) -> None:
    async def play() -> None:
        async with site_in(tmp_path) as site:
            before = psutil.Process().num_fds()
            with pytest.raises(DeclinedError):
                await upload(site.networks[0], b"other")
            async with asyncio.timeout(60):
                while psutil.Process().num_fds() > before:
                    await asyncio.sleep(0.01)

    asyncio.run(play())


@pytest.mark.parametrize("booked_s", [1e15, float("nan")])
def test_neither_an_old_file_nor_a_paused_process_holds_up_the_link(tmp_path, booked_s) -> None:
    (path := tmp_path / "allowance").write_bytes(struct.pack("dd", booked_s, booked_s))
    with path.open() as paused:
        fcntl.flock(paused, fcntl.LOCK_EX)
        assert Allowance(path).book({Way.UP: 9}) == {Way.UP: 0}
        assert Allowance(path).book({Way.UP: 1, Way.DOWN: 1})[Way.UP] > 0


def test_a_process_keeps_to_the_limit_without_the_file(tmp_path: Path, caplog) -> None:
    allowance = Allowance(tmp_path / "gone" / "allowance")
    assert allowance.book({Way.UP: 9})[Way.UP] == 0 < allowance.book({Way.UP: 1})[Way.UP]
    assert caplog.text.count("Make that file writable") == 1
