"""Each kind of TLS session against each, on links that misbehave in the middle of a payload."""

import asyncio
import random
from pathlib import Path

import pytest

from splitledger.config.timing import timing
from splitledger.protocol.ports import LinkError
from splitledger.transport import session, tls
from tests.contracts.benches import CLIENT, RealBench
from tests.contracts.test_network import echo, echoed

PAYLOAD = bytes(range(251)) * (4 * tls.PUMPED_BYTES // 251)


class Meddler(RealBench):
    carried_bytes = 0

    def is_at_a_quarter(self, data: bytes) -> bool:
        self.carried_bytes += len(data)
        return self.carried_bytes - len(data) <= len(PAYLOAD) // 4 < self.carried_bytes


class Flipping(Meddler):
    async def on_the_way(self, data: bytes) -> bytes:
        return bytes([data[0] ^ 1]) + data[1:] if self.is_at_a_quarter(data) else data


class Cutting(Meddler):
    async def on_the_way(self, data: bytes) -> bytes:
        if self.is_at_a_quarter(data):
            self.cut(CLIENT)
        return data


class Slow(RealBench):
    async def on_the_way(self, data: bytes) -> bytes:
        await asyncio.sleep(2 * timing().silence_s * len(data) / len(PAYLOAD))
        return data


@pytest.fixture(autouse=True, params=["neither end", "the client", "the server", "both"])
def _without_a_compiler(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> None:
    assert session.compiled(), "run `make install`"

    def sessions_with(certificate, key, authorities, is_server, release):
        with monkeypatch.context() as patch:
            if request.param in ("both", "the server" if is_server else "the client"):
                patch.setattr(session, "compiled", lambda: None)
            return session.sessions_with(certificate, key, authorities, is_server, release)

    monkeypatch.setattr(tls, "sessions_with", sessions_with)


async def go_and_return(bench: RealBench) -> None:
    async with bench.served_by(echo) as network:
        assert await echoed(network, PAYLOAD) == CLIENT.encode() + PAYLOAD


def test_a_payload_may_take_longer_than_the_peer_s_patience(tmp_path: Path) -> None:
    Slow(tmp_path).run(go_and_return)


def test_one_changed_bit_ends_the_conversation(tmp_path: Path) -> None:
    async def test(bench: RealBench) -> None:
        async with bench.served_by(echo) as network:
            with pytest.raises(LinkError):
                await echoed(network, PAYLOAD)
            assert await echoed(network, PAYLOAD) == CLIENT.encode() + PAYLOAD

    Flipping(tmp_path).run(test)


def test_a_payload_that_stops_halfway_is_given_up(tmp_path: Path) -> None:
    async def test(bench: RealBench) -> None:
        async with bench.served_by(echo) as network:
            with pytest.raises(LinkError, match="silent"):
                await echoed(network, PAYLOAD)
            bench.fix()

    Cutting(tmp_path).run(test)


def test_a_payload_that_is_written_past_the_cache_arrives_whole(tmp_path: Path) -> None:
    """Its records begin anywhere in a line of the cache, and so does its end."""
    payload = random.Random(0).randbytes((5 << 20) + 37)

    async def test(bench: RealBench) -> None:
        async with bench.served_by(echo) as network:
            assert await echoed(network, payload) == CLIENT.encode() + payload

    RealBench(tmp_path).run(test)
