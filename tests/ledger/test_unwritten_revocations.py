"""A member's etcd refuses a revoked server, even if the member cannot store the list."""

import asyncio
import contextlib
import errno
from pathlib import Path
from unittest import mock

import pytest

from splitledger.identity import revocations
from splitledger.identity.authorities import Authorities
from splitledger.ledger.gateway import Gateway, MemberError
from splitledger.ledger.member import process
from splitledger.system.concurrency import race
from splitledger.transport.trust import Trust
from tests.ledger.rig import A, B, C, idle_rig, waited


@waited
async def test_a_member_with_read_only_credentials_refuses_a_revoked_server(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def dial(server: str) -> None:
        async with rig.session(server) as session:
            await Gateway(session, rig.members[A].client).status()

    async def until_admitted(server: str) -> None:
        while True:
            with contextlib.suppress(MemberError):
                return await dial(server)
            await asyncio.sleep(0.1)

    async def story() -> None:
        await until_admitted("trunk-0")
        authorities = Authorities(tmp_path / "authorities")
        authorities.revoke("trunk-0", authorities.issued("trunk-0"))
        await trust.revocations.take(authorities.revoked())
        for _ in range(3):
            await until_admitted("trunk-1")
            with pytest.raises(MemberError):
                await dial("trunk-0")

    read_only = mock.Mock(side_effect=OSError(errno.EROFS, "Read-only file system"))
    monkeypatch.setattr(revocations, "write_private", read_only)
    async with idle_rig(tmp_path) as rig, asyncio.timeout(180):
        trust = Trust(rig.credentials(A))
        monkeypatch.setattr("splitledger.ledger.member.calls.Trust", lambda _: trust)
        rig.start(B, C)
        await race(process.run_member(rig.config(A)), story())
