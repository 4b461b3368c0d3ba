"""One write that no trunk server would make, with a server's key, to real members and real etcd."""

import contextlib
from pathlib import Path

import msgspec
import pytest

from splitledger.ledger import layout
from splitledger.ledger.gateway import Gateway, MemberError, _Done
from splitledger.ledger.layout import BOOTSTRAP_KEY, LOG_KEY, Bootstrap
from tests.ledger.rig import MEMBERS, A, Rig, running_rig, until, waited

_EARLIER = layout.bootstrap_values(Bootstrap(("forged",), -100, -100), [])[BOOTSTRAP_KEY]
_TWO_AT_ONCE = [
    {"request_put": {"key": key, "value": layout.add_checksum(b"")}} for key in (LOG_KEY, b"x")
]
STRAYS = {
    "another key": [("kv/put", {"key": b"x", "value": b"y"})],
    "a bad checksum": [("kv/put", {"key": LOG_KEY, "value": b"unsealed"})],
    "a deletion": [("kv/deleterange", {"key": b"\0", "range_end": b"\0"})],
    "another bootstrap": [("kv/put", {"key": BOOTSTRAP_KEY, "value": _EARLIER})],
    "a transaction": [("kv/txn", {"success": _TWO_AT_ONCE})],
    "an alarm": [("maintenance/alarm", {"action": "ACTIVATE", "memberID": 1, "alarm": "NOSPACE"})],
    "a corruption": [
        ("maintenance/alarm", {"action": "ACTIVATE", "memberID": 1, "alarm": "CORRUPT"})
    ],
    "a new member": [("cluster/member/add", {"peerURLs": ["https://127.0.0.1:9"]})],
    "authentication": [
        ("auth/user/add", {"name": "root", "password": "stolen"}),
        ("auth/role/add", {"name": "root"}),
        ("auth/user/grant", {"user": "root", "role": "root"}),
        ("auth/enable", {}),
    ],
}


async def write_astray(rig: Rig, kind: str) -> None:
    async with rig.session("trunk-2") as session:
        for path, request in STRAYS[kind]:
            with contextlib.suppress(MemberError):  # the answer may be cut off by the healing
                await Gateway(session, rig.members[A].client)._call(path, request, _Done)


def bootstraps(rig: Rig) -> int:
    return sum(rig.output(name).count("bootstrapping the ledger") for name in MEMBERS)


@pytest.mark.parametrize("kinds", [[*STRAYS][:5], [*STRAYS][5:]], ids=["values", "others"])
@waited
async def test_the_ledger_heals_by_itself(tmp_path: Path, kinds: list[str]) -> None:
    async with running_rig(tmp_path) as rig:
        for kind in kinds:
            await rig.commit(kind.encode())
            await rig.until_repaired()
            before = bootstraps(rig)
            await write_astray(rig, kind)
            await until(lambda before=before: bootstraps(rig) >= before + 2)
            await rig.until_repaired()
        await rig.assert_log(*(kind.encode() for kind in kinds))


@waited
async def test_a_copy_with_entries_that_the_new_log_lacks_is_set_aside(tmp_path: Path) -> None:
    async with running_rig(tmp_path) as rig:
        await rig.commit(b"before")
        for name in MEMBERS:
            rig.back_up(name)
        for server in rig.servers:
            await server.stop()
        await rig.client().append(b"unread")
        await rig.until_repaired()
        rig.kill(*MEMBERS)
        for name in MEMBERS[1:]:
            rig.roll_back(name)
        for server in rig.servers:
            server.start()
        rig.start(*MEMBERS[1:])
        await rig.until_voting(*MEMBERS[1:])
        rig.start(A)
        await rig.until_voting(A)
        (kept,) = (path for name in MEMBERS for path in rig.state(name).glob("set-aside/*"))
        assert msgspec.msgpack.decode(kept.read_bytes())["entries"][-1] == b"unread"


@waited
async def test_a_disk_that_cannot_be_read_for_a_while_is_not_taken_for_lost(tmp_path: Path) -> None:
    async with running_rig(tmp_path) as rig:
        await rig.commit(b"before")
        rig.kill(*MEMBERS)
        (folder,) = rig.state(A).glob("etcd-*")
        (obstacle := folder / "member" / "wal" / "z.wal").mkdir()  # to read it is an `OSError`
        rig.start(*MEMBERS[:2])
        await until(
            lambda: "an error to pass" in rig.waiting(A) or "bootstrapping" in rig.output(A)
        )
        assert "an error to pass" in rig.waiting(A)
        obstacle.rmdir()
        await rig.assert_log(b"before")
