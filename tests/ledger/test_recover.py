"""`splitledger recover`, after more has happened to the ledger than the fault model allows."""

import asyncio
import contextlib
import os
import re
import shutil
import sqlite3
import subprocess
from pathlib import Path

import pytest

from splitledger.audit.log import longest_copy
from splitledger.config.folder import RunFolder, load_kit
from splitledger.ledger import layout
from splitledger.ledger.gateway import Gateway, MemberError, open_session
from splitledger.ledger.layout import BOOTSTRAP_KEY, LOG_KEY
from splitledger.protocol.entries import NO_OP
from splitledger.protocol.generations import AWAITED_LOG, AWAITED_RECOVERY
from tests.alliance.kits import Kits
from tests.clusters import SPLITLEDGER, Run, event, splitledger, wait_until, write_job
from tests.ledger.test_started_by_hand import (
    HOSPITAL,
    append,
    assert_promises_kept,
    durable,
    kill,
    state,
    until_all_serve,
)

TWO_AT_ONCE = [
    {"request_put": {"key": key, "value": layout.add_checksum(b"")}} for key in (LOG_KEY, b"x")
]
# What a stolen server key could do to etcd, and no trunk server would.
STRAY_WRITES = {
    "another key": [("kv/put", {"key": b"x", "value": b"y"})],
    "a bad checksum": [("kv/put", {"key": LOG_KEY, "value": b"unsealed"})],
    "a deletion": [("kv/deleterange", {"key": b"\0", "range_end": b"\0"})],
    "another bootstrap": [
        ("kv/put", {"key": BOOTSTRAP_KEY, "value": layout.add_checksum(b"forged")})
    ],
    "a transaction": [("kv/txn", {"success": TWO_AT_ONCE})],
    "a corruption": [
        ("maintenance/alarm", {"action": "ACTIVATE", "memberID": 1, "alarm": "CORRUPT"})
    ],
    "an alarm": [("maintenance/alarm", {"action": "ACTIVATE", "memberID": 1, "alarm": "NOSPACE"})],
    "authentication": [
        ("auth/user/add", {"name": "root", "password": "stolen"}),
        ("auth/role/add", {"name": "root"}),
        ("auth/user/grant", {"user": "root", "role": "root"}),
        ("auth/enable", {}),
    ],
}


@contextlib.asynccontextmanager
async def as_a_server(kits: Kits):
    member = load_kit(kits.kit("trunk-2")).members["ledger-0"]
    async with open_session(kits.credentials("trunk-2").client_context()) as session:
        yield Gateway(session, member.client)


async def as_the_first_generation(kits: Kits, entry: bytes) -> bytes:
    """Writes to the ledger as a server would that has not heard of the recovery."""
    async with as_a_server(kits) as gateway:
        while True:
            with contextlib.suppress(MemberError):
                await gateway.append(layout.add_checksum(entry))
                return entry
            await asyncio.sleep(0.1)


def recover(kits: Kits, *options: str, status: int = 0) -> str:
    done = splitledger("recover", kits.root, *options, status=status)
    return done.stdout + done.stderr


def until_none_serves(kits: Kits) -> None:
    wait_until(lambda: all(each and not each["ready"] for each in kits.status().values()))


def votes(kits: Kits) -> dict[str, int]:
    return {name: kits.said_by(name).count(": voting") for name in kits.job.members}


def until_all_vote_again(kits: Kits, before: dict[str, int]) -> None:
    wait_until(lambda: all(count > before[name] for name, count in votes(kits).items()))


@pytest.mark.parametrize("kinds", [[*STRAY_WRITES][n::3] for n in range(3)], ids=range(3))
def test_a_spoilt_ledger_is_replaced_with_nothing_lost(kits: Kits, kinds: list[str]) -> None:
    async def write_astray(kind: str) -> None:
        async with as_a_server(kits) as gateway:
            for path, request in STRAY_WRITES[kind]:
                await gateway._call(path, request, object)

    until_all_serve(kits)
    assert "Nothing has changed" in recover(kits)
    for kind in kinds:
        before = votes(kits)
        asyncio.run(write_astray(kind))
        until_none_serves(kits)
        assert "The ledger is recovered" in recover(kits)
        until_all_vote_again(kits, before)
        kits.until_more_saved(HOSPITAL)
    assert_promises_kept(kits)


def test_an_etcd_that_a_stranger_has_added_is_left_behind_with_no_operator(kits: Kits) -> None:
    async def add_an_etcd() -> None:
        async with as_a_server(kits) as gateway:
            with contextlib.suppress(MemberError):  # the answer may be cut off by the healing
                await gateway._call(
                    "cluster/member/add", {"peerURLs": ["https://127.0.0.1:9"]}, object
                )

    until_all_serve(kits)
    before = votes(kits)
    asyncio.run(add_an_etcd())
    until_all_vote_again(kits, before)
    kits.until_more_saved(HOSPITAL)
    assert_promises_kept(kits)


