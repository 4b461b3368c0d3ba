"""What a `Network` promises, of the real one and of the simulator's."""

import asyncio
import contextlib
import socket
import struct
from pathlib import Path
from unittest import mock

import pytest

from splitledger.config.timing import RETRY_REJECTED_S, timing
from splitledger.identity.authorities import Authorities
from splitledger.protocol.entries import encode
from splitledger.protocol.messages import (
    Addresses,
    Attach,
    Content,
    Done,
    Grant,
    Inspect,
    Message,
    OtherRelease,
    Redirect,
    Renewed,
)
from splitledger.protocol.ports import Channel, DeclinedError, LinkError, Network, OtherReleaseError
from splitledger.system.concurrency import now_s
from splitledger.transport.channel import MAX_MESSAGE_BYTES, TlsChannel
from splitledger.transport.limits import MOST_TOLD, ConnectionLimits
from splitledger.transport.network import TlsNetwork
from splitledger.transport.renewals import renew_at
from splitledger.transport.routes import accept
from tests.contracts.benches import CLIENT, SERVER, Bench, RealBench, on_both, on_real
from tests.operating.next_release import NEXT

BULK = bytes(range(256)) * 20_000


async def echo(channel: Channel, opening: Message) -> None:
    await channel.send(Content(), channel.peer.encode() + await channel.receive_payload())


async def echoed(network: Network, payload: bytes = b"") -> bytes:
    async with network.dial(SERVER) as channel:
        await channel.send(Content(), payload)
        await channel.receive(Content)
        answer = bytes(await channel.receive_payload())
        counts = channel.payload_bytes_sent, channel.payload_bytes_received
        assert counts == (len(payload), len(answer))
        return answer


async def wait_for_a_second_message(channel: Channel, opening: Message) -> None:
    await channel.send(Grant())
    await channel.receive(Done)
    await channel.send(Done())


@on_both
async def test_payloads_arrive_whole_and_the_peer_is_named(bench: Bench) -> None:
    async with bench.served_by(echo) as network:
        for payload in (b"", b"small", BULK, b"again"):
            assert await echoed(network, payload) == CLIENT.encode() + payload


@on_both
async def test_a_caller_that_is_slow_to_open_does_not_blame_its_peer(bench: Bench) -> None:
    """A hospital syncs its egress record between dialling and its first message."""
    async with bench.served_by(echo) as network, network.dial(SERVER) as channel:
        await asyncio.sleep(1.1 * timing().silence_s)
        await channel.send(Content())
        await channel.receive(Content)


@on_both
async def test_either_end_may_post_while_it_is_receiving(bench: Bench) -> None:
    sent = [Attach(1), Grant(), Attach(2), Done()]

    async def post_back(channel: Channel, opening: Message) -> None:
        channel.post(opening)
        while True:
            channel.post(await channel.receive_any())

    async def hear_all(channel: Channel) -> list[Message]:
        return [await channel.receive_any() for _ in sent]

    async with bench.served_by(post_back) as network, network.dial(SERVER) as channel:
        hearing = asyncio.create_task(hear_all(channel))
        for message in sent:
            channel.post(message)
            await asyncio.sleep(0.01)
        assert await hearing == sent


@on_both
async def test_a_no_is_raised_whatever_was_to_be_received(bench: Bench) -> None:
    async def decline(channel: Channel, opening: Message) -> None:
        channel.post(Grant())
        raise DeclinedError("fenced")

    async with bench.served_by(decline) as network:
        with pytest.raises(DeclinedError, match="fenced"):
            async with network.dial(SERVER) as channel:
                channel.post(Attach(1))
                assert await channel.receive_any() == Grant()
                await channel.receive_any()


@on_real
async def test_posting_to_a_peer_that_does_not_read_ends_the_conversation(bench: Bench) -> None:
    """Rather than wait, or queue without a bound."""

    async def read_nothing(channel: Channel, opening: Message) -> None:
        await asyncio.Future()

    async with bench.served_by(read_nothing) as network:
        with pytest.raises(LinkError, match="stopped reading"):
            async with network.dial(SERVER) as channel:
                for _ in range(1000):
                    channel.post(Redirect(["x" * 100_000]))


