"""A job's files may come as slowly as a hospital's limit demands, in virtual time."""

import asyncio
import contextlib
import tempfile
from pathlib import Path
from unittest import mock

import pytest
from blake3 import blake3

from splitledger.jobs import code
from splitledger.jobs.contacts import Contacts
from splitledger.protocol.notices import CodeFile
from tests.trunk.lone import Lone, alone

WEIGHTS = bytes(6 << 20)


@pytest.mark.parametrize(("bytes_s", "arrives"), [(10_000, True), (10, False)])
@alone
async def test_a_fetch_ends_only_if_its_server_stalls(_: Lone, bytes_s: int, arrives: bool) -> None:
    async def receive_payload(size_bytes: int) -> bytes:
        return await asyncio.sleep(size_bytes / bytes_s, WEIGHTS[:size_bytes])

    channel = mock.AsyncMock(receive_payload=receive_payload)
    contacts = Contacts.__new__(Contacts)
    contacts.network, contacts._egress = mock.Mock(), None
    contacts.network.dial.return_value = contextlib.nullcontext(channel)
    plan = mock.Mock(files={"weights": CodeFile(len(WEIGHTS), blake3(WEIGHTS).digest())})
    with tempfile.TemporaryDirectory() as home, mock.patch.object(code, "require_well_formed"):
        with contextlib.suppress(TimeoutError):
            await contacts._fetch_code_from("trunk-0", plan, folder := Path(home, "code"))
        assert (folder / "weights").exists() == arrives
