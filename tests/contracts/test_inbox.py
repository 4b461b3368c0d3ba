"""The inbox at which a job's process takes the callers that `serve` hands over."""

import asyncio
import os
import secrets
import socket
import struct
from collections.abc import Awaitable, Callable

import pytest

from splitledger.system.concurrency import race
from splitledger.transport.door import Inboxes
from splitledger.transport.routes import accept, listener_at, until_readable


def played(play: Callable[[socket.socket, Inboxes, socket.socket], Awaitable[None]]) -> None:
    inboxes = Inboxes(name := f"@inbox-{secrets.token_hex(8)}")

    async def as_a_job() -> None:
        await asyncio.sleep(0)  # in which the door begins to listen
        with socket.create_server(("127.0.0.1", 0)) as door, listener_at(f"{name}/job") as inbox:
            inbox.setblocking(False)
            await play(door, inboxes, inbox)

    asyncio.run(race(inboxes.keep_open(), as_a_job()))


def test_a_caller_that_has_gone_is_no_error_at_a_jobs_inbox() -> None:
    """After an error, a server pauses before it takes the next caller."""

    @played
    async def _(door: socket.socket, inboxes: Inboxes, inbox: socket.socket) -> None:
        with socket.create_connection(door.getsockname()) as stranger, door.accept()[0] as gone:
            stranger.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            stranger.close()
            with pytest.raises(ConnectionResetError):
                gone.recv(1)
            while not await inboxes.hand_over(gone, "job"):
                await asyncio.sleep(0.01)
        with socket.create_connection(door.getsockname()) as caller, door.accept()[0] as waiting:
            assert await inboxes.hand_over(waiting, "job")
            taken, address = await accept(inbox)
            taken.close()
            assert address == caller.getsockname()
            assert not await inboxes.hand_over(waiting, "another")
            inbox.close()
            assert not await inboxes.hand_over(waiting, "job")


def test_another_user_of_the_machine_gets_no_caller(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(os, "geteuid", lambda: os.getuid() + 1)

    @played
    async def _(door: socket.socket, inboxes: Inboxes, inbox: socket.socket) -> None:
        await until_readable(inbox)
        assert not inbox.recv(1) and not await inboxes.hand_over(door, "job")


@pytest.mark.parametrize("kind", [socket.SOCK_DGRAM, socket.SOCK_SEQPACKET])
def test_only_the_door_can_reach_an_inbox(kind: socket.SocketKind) -> None:
    @played
    async def _(door: socket.socket, inboxes: Inboxes, inbox: socket.socket) -> None:
        with socket.socket(socket.AF_UNIX, kind) as flood, pytest.raises(OSError):
            flood.connect(inbox.getsockname())
