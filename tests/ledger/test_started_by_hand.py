"""The supervisor with real trunk servers and a real operator, and no launcher to watch."""

import asyncio
import contextlib
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from splitledger.config.folder import RunFolder, load_kit
from splitledger.ledger import layout
from splitledger.ledger.client import EtcdLedger
from splitledger.ledger.gateway import Gateway, open_session
from splitledger.protocol.entries import NO_OP
from splitledger.protocol.ports import LedgerUnavailableError
from tests.alliance.kits import Kits
from tests.clusters import SPLITLEDGER, splitledger, wait_until

HOSPITAL = "hospital-0"


@pytest.fixture
def kits(tmp_path: Path) -> Iterator[Kits]:
    with Kits(tmp_path, "studies = [64000]", "trunk_servers = 3", "in_flight = 1") as kits:
        kits.provision("--trial")
        kits.start(*kits.job.nodes)
        kits.until_more_saved(HOSPITAL)
        yield kits
    for name in kits.job.members:  # etcd reserves 128 MB for its write-ahead log
        shutil.rmtree(state(kits, name), ignore_errors=True)


def state(kits: Kits, name: str) -> Path:
    return RunFolder(kits.kit(name)).state(name)


def kill(kits: Kits, *names: str) -> None:
    for name in names:
        os.killpg(kits.processes[name].pid, signal.SIGKILL)
        kits.processes[name].wait()


def bootstraps(kits: Kits) -> int:
    return sum(kits.said_by(name).count("bootstrapping the ledger") for name in kits.job.members)


async def append(kits: Kits, entries: int, trim: int = 0) -> int:
    """As trunk-0 would. Returns the position of the last."""
    members = [member.client for member in load_kit(kits.kit("trunk-0")).members.values()]
    ledger = EtcdLedger(members, kits.credentials("trunk-0").client_context())
    positions: list[int] = []
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(ledger.close)
        while len(positions) < entries:
            with contextlib.suppress(LedgerUnavailableError):
                positions.append(await ledger.append(NO_OP))
        await ledger.trim(trim)
    return positions[-1]


def test_an_order_to_retire_lasts_only_as_long_as_its_command(kits: Kits) -> None:
    wait_until(lambda: all(each and each["ready"] for each in kits.status().values()))
    kill(kits, *kits.job.members)
    wait_until(lambda: all("the ledger" in kits.waiting(name) for name in kits.job.servers))
    with pytest.raises(subprocess.TimeoutExpired):  # which kills it
        subprocess.run([*SPLITLEDGER, "retire", kits.root, "trunk-2"], timeout=8)
    kill(kits, "trunk-2")
    before = bootstraps(kits)
    kits.start("ledger-0", "ledger-1")
    wait_until(lambda: "trunk-2 to say" in kits.waiting("ledger-0") or bootstraps(kits) > before)
    assert bootstraps(kits) == before

    splitledger("retire", kits.root, "trunk-2")  # a member and a server are gone for good
    kits.until_more_saved(HOSPITAL)
    assert kits.status()["trunk-0"]["retired"] == ["trunk-2"]


def test_a_server_that_was_given_up_passes_on_no_dropped_entry(kits: Kits) -> None:
    def durable(name: str) -> int:
        return (kits.status()[name] or {"durable": -1})["durable"]

    wait_until(lambda: all("voting" in kits.said_by(name) for name in kits.job.members))
    kill(kits, HOSPITAL, "trunk-0", "trunk-1", "ledger-2")
    dropped = asyncio.run(append(kits, 20))
    wait_until(lambda: durable("trunk-2") >= dropped)
    kill(kits, "trunk-2", "ledger-0", "ledger-1")
    shutil.rmtree(state(kits, "ledger-0"))
    kits.start("trunk-0", "trunk-1", "ledger-0", "ledger-2")
    wait_until(lambda: "trunk-2 to say" in kits.waiting("ledger-0"))
    wait_until(lambda: splitledger("retire", kits.root, "trunk-2", status=None).returncode == 0)
    trimmed = asyncio.run(append(kits, 200))
    wait_until(lambda: min(durable("trunk-0"), durable("trunk-1")) >= trimmed)
    asyncio.run(append(kits, 1, trim=trimmed))
    time.sleep(1)  # in which etcd writes that down
    kill(kits, "ledger-0", "ledger-2")  # the next cluster no longer carries the `Retire`
    kits.start(*kits.job.members)
    asyncio.run(append(kits, 1))

    # All is repaired. Then a server loses its disk, and finds only the one that was given up.
    kill(kits, "trunk-0", "trunk-1")
    shutil.rmtree(state(kits, "trunk-1"))
    kits.start("trunk-2", "trunk-1")
    wait_until(lambda: all("copy the log" in kits.waiting(name) for name in ("trunk-1", "trunk-2")))
    assert durable("trunk-1") < dropped
    kits.start("trunk-0", HOSPITAL)
    kits.until_more_saved(HOSPITAL)


def test_a_compaction_of_entries_that_no_server_has_read_is_healed(kits: Kits) -> None:
    async def compact() -> None:
        member = load_kit(kits.kit("trunk-2")).members["ledger-0"]
        async with open_session(kits.credentials("trunk-2").client_context()) as session:
            gateway = Gateway(session, member.client)
            written = [await gateway.append(layout.add_checksum(NO_OP)) for _ in range(3)]
            await gateway.compact(written[-1].revision)

    wait_until(lambda: all("voting" in kits.said_by(name) for name in kits.job.members))
    kill(kits, *kits.job.servers)
    asyncio.run(compact())
    kits.start(*kits.job.servers)
    kits.until_more_saved(HOSPITAL)
    assert any("which no server has read" in kits.said_by(name) for name in kits.job.members)


def test_the_loss_of_every_disk_is_noticed(kits: Kits) -> None:
    members = kits.job.members
    wait_until(lambda: all(list(kits.credentials(m).folder.glob("reached-*")) for m in members))
    kill(kits, *kits.job.nodes)
    for name in kits.job.nodes:
        shutil.rmtree(state(kits, name))
    before = bootstraps(kits)
    kits.start(*kits.job.nodes)
    wait_until(
        lambda: bootstraps(kits) > before or any(kits.processes[name].poll() for name in members)
    )
    assert bootstraps(kits) == before
    assert any("saved steps are lost" in kits.said_by(name) for name in members)


def test_a_second_member_is_replaced_only_once_the_first_successor_votes(kits: Kits) -> None:
    old = kits.processes["ledger-2"]
    kits.kit("ledger-2").rename(kits.home / "old")  # so that the new kit has its place
    kits.hosts["ledger-2"] += "0"
    os.killpg(old.pid, signal.SIGKILL)
    old.wait()
    shutil.rmtree(RunFolder(kits.home / "old").state("ledger-2"))
    kits.provision("--trial")
    splitledger("replace", kits.root, "ledger-2")
    second = subprocess.run([*SPLITLEDGER, "replace", kits.root, "ledger-1"], capture_output=True)
    assert second.returncode and b"does not vote" in second.stderr

    kits.start("ledger-2")
    wait_until(lambda: kits.said_by("ledger-2").count("ledger-2: voting") >= 2)
    splitledger("replace", kits.root, "ledger-1")
