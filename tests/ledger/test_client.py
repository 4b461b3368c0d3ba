"""Appending, following and trimming, on real etcd."""

import asyncio
import contextlib
import signal
import socket
import ssl
from pathlib import Path

import pytest

from splitledger.errors import BadInputError, is_passing
from splitledger.ledger import layout
from splitledger.ledger.client import EtcdLedger
from splitledger.ledger.gateway import Gateway, MemberError
from splitledger.ledger.member.copies import read_copy
from splitledger.ledger.member.etcd import find_etcd
from splitledger.protocol.ports import (
    DamagedError,
    LedgerBehindError,
    LedgerUnavailableError,
    TrimmedError,
)
from tests.ledger.rig import MEMBERS, A, Rig, running_rig, until, waited


async def read(ledger: EtcdLedger, after: int, through: int) -> list[bytes]:
    log: list[bytes] = []
    while True:
        with contextlib.suppress(LedgerUnavailableError):
            async for entries in ledger.follow(after + len(log)):
                log += entries
                if after + len(log) >= through:
                    return log[: through - after]


async def append(ledger: EtcdLedger, entry: bytes) -> int:
    while True:
        with contextlib.suppress(LedgerUnavailableError):
            return await ledger.append(entry)


async def trim(ledger: EtcdLedger, through: int) -> None:
    while True:
        with contextlib.suppress(LedgerUnavailableError):
            return await ledger.trim(through)


async def black_out(rig: Rig) -> None:
    rig.kill(*MEMBERS)
    rig.start(*MEMBERS)
    await rig.until_voting(*MEMBERS)


@waited
async def test_a_server_of_another_generation_takes_nothing_from_the_ledger(tmp_path: Path) -> None:
    async with running_rig(tmp_path) as rig:
        addresses = [rig.members[member].client for member in MEMBERS]
        stray = EtcdLedger(addresses, rig.credentials("trunk-0").client_context(), generation=1)
        rig.clients.append(stray)
        await append(ledger := rig.client(), b"before")
        for call in stray.append(b"stray"), anext(stray.follow(0)), stray.trim(1):
            with pytest.raises(LedgerUnavailableError, match="is of another generation"):
                await call
        log = await read(ledger, 0, await append(ledger, b"after"))
        assert b"before" in log and b"stray" not in log


