"""The inbox at which a job's process takes the callers that `serve` hands over."""

import asyncio
import secrets
import socket
import struct

import pytest

from splitledger.transport.routes import accept, hand_over, listener_at


def test_a_caller_that_has_gone_is_no_error_at_a_jobs_inbox() -> None:
    """After an error, a server pauses before it takes the next caller."""

    async def play(door: socket.socket, inbox: socket.socket, name: str) -> None:
        with socket.create_connection(door.getsockname()) as stranger, door.accept()[0] as gone:
            stranger.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            stranger.close()
            with pytest.raises(ConnectionResetError):
                gone.recv(1)
            assert await hand_over(gone, name)
        with socket.create_connection(door.getsockname()) as caller, door.accept()[0] as waiting:
            assert await hand_over(waiting, name)
            taken, address = await accept(inbox)
            taken.close()
            assert address == caller.getsockname()

    name = f"@inbox-{secrets.token_hex(8)}"
    with socket.create_server(("127.0.0.1", 0)) as door, listener_at(name) as inbox:
        inbox.setblocking(False)
        asyncio.run(play(door, inbox, name))
