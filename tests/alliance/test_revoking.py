"""A revocation holds at a server that has missed it, or that cannot store it at once."""

import asyncio
import contextlib
import errno
import secrets
import shutil
import threading
from collections.abc import AsyncIterator
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.utils import (
    decode_dss_signature,
    encode_dss_signature,
)

from splitledger.cli import alliance as commands
from splitledger.config.folder import RunFolder
from splitledger.config.node import NodeConfig
from splitledger.config.timing import LOOK_S
from splitledger.errors import BadInputError, FatalError
from splitledger.identity import authorities, revocations
from splitledger.identity.authorities import Authorities
from splitledger.identity.certificates import Certificate
from splitledger.identity.credentials import Credentials, read_key
from splitledger.jobs.contacts import Contacts
from splitledger.jobs.folders import lay_out
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.operations.operator import Operator
from splitledger.protocol.entries import (
    Drain,
    Order,
    Pause,
    Prune,
    PruneAround,
    PruneWithConsent,
    Retire,
    Stop,
    StopWaiting,
)
from splitledger.protocol.messages import Done, Message, Propose, Revoked, Store
from splitledger.protocol.notices import Enrolled, Plan, Serving, signed
from splitledger.protocol.ports import Channel, LinkError
from splitledger.protocol.queue import Queued
from splitledger.protocol.release import QUEUE
from splitledger.protocol.roster import Place, Roster
from splitledger.protocol.steps import Blob, StepId
from splitledger.system.concurrency import Waits, race, stop
from splitledger.transport.door import Door
from splitledger.transport.network import TlsNetwork
from splitledger.transport.upkeep import watch
from tests.alliance.kits import Kits
from tests.clusters import own_subnet, splitledger, wait_until
from tests.installation.lonely import extend

THIEF, SERVERS = "operator-two", ("trunk-0", "trunk-1")


class Alliance:
    """Its servers are on two machines, and only note the orders that reach them."""

    def __init__(self, home: Path) -> None:
        self.authorities = Authorities.found(home / "authorities")
        names = *SERVERS, "ledger-0", "ledger-1", "operator", THIEF
        self.own = {name: self.authorities.issue(name, home / name) for name in names}
        subnet = own_subnet()
        self.servers = {name: f"{subnet}.{n + 1}:7443" for n, name in enumerate(SERVERS)}
        self.orders: list[str] = []
        self.serials: list[bytes] = []  # of those who gave them

    def revoke(self, *informed: str) -> Revoked:
        self.authorities.revoke(THIEF, self.authorities.issued(THIEF))
        for name in informed:
            self.authorities.introduce(self.own[name])
        return self.authorities.revoked()

    @contextlib.asynccontextmanager
    async def running(self, server: str) -> AsyncIterator[Door]:
        async def note(channel: Channel, _: Message) -> None:
            self.orders.append(channel.peer)
            self.serials.append(channel.peer_serial)
            await channel.send(Done())

        with contextlib.closing(Door(self.own[server], self.servers, self.servers[server])) as door:
            inboxes = f"@{secrets.token_hex(8)}"
            serving = asyncio.create_task(door.serve_jobs(note, inboxes, lambda *_: False))
            await asyncio.sleep(0.01)  # in which it opens its port
            yield door
            await stop(serving)

    def network_of(self, name: str) -> contextlib.closing[TlsNetwork]:
        return contextlib.closing(TlsNetwork(self.own[name], self.servers, job=QUEUE))

    async def takes(self, caller: str, message: Message) -> bool:
        with self.network_of(caller) as network, contextlib.suppress(LinkError):
            async with network.dial("trunk-0") as channel:
                await channel.send(message)
                return bool(
                    await channel.receive(Revoked if isinstance(message, Revoked) else Done)
                )
        return False

    async def until_taken(self, caller: str, message: Message) -> None:
        while not await self.takes(caller, message):
            await asyncio.sleep(0.05)


async def keep_telling(member: TlsNetwork) -> None:
    while True:
        await member.swap_lists_with_all()
        await asyncio.sleep(LOOK_S)


def test_a_server_that_missed_a_revocation_takes_no_order_from_the_thief(tmp_path: Path) -> None:
    (alliance := Alliance(tmp_path)).revoke("trunk-1")

    async def play() -> None:
        async with alliance.running("trunk-0"), alliance.running("trunk-1"):
            assert not await alliance.takes(THIEF, Propose(Pause(0)))
            await alliance.until_taken("operator", Propose(Pause(0)))

    asyncio.run(play())
    assert set(alliance.orders) == {"operator"}


