"""What TLS owes its host: the host's ciphers, fresh keys, and little time for failed handshakes."""

import asyncio
import contextlib
import os
import socket
import ssl
import subprocess
import sys
import time
from collections.abc import AsyncIterator
from pathlib import Path

import pytest

from splitledger.config.node import split_address
from splitledger.identity.authorities import Authorities
from splitledger.protocol.messages import Content, Done, Message
from splitledger.protocol.ports import Channel, LinkError
from splitledger.system.concurrency import stop
from splitledger.transport import channel as channels
from splitledger.transport.network import TlsNetwork
from tests.contracts.benches import CLIENT, SERVER, RealBench

POLICY = """openssl_conf = init
[init]
ssl_conf = ssl
[ssl]
system_default = policy
[policy]
Ciphersuites = {}
"""
# OpenSSL reads its policy once, so the server is a process of its own.
SERVE_ONE = """
import select, socket, sys
from pathlib import Path
from splitledger.identity.credentials import Credentials
from splitledger.transport import session, tls
if sys.argv[3] == "ssl":
    session.compiled = lambda: None
plain = socket.socket(fileno=int(sys.argv[2]))
plain.setblocking(False)
secure = tls.Tls(Credentials(Path(sys.argv[1])), is_server=True).secure(plain)
while not secure.shake_hands():
    select.select([plain], [], [])
"""
PIECE = bytes(1 << 16)


@pytest.mark.parametrize("kind", ["compiled", "ssl"])
@pytest.mark.parametrize("allowed", ["TLS_AES_256_GCM_SHA384", "TLS_AES_128_GCM_SHA256"])
def test_only_a_cipher_that_the_host_allows_is_used(tmp_path: Path, kind: str, allowed: str):
    authorities = Authorities.found(tmp_path / "authorities")
    server, client = (authorities.issue(name, tmp_path / name) for name in (SERVER, CLIENT))
    (policy := tmp_path / "openssl.cnf").write_text(POLICY.format(allowed))
    context = ssl.create_default_context(cafile=client.core_authority)
    context.check_hostname = False
    context.load_cert_chain(client.certificate, client.key)
    near, far = socket.socketpair()
    command = [sys.executable, "-c", SERVE_ONE, server.folder, str(far.fileno()), kind]
    environment = os.environ | {"OPENSSL_CONF": str(policy)}
    with near, subprocess.Popen(command, env=environment, pass_fds=[far.fileno()]):
        far.close()
        with context.wrap_socket(near) as secure:
            assert secure.cipher()[0] == allowed


@pytest.fixture
def _worn_by_four_pieces(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(channels, "WORN_BYTES", 4 * len(PIECE))


@pytest.mark.usefixtures("_worn_by_four_pieces")
def test_a_connection_that_has_carried_much_is_replaced(tmp_path: Path) -> None:
    connections: list[Channel] = []

    async def give_a_piece(channel: Channel, _: Message) -> None:
        connections.append(channel)
        await channel.send(Content(), PIECE)

    async def test(bench: RealBench) -> None:
        async with bench.served_by(give_a_piece) as network:
            for _ in range(12):
                async with network.dial(SERVER) as channel:
                    await channel.send(Done())
                    await channel.receive(Content)
                    await channel.receive_payload()

    RealBench(tmp_path).run(test)
    assert [connections.count(each) for each in dict.fromkeys(connections)] == [4, 4, 4]


@pytest.mark.usefixtures("_worn_by_four_pieces")
def test_one_long_conversation_cannot_outlast_its_keys(tmp_path: Path) -> None:
    async def give_many(channel: Channel, _: Message) -> None:
        for _ in range(12):
            await channel.send(Content(), PIECE)

    async def test(bench: RealBench) -> None:
        pieces = 0
        async with bench.served_by(give_many) as network, network.dial(SERVER) as channel:
            await channel.send(Done())
            with contextlib.suppress(LinkError):
                while pieces < 12 and await channel.receive(Content):
                    await channel.receive_payload()
                    pieces += 1
        assert pieces == 8

    RealBench(tmp_path).run(test)


@contextlib.asynccontextmanager
async def served_directly(home: Path) -> AsyncIterator[tuple[TlsNetwork, str]]:
    """With no relay between, so that the server sees each caller's own address."""

    async def agree(channel: Channel, _: Message) -> None:
        await channel.send(Done())

    authorities = Authorities.found(home / "authorities")
    server, client = (authorities.issue(name, home / name) for name in (SERVER, CLIENT))
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    serving = asyncio.create_task(TlsNetwork(server, {}, address).serve(agree))
    await asyncio.sleep(0)
    with contextlib.closing(TlsNetwork(client, {SERVER: address})) as network:
        yield network, address
    await stop(serving)


async def call_afresh(network: TlsNetwork) -> None:
    async with network.dial(SERVER) as channel:
        await channel.send(Done())
        await channel.receive(Done)
    network.close()


def client_hello() -> bytes:
    sent = ssl.MemoryBIO()
    context = ssl.create_default_context()
    with contextlib.suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), sent, server_hostname=SERVER).do_handshake()
    return sent.read()


def test_an_address_that_replays_hellos_is_turned_away_and_others_are_not(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The clock stands while the loop waits for a core, or the flood could keep to its share."""
    monkeypatch.setattr("splitledger.transport.limits.now_s", time.thread_time)
    hello = client_hello()

    async def is_answered(address: str) -> bool:
        flooder = ("127.0.0.2", 0)
        reader, writer = await asyncio.open_connection(*split_address(address), local_addr=flooder)
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            writer.write(hello)
            return bool(await reader.read(1))
        return False

    async def test() -> None:
        async with served_directly(tmp_path) as (network, address):
            for _ in range(100):
                if not all(await asyncio.gather(*(is_answered(address) for _ in range(50)))):
                    return await call_afresh(network)
        pytest.fail("the server signed for every one of 5,000 replayed hellos")

    asyncio.run(test())


def test_handshakes_that_succeed_are_never_held_against_an_address(tmp_path: Path) -> None:
    async def test() -> None:
        async with served_directly(tmp_path) as (network, _):
            for _ in range(1000):
                await call_afresh(network)

    asyncio.run(test())