def test_a_compaction_of_entries_that_no_server_has_read_is_recovered_from(kits: Kits) -> None:
    async def compact() -> None:
        async with as_a_server(kits) as gateway:
            written = [await gateway.append(layout.add_checksum(NO_OP)) for _ in range(3)]
            with contextlib.suppress(MemberError):
                await gateway.compact(written[-1].revision, written[-1].cluster_id)

    until_all_serve(kits)
    kill(kits, *kits.job.servers)
    asyncio.run(compact())
    kits.start(*kits.job.servers)
    wait_until(lambda: all(AWAITED_LOG in kits.waiting(name) for name in kits.job.servers))
    refusal = recover(kits, status=1)  # as nothing shows that no server had stored those entries
    assert not any(kits.credentials(name).generation.exists() for name in kits.job.servers)
    recover(kits, *re.findall(r"`(--accept-loss-after) (\d+)`", refusal)[0])
    kits.until_more_saved(HOSPITAL)
    assert_promises_kept(kits)


def test_no_older_disk_joins_the_new_generation(kits: Kits) -> None:
    """trunk-0 and the members' old disks have entries that the new ledger leaves out."""
    until_all_serve(kits)
    kill(kits, HOSPITAL)
    told = durable(kits, "trunk-0")  # a hospital that has heard what is left out rightly stops
    wait_until(lambda: durable(kits, "trunk-1") >= told > 0)
    kill(kits, "trunk-1", "trunk-2")
    left_out = asyncio.run(append(kits, 1500))
    wait_until(lambda: durable(kits, "trunk-0") >= left_out)
    kill(kits, "trunk-0", *kits.job.members)
    for name in kits.job.members:
        state(kits, name).rename(kits.home / name)
    kits.start("trunk-1", "trunk-2", *kits.job.members)
    wait_until(lambda: all("the ledger" in kits.waiting(name) for name in ("trunk-1", "trunk-2")))
    assert "trunk-0 did not answer" in recover(kits, status=1)
    assert "The ledger is recovered" in recover(kits, "--without", "trunk-0")
    assert durable(kits, "trunk-1") < left_out

    kill(kits, *kits.job.members)
    for name in kits.job.members:
        shutil.copytree(kits.home / name, state(kits, name), dirs_exist_ok=True)
    kits.start(*kits.job.members)
    earlier = asyncio.run(as_the_first_generation(kits, b"a late round"))
    kits.start("trunk-0", HOSPITAL)
    kits.until_more_saved(HOSPITAL)
    until_all_serve(kits)
    assert "entries that `splitledger recover` left out" in kits.said_by("trunk-0")
    assert_promises_kept(kits)
    log = longest_copy(RunFolder(kits.root), load_kit(kits.kit(HOSPITAL)).run)
    assert earlier not in [row.entry for row in log]


def test_a_ledger_that_is_only_down_is_left_alone(kits: Kits) -> None:
    """Its members may hold steps that were reported by a server whose disk has since been lost."""
    until_all_serve(kits)
    kill(kits, *kits.job.members[:2])
    until_none_serves(kits)
    refusal = recover(kits, status=1)
    assert "nothing has changed" in refusal and "ledger-3 waits for ledger-0 or ledger-1" in refusal
    kits.start(*kits.job.members[:2])
    kits.until_more_saved(HOSPITAL)
    assert all(each["generation"]["ends"] == [] for each in kits.status().values())


def test_an_empty_log_does_not_hide_the_servers_that_were_added(tmp_path: Path) -> None:
    """One disk is lost. Its server was once the only one asked, and every saved step was lost."""
    with Kits(tmp_path, "studies = [32]", "trunk_servers = 1") as kits:
        kits.hosts["trunk-1"] = kits.hosts["ledger-0"]
        kits.provision("--trial")
        kits.start("trunk-0", *kits.job.members)
        wait_until(lambda: "trunk-0: ready" in splitledger("status", kits.root, status=None).stdout)
        splitledger("add-server", kits.root, "trunk-1")
        kits.start("trunk-1")
        until_all_serve(kits)
        written = asyncio.run(append(kits, 3))
        wait_until(lambda: durable(kits, "trunk-1") >= written)
        kill(kits, "trunk-0", "trunk-1")
        asyncio.run(append(kits, 1, trim=written))
        shutil.rmtree(state(kits, "trunk-0"))
        kits.start("trunk-0")
        wait_until(lambda: AWAITED_LOG in kits.waiting("trunk-0"))
        assert "trunk-1 did not answer" in recover(kits, status=1)
        assert "trunk-1: does not answer" in splitledger("status", kits.root).stdout
        kits.start("trunk-1")
        wait_until(lambda: durable(kits, "trunk-0") >= written)