def test_no_gradient_of_a_revoked_caller_is_stored_for_a_server_that_missed_that(
    tmp_path: Path,
) -> None:
    (alliance := Alliance(tmp_path)).revoke("trunk-0")

    def store_for(caller: str) -> Store:
        serial = alliance.authorities.issued(caller)[0].serial.to_bytes(20)
        return Store(Blob.gradient(StepId("hospital-0", 1, 0), bytes(16)), (bytes(20), serial))

    async def play() -> None:
        async with alliance.running("trunk-0"):
            assert not await alliance.takes("trunk-1", store_for(THIEF))
            assert await alliance.takes("trunk-1", store_for("operator"))

    asyncio.run(play())
    assert alliance.serials == [alliance.authorities.issued("trunk-1")[0].serial.to_bytes(20)]


def test_a_lone_server_takes_orders_once_it_has_had_the_members_lists(tmp_path: Path) -> None:
    (alliance := Alliance(tmp_path)).revoke("ledger-1")

    async def play() -> None:
        async with alliance.running("trunk-0"):
            assert not await alliance.takes(THIEF, Propose(Pause(0)))
            with alliance.network_of("ledger-0") as one, alliance.network_of("ledger-1") as other:
                members = keep_telling(one), keep_telling(other)
                await race(alliance.until_taken("operator", Propose(Pause(0))), *members)
            assert not await alliance.takes(THIEF, Propose(Pause(0)))

    asyncio.run(play())
    assert set(alliance.orders) == {"operator"}


@pytest.mark.parametrize(
    "order",
    [
        Pause(0),
        Prune(0),
        PruneWithConsent(0),
        PruneAround(0),
        Stop(),
        StopWaiting(),
        Retire("hospital-0"),
        Drain("trunk-1", 0),
    ],
)
def test_servers_that_missed_a_revocation_do_nothing_for_the_thief(
    tmp_path: Path, order: Order
) -> None:
    (alliance := Alliance(tmp_path)).revoke("ledger-1")
    if isinstance(order, Pause):  # which may also go by the lists of all the servers
        alliance.servers["trunk-2"] = alliance.servers["trunk-1"].replace(".2:", ".3:")

    async def play() -> None:
        async with alliance.running("trunk-0"), alliance.running("trunk-1"):
            assert not await alliance.takes(THIEF, Propose(order))
            with alliance.network_of("ledger-0") as one, alliance.network_of("ledger-1") as other:
                members = keep_telling(one), keep_telling(other)
                await race(alliance.until_taken("operator", Propose(order)), *members)
            assert not await alliance.takes(THIEF, Propose(order))

    asyncio.run(play())
    assert set(alliance.orders) == {"operator"}


def test_a_revocation_is_confirmed_only_once_it_is_stored(tmp_path: Path, monkeypatch) -> None:
    lists = (alliance := Alliance(tmp_path)).revoke()

    def fail(*_: object) -> None:
        raise OSError(errno.ENOSPC, "No space left on device")

    async def until_stored() -> None:
        while alliance.own["trunk-0"].edge_revoked.read_bytes() != lists.edge:
            await asyncio.sleep(0.05)

    async def play() -> None:
        async with alliance.running("trunk-0") as door:
            with monkeypatch.context() as full_disk:
                full_disk.setattr(revocations, "write_private", fail)
                assert not await alliance.takes("operator", lists)
                assert not await alliance.takes("operator", lists)
            await race(until_stored(), watch(door, Waits()))
            await alliance.until_taken("operator", lists)

    asyncio.run(play())


def test_one_lying_server_keeps_a_revocation_from_no_other(tmp_path: Path) -> None:
    lists, told = (alliance := Alliance(tmp_path)).revoke(), list[str]()
    own = str(alliance.own["operator"].folder)
    config = NodeConfig(
        name="operator", run="", job="", credentials=own, state="", servers=alliance.servers
    )

    async def ask(server: str, *_: object) -> Revoked:
        if server == "trunk-0":
            return Revoked(b"", b"")
        await asyncio.sleep(0.1)
        told.append(server)
        return lists

    with contextlib.closing(Operator(config, QUEUE)) as operator:
        operator.ask = ask
        with pytest.raises(FatalError, match="trunk-0"):
            asyncio.run(operator.revoke(lists))
    assert told == ["trunk-1"]


def test_the_kits_from_which_machines_are_replaced_get_the_revocation(tmp_path: Path) -> None:
    with Kits(tmp_path, "studies = [64]", "trunk_servers = 2") as kits:
        kits.provision("--trial")
        splitledger("certificate", "revoke", kits.root, "hospital-0", status=1)  # no server runs
    spare = Credentials(RunFolder(kits.root).kit("trunk-0").credentials("trunk-0"))
    assert spare.edge_revoked.read_bytes() == Authorities(kits.root / "authorities").revoked().edge


