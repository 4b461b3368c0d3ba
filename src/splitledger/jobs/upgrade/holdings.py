"""What release 0.2.0 has left at a trunk server or a ledger member, and how a server learns of it.

A server asks the other servers. The members call the servers, since nobody can call a member.
"""

import asyncio
import contextlib
import logging
import weakref
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from splitledger.config.folder import RunFolder, load_kit
from splitledger.config.job import MEMBERS, Job
from splitledger.config.node import NodeConfig, load_node, role_of
from splitledger.config.timing import QUEUE_GOSSIP_S, QUEUE_HOLD_S
from splitledger.config.versions import FIRST
from splitledger.errors import BadInputError
from splitledger.jobs.contacts import Contacts
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.jobs.upgrade.old_queue import OldQueue, notice_files
from splitledger.ledger.member.backup import Backup
from splitledger.ledger.member.disk import SAW_REMOVAL, Disk
from splitledger.ledger.member.rules import Found
from splitledger.protocol.entries import encode
from splitledger.protocol.generations import FIRST_GENERATION, Generation
from splitledger.protocol.messages import AskEarlier, Earlier, Message
from splitledger.protocol.ports import Channel, DamagedError, DeclinedError, LinkError
from splitledger.storage.files import files_in, write_durably
from splitledger.storage.records import RecordReader

log = logging.getLogger(__name__)

T = TypeVar("T")


class StoredLog(msgspec.Struct, frozen=True):
    """What a server has of a later job that may go on."""

    position: int = 0
    generation: Generation = FIRST_GENERATION  # in which that log was written
    signed_generation: bytes = b""  # the latest that the server has heard of
    backups: dict[str, Backup] = {}  # of the members' disks, by member


class Holdings(msgspec.Struct, frozen=True):
    notices: list[bytes]
    logs: dict[str, StoredLog]  # by run


class _Wanted(msgspec.Struct, frozen=True):
    ledgers: list[tuple[str, int]]  # by run and generation
    lacks_notices: bool
    is_imported: bool


@dataclass
class Gathered:
    """What one server has gathered so far. None of it changes once a node has been upgraded."""

    holdings: dict[str, Holdings] = field(default_factory=dict)  # by server
    disks: dict[tuple[str, int], dict[str, Found]] = field(default_factory=dict)  # and by member
    members_notices: dict[str, list[bytes]] = field(default_factory=dict)
    members_read: set[str] = field(default_factory=set)  # whose notices `gather` has last read


_GATHERED = weakref.WeakKeyDictionary[QueueReplica, Gathered]()


def is_needed(first_job: Job) -> bool:
    """Says whether release 0.2.0 has provisioned the kit that has this job."""
    return first_job.versions.rules == FIRST.rules


# At a trunk server.


async def gather(
    copy: QueueReplica, contacts: Contacts
) -> tuple[Gathered, OldQueue, dict[str, str]]:
    """Asks the servers that have yet to answer. Also returns those that have not left."""

    async def ask(server: str) -> None:
        async with contacts.opened(server, AskEarlier()) as channel:
            gathered.holdings[server] = await _receive(channel, Holdings)

    gathered, asked = await _gathered_at(copy), set[str]()
    while True:
        files = [each for of in gathered.holdings.values() for each in of.notices]
        files += [each for of in gathered.members_notices.values() for each in of]
        gathered.members_read = {*gathered.members_notices}
        old = await asyncio.to_thread(OldQueue, copy, files)
        enrolled = old.queue.enrolled | old.queue.planned | copy.config.servers
        servers = {name: at for name, at in enrolled.items() if name not in old.queue.gone}
        if not (new := servers.keys() - gathered.holdings.keys() - asked):
            return gathered, old, servers
        asked |= new
        contacts.network.learn(servers)
        await contacts.with_each(ask, [*new])


async def answer(copy: QueueReplica, channel: Channel, opening: Message) -> None:
    role = role_of(channel.peer)
    if not (isinstance(opening, AskEarlier) and role in ("trunk", "ledger")):
        raise DeclinedError("forbidden")
    if role == "trunk":
        await _send(channel, (await _gathered_at(copy)).holdings[copy.config.name])
        return
    gathered, member, is_imported = (
        _GATHERED.get(copy, Gathered()),
        channel.peer,
        copy.queue.is_founded,
    )
    wanted = [each for each, shown in gathered.disks.items() if member not in shown]
    lacks_notices = not (is_imported or member in gathered.members_notices)
    await _send(channel, _Wanted(wanted, lacks_notices, is_imported))
    disks, files = await _receive(channel, tuple[list[Found], list[bytes]])
    gathered.members_notices.setdefault(member, files)
    for ledger, found in zip(wanted, disks, strict=False):
        gathered.disks[ledger][member] = found