@on_both
async def test_a_no_is_raised_at_the_other_end(bench: Bench) -> None:
    async def decline(channel: Channel, opening: Message) -> None:
        raise DeclinedError("no-room")

    async with bench.served_by(decline) as network:
        with pytest.raises(DeclinedError, match="no-room"):
            await echoed(network)


@on_both
async def test_what_the_protocol_does_not_expect_ends_the_conversation(bench: Bench) -> None:
    async with bench.served_by(echo) as network:
        for misread, complaint in [
            (lambda channel: channel.receive_payload(3), "bytes, not 3"),
            (lambda channel: channel.receive(Done), "an unexpected payload"),
        ]:
            with pytest.raises(LinkError, match=complaint):
                async with network.dial(SERVER) as channel:
                    await channel.send(Content())
                    await channel.receive(Content)
                    await misread(channel)
        with pytest.raises(LinkError, match="sent Content, not Done"):
            async with network.dial(SERVER) as channel:
                await channel.send(Content())
                await channel.receive(Done)


@on_both
async def test_a_message_of_the_wrong_shape_never_reaches_the_handler(bench: Bench) -> None:
    async with bench.served_by(echo) as network:
        with pytest.raises(LinkError):
            async with network.dial(SERVER) as channel:
                await channel.send(Attach("not a number"))
                await channel.receive(Content)


@on_both
async def test_a_busy_peer_is_not_taken_for_a_silent_one(bench: Bench) -> None:
    async def dawdle(channel: Channel, opening: Message) -> None:
        await asyncio.sleep(timing().silence_s + timing().deaf_s + 1)
        await echo(channel, opening)

    async with bench.served_by(dawdle) as network:
        assert await echoed(network) == CLIENT.encode()


async def talk_across_a_cut(bench: Bench, sources: list[str], for_s: float) -> None:
    serving = bench.served_by(wait_for_a_second_message)
    async with serving as network, network.dial(SERVER) as channel:
        await channel.send(Inspect())
        await channel.receive(Grant)
        for source in sources:
            bench.cut(source)
        asyncio.get_running_loop().call_later(for_s, bench.fix)
        await channel.send(Done())
        await channel.receive(Done)


@on_both
async def test_a_peer_that_cannot_be_heard_is_given_up(bench: Bench) -> None:
    with pytest.raises(LinkError, match="silent"):
        await talk_across_a_cut(bench, [SERVER], for_s=20)


@on_both
async def test_a_peer_that_cannot_hear_is_given_up(bench: Bench) -> None:
    with pytest.raises(LinkError, match="silent"):
        await talk_across_a_cut(bench, [CLIENT], for_s=20)


@on_both
async def test_a_short_cut_only_delays(bench: Bench) -> None:
    await talk_across_a_cut(bench, [CLIENT, SERVER], for_s=timing().deaf_s + 0.3)


@on_both
async def test_the_server_hears_a_client_give_up(bench: Bench) -> None:
    errors = []

    async def listen(channel: Channel, opening: Message) -> None:
        try:
            await wait_for_a_second_message(channel, opening)
        except LinkError as error:
            errors.append(str(error))

    async with bench.served_by(listen) as network:
        with contextlib.suppress(ZeroDivisionError):
            async with network.dial(SERVER) as channel:
                await channel.send(Inspect())
                await channel.receive(Grant)
                raise ZeroDivisionError
        while not errors:
            await asyncio.sleep(0.01)
    assert "silent" not in errors[0]


@on_real
async def test_an_oversized_frame_costs_only_its_own_connection(bench: RealBench) -> None:
    async with bench.served_by(echo) as network:
        with pytest.raises(LinkError) as raised:
            async with network.dial(SERVER) as channel:
                await channel._write(b"\1" + struct.pack("!II", MAX_MESSAGE_BYTES + 1, 0))
                await channel.receive(Content)
        assert "silent" not in str(raised.value)
        assert await echoed(network)