def test_so_do_they_if_the_command_names_a_later_jobs_folder(tmp_path: Path) -> None:
    with Kits(tmp_path, "studies = [64]", "trunk_servers = 2") as kits:
        kits.provision("--trial")
    copy = QueueReplica(RunFolder(kits.root).node_file("operator"))
    plan = Plan(copy.config.run, "second", "studies = [64]", "stand-in", {}, copy.config.servers)
    lay_out(copy, Queued(plan.run, plan.job, plan))
    splitledger("certificate", "revoke", kits.root / "jobs/second", "hospital-0", status=1)
    spare = Credentials(RunFolder(kits.root).kit("trunk-0").credentials("trunk-0"))
    assert spare.edge_revoked.read_bytes() == Authorities(kits.root / "authorities").revoked().edge


def test_two_revocations_at_once_are_both_kept(tmp_path: Path, monkeypatch) -> None:
    alliance, write = Alliance(tmp_path), authorities.write_private
    own = Authorities(tmp_path / "authorities")
    other = threading.Thread(target=own.revoke, args=["operator", own.issued("operator")])

    def write_late(path: Path, content: bytes) -> None:
        if threading.current_thread() is not other:
            other.start()
            other.join(1)  # which is in vain if it must wait for this one
        write(path, content)

    monkeypatch.setattr(authorities, "write_private", write_late)
    alliance.revoke()
    other.join()
    assert not own.in_force()[THIEF] and not own.in_force()["operator"]


@pytest.mark.parametrize(
    ("hosts", "holders", "node", "is_done"),
    [
        ("abc", "0", "hospital-0", False),
        ("aab", "01", "hospital-0", False),  # the list would be lost with one machine
        ("abcd", "01", "hospital-0", False),  # the other two can save steps
        ("abc", "01", "hospital-0", True),
        ("abcc", "01", "hospital-0", True),
        ("ab", "0", "trunk-1", True),
    ],
)
def test_revoke_succeeds_only_if_the_node_is_shut_out_for_good(
    tmp_path: Path, monkeypatch, hosts: str, holders: str, node: str, is_done: bool
) -> None:
    async def hear(self: Operator, _: Revoked) -> dict[str, bool]:
        return {name: name[-1] in holders for name in self.network.servers}

    with Kits(tmp_path, "studies = [64]", f"trunk_servers = {len(hosts)}") as kits:
        addresses = [*kits.hosts.values()]
        kits.hosts |= {f"trunk-{n}": addresses["abcd".index(at)] for n, at in enumerate(hosts)}
        kits.provision("--trial")
    monkeypatch.setattr(Operator, "revoke", hear)
    with contextlib.nullcontext() if is_done else pytest.raises(FatalError, match="not be shut"):
        commands.revoke(kits.root, node)


def test_revoke_fails_if_the_server_has_a_certificate_that_the_folder_lacks(
    tmp_path: Path, monkeypatch
) -> None:
    async def hear(self: Operator, _: Revoked) -> dict[str, bool]:
        return dict.fromkeys(self.network.servers, True)

    with Kits(tmp_path, "studies = [64]", "trunk_servers = 3") as kits:
        kits.provision("--trial")
    monkeypatch.setattr(Operator, "revoke", hear)
    with pytest.raises(FatalError, match="trunk-2 still answers"):
        commands.revoke(kits.root, "trunk-2")


def test_a_folder_without_a_queue_counts_the_later_servers_too(tmp_path: Path, monkeypatch) -> None:
    """A second operator has submitted the jobs. The first job's log names only its own servers."""

    async def hear(self: Operator, _: Revoked) -> dict[str, bool]:
        return {name: name in SERVERS for name in self.network.servers}

    with Kits(tmp_path, "studies = [64]", "trunk_servers = 2") as kits:
        subnet = kits.hosts["trunk-0"].rpartition(".")[0]
        kits.hosts |= {"trunk-2": f"{subnet}.52", "trunk-3": f"{subnet}.53"}
        kits.provision("--trial")
    roster = Roster({name: Place() for name in SERVERS}, len(SERVERS))
    monkeypatch.setattr(Operator, "inspect", AsyncMock(return_value=Mock(roster=roster)))
    monkeypatch.setattr(Operator, "revoke", hear)
    with pytest.raises(FatalError, match="trunk-2, trunk-3 did not store it"):
        commands.revoke(kits.root, "hospital-0")