def test_a_recovery_that_is_killed_loses_nothing_when_the_old_ledger_returns(kits: Kits) -> None:
    members = kits.job.members
    until_all_serve(kits)
    wait_until(lambda: all(list(kits.credentials(m).folder.glob("reached-*-0")) for m in members))
    kill(kits, *members)
    for name in members:
        state(kits, name).rename(kits.home / name)
    kits.start(*members)
    wait_until(lambda: all(AWAITED_RECOVERY in kits.waiting(name) for name in members))
    until_none_serves(kits)
    with subprocess.Popen([*SPLITLEDGER, "recover", kits.root]) as command:
        wait_until(lambda: any(kits.credentials(s).generation.exists() for s in kits.job.servers))
        command.kill()
    kill(kits, *members)
    for name in members:
        shutil.copytree(kits.home / name, state(kits, name), dirs_exist_ok=True)
    kits.start(*members)
    recover(kits)
    kits.until_more_saved(HOSPITAL)
    assert_promises_kept(kits)


def test_a_hospital_stops_at_a_log_that_lacks_a_step_in_its_history(kits: Kits) -> None:
    """Even with no state folder. Only the disks of trunk-0 and trunk-1 had its last steps."""
    members = kits.job.members
    until_all_serve(kits)
    kill(kits, "trunk-2")
    kits.until_more_saved(HOSPITAL, 5)
    wait_until(lambda: all(list(kits.credentials(m).folder.glob("reached-*-0")) for m in members))
    kill(kits, HOSPITAL, "trunk-0", "trunk-1", *members)
    for name in (HOSPITAL, *members):
        shutil.rmtree(state(kits, name))
    kits.start("trunk-2", *members)
    wait_until(lambda: "the ledger" in kits.waiting("trunk-2"))
    recover(kits, "--without", "trunk-0", "--without", "trunk-1")
    kits.start("trunk-1", HOSPITAL)
    assert kits.processes[HOSPITAL].wait(timeout=200) == 1
    assert "a log that differs from what this hospital was told" in kits.said_by(HOSPITAL)


def test_a_run_that_loses_every_ledger_disk_stops_and_can_be_recovered(tmp_path) -> None:
    lines = "studies = [2560, 1280]", "trunk_servers = 3", event(0.5, "wipe", "ledger-*")
    job, root = write_job(tmp_path, *lines), tmp_path / "run"
    assert AWAITED_RECOVERY in splitledger("run", job, "--dir", root, status=1).stderr
    assert "The ledger is recovered" in splitledger("recover", root).stdout
    splitledger("run", job, "--dir", root)
    run = Run(RunFolder(root))
    run.assert_promises_kept()
    assert run.report["saved_steps"] == 120


def leave_only_a_damaged_log(kits: Kits) -> None:
    """No other server has a log, and the ledger is trimmed."""
    until_all_serve(kits)
    kill(kits, HOSPITAL)
    written = asyncio.run(append(kits, 3))
    wait_until(lambda: all(durable(kits, name) >= written for name in kits.job.servers))
    kill(kits, *kits.job.servers)
    asyncio.run(append(kits, 1, trim=written))
    with contextlib.closing(sqlite3.connect(state(kits, "trunk-0") / "records.sqlite")) as records:
        records.executescript("UPDATE records SET checksum = x'00' WHERE kind != 'log'")
    for name in "trunk-1", "trunk-2":
        (state(kits, name) / "records.sqlite").unlink()


def test_a_server_takes_its_log_back_from_records_whose_index_is_damaged(kits: Kits) -> None:
    """`recover` once cut the log at 0."""
    leave_only_a_damaged_log(kits)
    kits.start(*kits.job.servers, HOSPITAL)
    wait_until(lambda: any(state(kits, "trunk-0").glob("damaged-*")))
    kits.until_more_saved(HOSPITAL)
    assert all(each["generation"]["ends"] == [] for each in kits.status().values())


SHORT_OF_MEMORY = """
import os, psutil

real = psutil.virtual_memory
psutil.virtual_memory = lambda: real()._replace(available=0) if os.path.exists({flag!r}) else real()
"""


def test_a_server_takes_its_log_back_once_a_shortage_of_memory_has_passed(
    kits: Kits, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    leave_only_a_damaged_log(kits)
    (flag := tmp_path / "short").touch()
    (tmp_path / "sitecustomize.py").write_text(SHORT_OF_MEMORY.format(flag=str(flag)))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    kits.start(*kits.job.servers, HOSPITAL)
    wait_until(lambda: "too little memory" in kits.said_by("trunk-0"))
    flag.unlink()
    kits.until_more_saved(HOSPITAL)


def test_no_recovery_hides_that_every_disk_has_been_lost(kits: Kits) -> None:
    servers, members = kits.job.servers, kits.job.members
    for names, note in (servers, "stored-*-0"), (members, "reached-*-0"):
        for name in names:
            wait_until(lambda: list(kits.credentials(name).folder.glob(note)))  # noqa: B023
    kill(kits, HOSPITAL, *servers, *members)
    for name in (*servers, *members):
        shutil.rmtree(state(kits, name))
    kits.start(*servers, *members)
    wait_until(lambda: all("the ledger" in kits.waiting(name) for name in servers))
    assert "--accept-loss-after 0" in recover(kits, status=1)
    assert "The ledger is recovered" in recover(kits, "--accept-loss-after", "0")
    wait_until(lambda: all(map(kits.status().get, servers)))
    assert [kits.status()[name]["saved"] for name in servers] == [0] * len(servers)