@waited
async def test_carried_entries_are_read_however_long_that_takes(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """On a thin link every try once ran out of time, so no server that was behind caught up."""
    read_constant = Gateway.read_constant

    async def slowly(member: Gateway, key: bytes, cluster_id: int) -> bytes:
        await asyncio.sleep(1.5 if key == layout.CARRIED_KEY else 0)
        return await read_constant(member, key, cluster_id)

    async with running_rig(tmp_path) as rig:
        await rig.commit(b"carried")
        await black_out(rig)
        monkeypatch.setattr(Gateway, "read_constant", slowly)
        monkeypatch.setattr("splitledger.ledger.client.GIVE_UP_S", 1)
        assert await asyncio.wait_for(read(rig.client(), 0, 1), 60) == [b"carried"]


@waited
async def test_positions_and_trimming_carry_over_from_cluster_to_cluster(tmp_path: Path) -> None:
    async with running_rig(tmp_path) as rig:
        ledger = rig.client()
        entries = [b"", bytes(100_000), *(b"%d" % number for number in range(40))]
        positions = await asyncio.gather(*(append(ledger, entry) for entry in entries))
        last = max(positions)
        log = await read(ledger, 0, last)
        assert [log[position - 1] for position in positions] == entries

        await until(lambda: all(len(server.log) >= last for server in rig.servers))
        await trim(ledger, 20)
        await trim(ledger, 10)
        for _ in ("as trimmed", "as carried once", "as carried twice"):
            assert await read(ledger, 20, last) == log[20:]
            with pytest.raises(TrimmedError) as trimmed:
                await read(ledger, 3, last)
            assert 3 < trimmed.value.through <= 20
            position = await append(ledger, b"next")
            assert await read(ledger, position - 1, position) == [b"next"]
            await rig.until_repaired()
            await asyncio.sleep(0.5)  # etcd trims in the background
            await black_out(rig)
        with pytest.raises(LedgerBehindError, match="has read 1000"):
            await read(ledger, 1000, 1001)


@waited
async def test_a_cluster_of_another_generation_is_not_followed(tmp_path: Path) -> None:
    async with running_rig(tmp_path) as rig:
        await rig.commit(b"of the first generation")
        with pytest.raises(LedgerUnavailableError, match="another generation"):
            await anext(rig.client(generation=1).follow(0))


@waited
async def test_a_compaction_that_was_meant_for_an_earlier_cluster_trims_nothing(
    tmp_path: Path,
) -> None:
    async with running_rig(tmp_path) as rig, rig.session(A) as session:
        member = Gateway(session, rig.members[A].client)
        await rig.until_repaired()
        earlier = (await member.probe()).cluster_id
        await black_out(rig)
        entries = [b"%d" % number for number in range(10)]
        await rig.commit(*entries)
        with pytest.raises(MemberError):
            await member.compact(8, earlier)
        await rig.assert_log(*entries)


@waited
async def test_a_reader_that_never_writes_leaves_a_silent_member(tmp_path: Path) -> None:
    async with running_rig(tmp_path) as rig:
        for name in MEMBERS:
            rig.signal(signal.SIGSTOP, name)
            await rig.commit(name.encode())
            await until(lambda name=name: name.encode() in rig.servers[1].log)
            rig.signal(signal.SIGCONT, name)


@waited
async def test_a_hospital_cannot_reach_the_ledger(tmp_path: Path) -> None:
    async with running_rig(tmp_path) as rig, rig.session("hospital-0") as session:
        with pytest.raises(MemberError):
            await Gateway(session, rig.members[A].client).append(layout.add_checksum(b"forged"))
        with pytest.raises(OSError):
            await session.get(f"https://{rig.members[A].peer}/members")


@waited
async def test_a_damaged_disk_never_passes_for_another_or_a_shorter_log(tmp_path: Path) -> None:
    async with running_rig(tmp_path) as rig:
        await rig.commit(*(b"entry %d" % number * 20 for number in range(60)))
        await rig.until_repaired()
        rig.kill(*MEMBERS)
        (folder,) = rig.state(A).glob("etcd-*")
        whole = read_copy(folder)
        assert whole.entries[: len(rig.servers[0].log)] == rig.servers[0].log

        wal = min(folder.glob("member/wal/*.wal"))
        content, shorter = wal.read_bytes().rstrip(b"\0") + bytes(16), 0
        for at in range(0, len(content), 7):
            wal.write_bytes(content[:at] + bytes([content[at] ^ 1 << at % 8]) + content[at + 1 :])
            with contextlib.suppress(DamagedError):
                copy = read_copy(folder)
                assert (copy.trimmed, copy.entries) == (0, whole.entries[: copy.position])
                # Probes follow the last entry, so no entry is in a write that might be torn.
                assert copy.position == whole.position or copy.is_cut_short
                shorter += copy.position < whole.position
        assert shorter and not whole.is_cut_short


def test_an_etcd_that_has_no_memory_to_start_is_not_blamed(tmp_path: Path, monkeypatch) -> None:
    (tmp_path / "etcd").write_text("#!/bin/sh\necho fatal error: out of memory >&2\nexit 2\n")
    (tmp_path / "etcd").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(BadInputError) as raised:
        find_etcd()
    assert is_passing(raised.value)


@pytest.mark.parametrize(
    "version",
    [None, "3.3.25", "3.4.22", "3.5.1", "3.5.38-rc.0", "3.6.0", "3.6.40", "4.0.0", "unknown"],
)
def test_a_missing_or_unsound_etcd_is_refused(tmp_path: Path, monkeypatch, version) -> None:
    if version:
        (tmp_path / "etcd").write_text(f"#!/bin/sh\necho etcd Version: {version}\n")
        (tmp_path / "etcd").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(BadInputError, match="etcd-server"):
        find_etcd()


@pytest.mark.parametrize("version", ["3.4.23", "3.4.40", "3.5.16", "3.5.37", "3.5.100"])
def test_a_later_patch_release_of_etcd_is_accepted(tmp_path: Path, monkeypatch, version) -> None:
    (tmp_path / "etcd").write_text(f"#!/bin/sh\necho etcd Version: {version}\n")
    (tmp_path / "etcd").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path))
    assert find_etcd() == tmp_path / "etcd"


def test_a_write_that_outlasts_its_client_only_fails() -> None:
    """A server's `serve` closes its client when `recover` ends a generation, whoever is writing."""

    async def write_and_close(address: str) -> None:
        ledger = EtcdLedger([address], ssl.create_default_context())
        writing = asyncio.create_task(ledger.end())
        await asyncio.sleep(0)
        await ledger.close()
        with pytest.raises(LedgerUnavailableError):
            await writing

    with socket.socket() as refusing:
        refusing.bind(("127.0.0.1", 0))
        asyncio.run(write_and_close(f"127.0.0.1:{refusing.getsockname()[1]}"))