@pytest.mark.parametrize("keep_newest", [False, True])
@pytest.mark.parametrize("node", ["trunk-2", "hospital-0"])
def test_revoke_finds_in_the_queue_a_certificate_that_the_folder_lacks(
    tmp_path: Path, monkeypatch, node: str, keep_newest: bool
) -> None:
    """The node is down, and the folder is a backup from before the node's second certificate."""

    async def hear(self: Operator, lists: Revoked) -> dict[str, bool]:
        told.append(lists)
        return {name: name != node for name in self.network.servers}

    async def compare_with_all(contacts: Contacts) -> list[str]:
        await extend(folder, contacts._copy, notice)
        return [*SERVERS]

    with Kits(tmp_path, "studies = [64]", "trunk_servers = 3") as kits:
        kits.provision("--trial")
    folder, told = RunFolder(kits.root), list[Revoked]()
    own, run = Authorities(folder.authorities), folder.node("operator").run
    lost = own.issue(node, tmp_path / "lost")
    unknown = Certificate.read(lost.certificate)
    serving = Serving(run, 1, bytes(16), (), False, bytes(16))
    said = Enrolled(run, "later:7443") if node == "trunk-2" else serving
    notice = signed(said, unknown.der, read_key(lost.key))
    (folder.authorities / f"issued/{node}.1.pem").unlink()
    newest = Certificate.read(own.issue(node, tmp_path / "newest").certificate)
    monkeypatch.setattr(Operator, "revoke", hear)
    monkeypatch.setattr(Contacts, "compare_with_all", compare_with_all)
    commands.revoke(kits.root, node, keep_newest)
    revoked = x509.load_der_x509_crl(told[-1].core if node == "trunk-2" else told[-1].edge)
    assert unknown.serial in {each.serial_number for each in revoked}
    assert own.in_force()[node] == [newest] * keep_newest


def test_nor_need_the_folder_know_any_certificate_of_the_node(tmp_path: Path, monkeypatch) -> None:
    """Outside a trial, no hospital has one yet when `provision` ends."""

    async def hear(self: Operator, lists: Revoked) -> dict[str, bool]:
        told.append(lists)
        return dict.fromkeys(self.network.servers, True)

    async def compare_with_all(contacts: Contacts) -> list[str]:
        await extend(folder, contacts._copy, signed(serving, unknown.der, read_key(lost.key)))
        return [*SERVERS]

    with Kits(tmp_path, "studies = [64]", "trunk_servers = 3") as kits:
        kits.provision("--trial")
    folder, told, lost = RunFolder(kits.root), list[Revoked](), kits.credentials("hospital-0")
    unknown = Certificate.read(lost.certificate)
    serving = Serving(folder.node("operator").run, 1, bytes(16), (), False, bytes(16))
    (folder.authorities / "issued/hospital-0.0.pem").unlink()
    monkeypatch.setattr(Operator, "revoke", hear)
    monkeypatch.setattr(Contacts, "compare_with_all", compare_with_all)
    commands.revoke(kits.root, "hospital-0", False)
    assert unknown.serial in {each.serial_number for each in x509.load_der_x509_crl(told[-1].edge)}


@pytest.mark.parametrize("is_in_the_queue", [False, True])
def test_nor_need_the_folder_know_the_nodes_name(tmp_path, monkeypatch, is_in_the_queue) -> None:
    """It is a backup from before the hospital's kit was made."""

    async def hear(self: Operator, _: Revoked) -> dict[str, bool]:
        return dict.fromkeys(self.network.servers, True)

    async def compare_with_all(contacts: Contacts) -> list[str]:
        await extend(backup, contacts._copy, *[notice] * is_in_the_queue)
        return [*SERVERS]

    with Kits(tmp_path, "studies = [64]", "trunk_servers = 3") as kits:
        kits.provision("--trial")
        backup = RunFolder(shutil.copytree(kits.root, tmp_path / "backup"))
        kits.provision("--trial", admitted=(64,))
    later = Certificate.read((lost := kits.credentials("hospital-1")).certificate)
    serving = Serving(backup.node("operator").run, 1, bytes(16), (), False, bytes(16))
    notice = signed(serving, later.der, read_key(lost.key))
    monkeypatch.setattr(Operator, "revoke", hear)
    monkeypatch.setattr(Contacts, "compare_with_all", compare_with_all)
    refused = pytest.raises(BadInputError, match=r"old copy.*issued/hospital-1\.0\.pem")
    with contextlib.nullcontext() if is_in_the_queue else refused:
        commands.revoke(backup.root, "hospital-1", False)
    revoked = x509.load_der_x509_crl(Authorities(backup.authorities).revoked().edge)
    assert [each.serial_number for each in revoked] == [later.serial] * is_in_the_queue