@on_real
async def test_an_operator_takes_a_longer_answer_than_a_hospital_does(bench: RealBench) -> None:
    """A status names every part of every snapshot. A long one once shut every operator out."""
    long = Addresses({f"trunk-{n}": "x" * 256 + ":1" for n in range(MAX_MESSAGE_BYTES // 256)})

    async def ask(network: Network) -> Addresses:
        async with network.dial(SERVER) as channel:
            await channel.send(Inspect())
            return await channel.receive(Addresses)

    async with bench.served_by(lambda channel, _: channel.send(long)) as hospital:
        with pytest.raises(LinkError, match="oversized"):
            await ask(hospital)
        credentials = bench.authorities.issue("operator", bench.folder / "operator")
        with contextlib.closing(TlsNetwork(credentials, {SERVER: bench.address})) as operator:
            assert await ask(operator) == long


@on_real
async def test_a_certificate_of_another_alliance_is_turned_away(bench: RealBench) -> None:
    async with bench.served_by(echo) as network:
        foreign = Authorities.found(bench.folder / "foreign")
        forged = foreign.issue(CLIENT, bench.folder / "forged")
        bench.authorities.introduce(forged)
        with pytest.raises(LinkError):
            await echoed(TlsNetwork(forged, {SERVER: bench.address}))
        assert await echoed(network)


def test_whoever_is_turned_away_is_logged_once_with_the_reason(
    tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    async def test(bench: RealBench) -> None:
        async with bench.served_by(echo) as network:
            forged = Authorities.found(tmp_path / "foreign").issue(CLIENT, tmp_path / "forged")
            bench.authorities.introduce(forged)
            for _ in range(3):
                with pytest.raises(LinkError):
                    await echoed(TlsNetwork(forged, {SERVER: bench.address}))
            assert await echoed(network)

    RealBench(tmp_path).run(test)
    [said] = caplog.messages
    assert said.startswith("rejected a connection from 127.0.0.1: certificate verify failed: ")


def test_a_flood_of_callers_cannot_fill_the_log(caplog: pytest.LogCaptureFixture) -> None:
    async def flood() -> None:
        limits = ConnectionLimits()
        for host in range(250):
            limits.tell(f"10.0.0.{host}", "wrong version number")

    asyncio.run(flood())
    assert caplog.messages[MOST_TOLD:] == ["further rejections in this minute are not logged"]


@on_real
async def test_frames_are_found_however_they_are_cut_into_records(bench: RealBench) -> None:
    async def reflect(channel: Channel, opening: Message) -> None:
        while True:
            await channel.send(await channel.receive_any(), await channel.receive_payload())

    other = OtherRelease("splitledger")
    sent = [
        (Done(), b""),
        (Content(), b"\0\1\0"),
        (other, b""),
        (other, BULK[:9000]),
        (Done(), b""),
    ]
    stream = b"".join(
        struct.pack("!xxBII", 1, len(encode(message)), len(payload)) + encode(message) + payload
        for message, payload in sent
    )
    async with bench.served_by(reflect) as network, network.dial(SERVER) as channel:
        await channel.send(Inspect())
        channel._mid_send = True  # or a keepalive could land in a frame
        for size in (2, 7, 4095, len(stream)):
            for start in range(0, len(stream), size):
                await channel._write(stream[start : start + size])
                await asyncio.sleep(0)
            for message, payload in sent:
                assert await channel.receive_any() == message
                assert await channel.receive_payload() == payload


@on_real
async def test_a_server_cannot_pass_for_another(bench: RealBench) -> None:
    async with bench.served_by(echo):
        credentials = bench.authorities.issue(CLIENT, bench.folder / "other")
        with pytest.raises(LinkError, match="mismatch"):
            async with TlsNetwork(credentials, {"trunk-1": bench.address}).dial("trunk-1"):
                pass


@on_real
async def test_a_revoked_node_calls_seldom_and_is_answered_once_renewed(bench: RealBench) -> None:
    credentials = bench.authorities.issue(CLIENT, folder := bench.folder / "revoked")
    bench.authorities.revoke(CLIENT, bench.authorities.issued(CLIENT))
    async with bench.served_by(echo):
        with contextlib.closing(TlsNetwork(credentials, {SERVER: bench.address})) as network:
            calls, until_s = 0, now_s() + RETRY_REJECTED_S
            while now_s() < until_s:
                with pytest.raises(LinkError, match="revoked"):
                    await echoed(network)
                calls += 1
            assert calls <= 2
            bench.authorities.issue(CLIENT, folder)
            assert await echoed(network) == CLIENT.encode()


@on_real
async def test_one_server_out_of_reach_is_no_obstacle_while_another_answers(bench: Bench) -> None:
    async with bench.served_by(echo) as network:
        assert isinstance(network, TlsNetwork)
        network.learn({"trunk-9": "127.0.0.1:1"})

        async def obstacle_after_calling_it() -> str | None:
            with pytest.raises(LinkError):
                async with network.dial("trunk-9"):
                    pass
            return network.trust.obstacle

        assert "a connection to trunk-9" in (await obstacle_after_calling_it() or "")
        await echoed(network)
        assert await obstacle_after_calling_it() is None
        await asyncio.sleep(timing().silence_s)
        assert "a connection to trunk-9" in (await obstacle_after_calling_it() or "")


def test_a_listener_that_is_cancelled_as_a_caller_comes_prints_nothing() -> None:
    async def cancel_as_it_is_called() -> list[dict]:
        loop, complaints = asyncio.get_running_loop(), list[dict]()
        loop.set_exception_handler(lambda _, context: complaints.append(context))
        with socket.create_server(("127.0.0.1", 0)) as listener:
            listener.setblocking(False)
            accepting = asyncio.create_task(accept(listener))
            await asyncio.sleep(0)
            with socket.create_connection(listener.getsockname()):
                loop.call_soon(accepting.cancel)
                await asyncio.wait([accepting])
        return complaints

    assert asyncio.run(cancel_as_it_is_called()) == []


def as_a_later_release() -> contextlib.AbstractContextManager:
    send = TlsChannel.send

    async def naming_it(channel, message, *payload) -> None:
        is_named = isinstance(message, OtherRelease)
        await send(channel, OtherRelease(str(NEXT)) if is_named else message, *payload)

    return mock.patch.object(TlsChannel, "send", naming_it)


@on_real
async def test_a_caller_on_an_earlier_wire_hears_of_revocations(bench: RealBench) -> None:
    async with bench.served_by(echo):
        late = bench.authorities.issue("ledger-3", bench.folder / "late")
        bench.authorities.issue("trunk-2", bench.folder / "stolen")
        bench.authorities.revoke("trunk-2", stolen := bench.authorities.issued("trunk-2"))
        await bench.server.trust.revocations.take(bench.authorities.revoked())
        with mock.patch("splitledger.transport.network.label_of", return_value="an earlier wire"):
            network = TlsNetwork(late, {SERVER: bench.address})
        assert not network.trust.revocations.include(stolen[0])
        with as_a_later_release(), contextlib.closing(network), pytest.raises(OtherReleaseError):
            async with network.dial(SERVER):
                pass
        assert network.trust.revocations.include(stolen[0])


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="It hears only the lists.")
@on_real
async def test_a_member_on_an_earlier_wire_may_ask_for_a_renewal(bench: RealBench) -> None:
    async def holding(channel: Channel, opening: Message) -> None:
        await channel.send(Renewed(b""))

    async with bench.served_by(holding):
        member = bench.authorities.issue("ledger-3", bench.folder / "late")
        with contextlib.closing(TlsNetwork(member, {SERVER: bench.address})) as network:
            await renew_at(SERVER, network, member)
        with mock.patch("splitledger.transport.network.label_of", return_value="an earlier wire"):
            network = TlsNetwork(member, {SERVER: bench.address})
        with as_a_later_release(), contextlib.closing(network):
            try:
                await renew_at(SERVER, network, member)
            except OtherReleaseError:
                pytest.fail("The server has not taken its request.")