async def _gathered_at(copy: QueueReplica) -> Gathered:
    if copy not in _GATHERED:
        own = await asyncio.to_thread(_own_holdings, copy)
        _GATHERED.setdefault(copy, Gathered({copy.config.name: own}))
    return _GATHERED[copy]


def _own_holdings(copy: QueueReplica) -> Holdings:
    old = OldQueue(copy, files := notice_files(copy.queue_folder))
    past = {each.job.run for each in old.begun if not each.may_go_on}
    jobs = _later_jobs(copy).items()
    return Holdings(files, {run: _stored_log(config) for run, config in jobs if run not in past})


def _stored_log(config: NodeConfig) -> StoredLog:
    folder, stored = RunFolder(Path(config.job).parent), StoredLog()
    # A log that is missing or damaged is copied from the other servers later.
    with (
        contextlib.suppress(DamagedError),
        contextlib.closing(RecordReader(Path(config.state))) as records,
    ):
        if checkpoint := records.read("checkpoint", 0):  # of which only `generation` is read
            position = max((key for _, key, _ in records.rows("log")), default=0)
            stored = replace(msgspec.msgpack.decode(checkpoint, type=StoredLog), position=position)
    backups = {name: Backup.read(folder.root / "ledger-backups" / name) for name in MEMBERS}
    signed = Path(config.credentials) / "generation"
    return replace(
        stored,
        signed_generation=signed.read_bytes() if signed.exists() else b"",
        backups={name: each for name, each in backups.items() if each},
    )


# At a ledger member.


def forget_a_removed_ledger(copy: QueueReplica) -> None:
    """Lets the one ledger begin afresh if `remove` has deleted the first job's.

    The member's note of how far that ledger had come would otherwise make it wait for `recover`.
    """
    run, done = copy.config.run, copy.credentials.folder / SAW_REMOVAL
    if not done.exists() and OldQueue(copy, notice_files(copy.queue_folder)).was_deleted(run):
        for note in files_in(copy.credentials.folder, f"reached-{run}-*"):
            note.unlink()
        write_durably(done, b"")


async def at_a_member(copy: QueueReplica) -> None:
    """Shows the servers what this member has of the later jobs' ledgers, while they need it."""
    satisfied: set[str] = set()
    read: dict[tuple[str, int], Found] = {}

    def read_disk(run: str, generation: int) -> Found:
        config = _later_jobs(copy).get(run)
        return Disk(config, generation).read() if config else Found()

    async def show(server: str) -> None:
        async with contacts.opened(server, AskEarlier()) as channel:
            wanted = await _receive(channel, _Wanted)
            for ledger in (each for each in wanted.ledgers if each not in read):
                read[ledger] = await asyncio.to_thread(read_disk, *ledger)
            files = notice_files(copy.queue_folder) if wanted.lacks_notices else []
            await _send(channel, ([read[ledger] for ledger in wanted.ledgers], files))
        satisfied.update([server] * wanted.is_imported)

    with Contacts(copy, copy.config.queue_egress_path) as contacts:
        contacts.network.learn(servers := load_kit(copy.node_file).servers)
        while len(satisfied) < min(2, len(servers)):  # as one may lie
            try:
                has_answered = bool(await contacts.with_each(show, [*servers]))
            except (OSError, BadInputError) as error:  # which must not pass for an empty disk
                log.warning("cannot read what it has of the earlier jobs yet: %s", error)
                has_answered = False
            await asyncio.sleep(QUEUE_GOSSIP_S if has_answered else QUEUE_HOLD_S / 5)


# At both.


def _later_jobs(copy: QueueReplica) -> dict[str, NodeConfig]:
    """Returns this node's file for each later job that it has laid out, by run."""
    folders = map(RunFolder, files_in(copy.queue_folder.parent, "*"))
    paths = filter(Path.exists, (each.node_file(copy.config.name) for each in folders))
    return {config.run: config for config in map(load_node, paths)}


async def _send(channel: Channel, told: object) -> None:
    await channel.send(Earlier(len(content := encode(told))), content)


async def _receive(channel: Channel, kind: type[T]) -> T:
    payload = await channel.receive_payload((await channel.receive(Earlier)).size_bytes)
    try:
        return msgspec.msgpack.decode(bytes(payload), type=kind)
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise LinkError(f"{channel.peer} has sent something unreadable: {error}") from None