def test_a_second_signature_does_not_make_the_newest_certificate_an_older_one(tmp_path) -> None:
    """Anybody can turn the signature (r, s) into (r, -s)."""
    with Kits(tmp_path, "studies = [64]", "trunk_servers = 2") as kits:
        kits.provision("--trial")
    folder = RunFolder(kits.root)
    order = 0xFFFFFFFF00000000FFFFFFFFFFFFFFFFBCE6FAADA7179E84F3B9CAC2FC632551
    own = (issuers := Authorities(folder.authorities)).issue("hospital-0", tmp_path / "renewed")
    newest = Certificate.read(own.certificate)
    r, s = decode_dss_signature(signature := newest.signed.signature)
    other = encode_dss_signature(r, order - s)
    body = newest.der[4 : -len(signature) - 3] + bytes([3, len(other) + 1, 0]) + other
    twin = b"\x30\x82" + len(body).to_bytes(2) + body
    copy = QueueReplica(folder.node_file("operator"))
    said = Serving(copy.config.run, 1, bytes(16), (), False, bytes(16))
    asyncio.run(extend(folder, copy, signed(said, twin, read_key(own.key))))
    assert copy.queue.servings and not commands._also_doomed(folder, "hospital-0", issuers, True)[0]


@pytest.mark.parametrize("is_renewed", [False, True])
def test_a_backup_with_one_certificate_revokes_it_if_the_queue_has_a_newer(
    tmp_path: Path, monkeypatch, is_renewed: bool
) -> None:
    async def hear(self: Operator, _: Revoked) -> dict[str, bool]:
        return dict.fromkeys(self.network.servers, True)

    async def compare_with_all(contacts: Contacts) -> list[str]:
        await extend(folder, contacts._copy, *[notice] * is_renewed)
        return [*SERVERS]

    with Kits(tmp_path, "studies = [64]", "trunk_servers = 3") as kits:
        kits.provision("--trial")
    folder = RunFolder(kits.root)
    own, said = Authorities(folder.authorities), Enrolled(folder.node("operator").run, "later:7443")
    monkeypatch.setattr(authorities, "BACKDATED", authorities.BACKDATED / 2)  # so it is later
    newest = own.issue("trunk-2", tmp_path / "newest")
    notice = signed(said, Certificate.read(newest.certificate).der, read_key(newest.key))
    (folder.authorities / "issued/trunk-2.1.pem").unlink()
    monkeypatch.setattr(Operator, "revoke", hear)
    monkeypatch.setattr(Contacts, "compare_with_all", compare_with_all)
    with contextlib.nullcontext() if is_renewed else pytest.raises(BadInputError, match="no such"):
        commands.revoke(kits.root, "trunk-2", keep_newest=True)
    revoked = [each.serial_number for each in x509.load_der_x509_crl(own.revoked().core)]
    assert revoked == [own.issued("trunk-2")[0].serial] * is_renewed


def test_revoke_finds_at_the_servers_a_members_certificate_that_the_folder_lacks(tmp_path) -> None:
    with Kits(tmp_path, "studies = [64]", "trunk_servers = 2") as kits:
        kits.provision("--trial")
        own, member = Authorities(kits.root / "authorities"), "ledger-0"
        renewed = own.issue(member, kits.credentials(member).folder, [kits.hosts[member]])
        (kits.root / f"authorities/issued/{member}.1.pem").unlink()
        kits.start(*kits.job.servers, *kits.job.members, command="serve")
        wait_until(lambda: not splitledger("status", kits.root, status=None).returncode)
        wait_until(lambda: member in (kits.status()["trunk-0"] or {}).get("releases", ()))
        splitledger("certificate", "revoke", kits.root, member)
    revoked = {each.serial_number for each in x509.load_der_x509_crl(own.revoked().core)}
    assert Certificate.read(renewed.certificate).serial in revoked and len(revoked) == 2


def test_an_order_goes_to_another_server_if_the_nearest_refuses_it() -> None:
    taken: list[str] = []

    async def inspect(server: str) -> Mock:
        await asyncio.sleep(0.01 * SERVERS.index(server))
        return Mock(position=0)

    async def ask(server: str, *_: object) -> Done | None:
        taken.append(server)
        assert len(taken) < 20
        return Done() if server == SERVERS[1] else None

    operator = object.__new__(Operator)
    vars(operator).update(network=Mock(servers=SERVERS), _position=0, inspect=inspect, ask=ask)
    asyncio.run(operator.propose(Pause(0), lambda _: SERVERS[1] in taken))
