"""The ledger's members with real trunk servers and a real operator, and no launcher to watch."""

import asyncio
import contextlib
import shutil
import signal
from pathlib import Path

from splitledger.config.folder import RunFolder, load_kit
from splitledger.ledger.client import EtcdLedger
from splitledger.node.process import waiting_for
from splitledger.protocol.entries import NO_OP
from splitledger.protocol.ports import LedgerUnavailableError
from tests.alliance.kits import Kits
from tests.clusters import signal_group, splitledger, wait_until

HOSPITAL = "hospital-0"


def state(kits: Kits, name: str) -> Path:
    return RunFolder(kits.kit(name)).state(name)


def kill(kits: Kits, *names: str) -> None:
    for name in names:
        signal_group(kits.processes[name].pid, signal.SIGKILL)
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


def durable(kits: Kits, name: str) -> int:
    return (kits.status()[name] or {"durable": -1})["durable"]


def until_all_serve(kits: Kits) -> None:
    wait_until(lambda: all("voting" in kits.said_by(name) for name in kits.job.members))
    wait_until(lambda: all(each and each["ready"] for each in kits.status().values()))


def assert_promises_kept(kits: Kits) -> None:
    splitledger("verify", kits.gather().root)


def test_entries_that_only_a_lost_disk_has_read_are_still_true_when_it_returns(kits: Kits) -> None:
    """A bootstrap once left such entries out, and the disk then brought back another log."""
    forgetful, absent, *others = kits.job.members
    until_all_serve(kits)
    kill(kits, HOSPITAL, "trunk-1", "trunk-2", others[-1])
    committed = asyncio.run(append(kits, 200))
    wait_until(lambda: durable(kits, "trunk-0") >= committed)
    kill(kits, "trunk-0", forgetful, absent, *others[:-1])
    state(kits, "trunk-0").rename(kits.home / "lost")
    shutil.rmtree(state(kits, forgetful))
    kits.start(*kits.job.servers, forgetful, *others)
    assert asyncio.run(append(kits, 1)) > committed

    kits.start(absent, HOSPITAL)
    kits.until_more_saved(HOSPITAL)
    kill(kits, "trunk-0")
    shutil.rmtree(state(kits, "trunk-0"))
    (kits.home / "lost").rename(state(kits, "trunk-0"))
    kits.start("trunk-0")
    until_all_serve(kits)
    kits.until_more_saved(HOSPITAL)
    assert_promises_kept(kits)


def test_a_blackout_needs_no_operator_with_a_member_and_a_server_gone_for_good(kits: Kits) -> None:
    gone = ("trunk-1", kits.job.members[0])
    until_all_serve(kits)
    kill(kits, *gone)
    kits.until_more_saved(HOSPITAL)
    left = [name for name in kits.job.nodes if name not in gone]
    kill(kits, *left)
    kits.start(*left)
    kits.until_more_saved(HOSPITAL)
    kill(kits, *left)  # and `verify` finds all that the hospital was told on the servers' disks
    assert_promises_kept(kits)


def test_a_machine_that_slept_through_its_replacement_leads_no_bootstrap(tmp_path: Path) -> None:
    """With one more disk lost, its old disk and a lagging one would leave commits out."""
    with Kits(tmp_path, "studies = [64000]", "trunk_servers = 2") as kits:
        replaced, emptied, absent, lagging = members = kits.job.members
        kits.provision("--trial")
        kits.give_a_dns_entry(replaced)
        kits.start(*members)
        asyncio.run(append(kits, 1))
        wait_until(lambda: all("voting" in kits.said_by(name) for name in members))
        kill(kits, *members)
        kits.start(replaced)
        wait_until(lambda: "needs 3 of its 4" in kits.waiting(replaced))
        old, old_state = kits.processes[replaced], state(kits, replaced)
        signal_group(old.pid, signal.SIGSTOP)
        votes = {name: kits.said_by(name).count(": voting") for name in members}
        kits.move(replaced)
        kits.start(*members)
        wait_until(
            lambda: all(kits.said_by(name).count(": voting") > n for name, n in votes.items())
        )

        kill(kits, lagging)
        committed = asyncio.run(append(kits, 5))
        kill(kits, replaced, emptied, absent)
        shutil.rmtree(state(kits, emptied))
        before = bootstraps(kits)
        kits.start(emptied, lagging)
        wait_until(lambda: all("needs 3 of its 4" in kits.waiting(m) for m in (emptied, lagging)))
        signal_group(old.pid, signal.SIGCONT)
        wait_until(
            lambda: "to lead to this machine" in waiting_for(old_state) or bootstraps(kits) > before
        )
        assert bootstraps(kits) == before
        kits.start(absent)
        assert asyncio.run(append(kits, 1)) > committed


def test_the_loss_of_every_disk_is_noticed(kits: Kits) -> None:
    members = kits.job.members
    wait_until(lambda: all(list(kits.credentials(m).folder.glob("reached-*-0")) for m in members))
    kill(kits, *kits.job.nodes)
    for name in kits.job.nodes:
        shutil.rmtree(state(kits, name))
    before = bootstraps(kits)
    kits.start(*kits.job.nodes)
    wait_until(lambda: all("the log had reached" in kits.waiting(name) for name in members))
    assert bootstraps(kits) == before
