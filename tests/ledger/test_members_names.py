"""A server still finds every member while the name server is away."""

import asyncio
import socket
import ssl
import threading
from unittest.mock import Mock

import pytest

from splitledger.ledger.client import EtcdLedger


def test_a_member_that_was_never_used_is_dialled(monkeypatch: pytest.MonkeyPatch) -> None:
    was_asked, callers = threading.Event(), []

    def look_up(host: str) -> str:
        was_asked.set()
        return "127.0.0.1"

    def answer(_: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        callers.append(writer)
        writer.close()

    async def play() -> None:
        async with await asyncio.start_server(answer, "127.0.0.1") as member:
            address = f"member.test:{member.sockets[0].getsockname()[1]}"
            monkeypatch.setattr(socket, "getaddrinfo", Mock(side_effect=socket.gaierror))
            monkeypatch.setattr(socket, "gethostbyname", look_up)
            ledger = EtcdLedger([address], ssl.create_default_context())
            async with ledger._session:
                await asyncio.to_thread(was_asked.wait, 10)
                monkeypatch.setattr(socket, "gethostbyname", socket.getaddrinfo)
                await ledger.raft_roles()

    asyncio.run(play())
    assert callers
