"""Keeps the ledger of a job that has stopped before its end, and may go on later.

Such a job's last saved steps may be in its ledger alone. The members cannot repair that ledger, as
their ports belong to the running job. So each member keeps a backup of its own disk at every trunk
server. A member that has lost the disk takes its backup, and a server that lacks a backup is given
it again. To the ledger a backup is only that member's old disk, which may come back at any time.
"""

import asyncio
import collections
import contextlib
import shutil
from pathlib import Path

from splitledger.config.job import MEMBERS
from splitledger.identity.credentials import Credentials
from splitledger.identity.revocations import SignedGeneration
from splitledger.installation.contacts import Contacts
from splitledger.installation.copy import Copy
from splitledger.installation.folders import folder_of, lay_out
from splitledger.ledger.member.backup import Backup
from splitledger.ledger.member.disk import Disk
from splitledger.ledger.member.rules import QUORUM
from splitledger.protocol.messages import BackupRank, CompareBackup, Content, Done
from splitledger.protocol.ports import Channel
from splitledger.protocol.queue import Queue, Queued
from splitledger.storage.files import make_folder, write_durably


def stopped_jobs(queue: Queue) -> list[Queued]:
    """The jobs that have had the ledger, and may need it again."""
    return [job for job in queue.closed if not job.has_final_snapshot]


# At a member.


def own_disk(copy: Copy, job: Queued) -> Disk:
    own = Credentials(Path((config := lay_out(copy, job)).credentials))
    signed = SignedGeneration(own.core_authority, own.generation, job.label)
    return Disk(config, signed.generation.number)


async def compare(copy: Copy, contacts: Contacts, job: Queued) -> list[str]:
    """Gives this member and each server the more recent of their backups. Returns who answered."""

    config, keeping = lay_out(copy, job), asyncio.Lock()
    own = await asyncio.to_thread(own_disk(copy, job).backup)

    async def with_one(server: str) -> None:
        async with contacts.opened(server, CompareBackup(job.run)) as channel:
            later = await _swap(channel, own)
        if later:
            async with keeping:
                await asyncio.to_thread(Disk(config, later.generation).keep, later)

    return await contacts.with_each(with_one)


async def restore(copy: Copy, contacts: Contacts, job: Queued) -> bool:
    """Returns whether a member with a new disk has its backup now, or knows that there is none."""
    if not (job.reached.position and own_disk(copy, job).is_empty):
        return True
    # The queue comes first, as it shows whether the job has gone on since a backup was made.
    return copy.survive_a_loss(await contacts.compare_with_all()) and copy.survive_a_loss(
        await compare(copy, contacts, job)
    )


# At a trunk server.


def folder_at_server(copy: Copy, job: Queued) -> Path:
    return folder_of(copy, job).root / "ledger-backups"


def delete_at_server(copy: Copy, job: Queued) -> None:
    with contextlib.suppress(FileNotFoundError):
        shutil.rmtree(folder_at_server(copy, job))


class Heard:
    """The members whose backups this server has taken or confirmed since each job last stopped.

    The files alone would not do, as they may be of an earlier stop.
    """

    def __init__(self, copy: Copy) -> None:
        self._copy = copy
        self._have_a_log = collections.defaultdict[str, dict[str, bool]](dict)  # by run and member

    async def answer(self, channel: Channel, job: Queued) -> None:
        path = make_folder(folder_at_server(self._copy, job)) / channel.peer
        held = await asyncio.to_thread(Backup.read, path)
        if later := await _swap(channel, held):
            await asyncio.to_thread(write_durably, path, (held := later).encoded())
        if any(each.run == job.run for each in stopped_jobs(self._copy.queue)):
            log = held.found.copy if held else None
            has_all = log is not None and log.position >= job.reached.position
            self._have_a_log[job.run][channel.peer] = has_all

    def forget(self, job: Queued) -> None:
        self._have_a_log.pop(job.run, None)

    def lacking(self) -> list[Queued]:
        """The jobs for which it has neither three members' logs, nor all that there are."""
        heard = ((job, self._have_a_log[job.run]) for job in stopped_jobs(self._copy.queue))
        return [job for job, of in heard if sum(of.values()) < QUORUM and len(of) < len(MEMBERS)]


# At both.


async def _swap(channel: Channel, own: Backup | None) -> Backup | None:
    """The side with the more recent backup sends it. Returns the other side's, if that is so."""
    content = own.encoded() if own else b""
    await channel.send(BackupRank(rank := own.rank if own else (), len(content)))
    theirs = await channel.receive(BackupRank)
    if theirs.rank < rank:
        await channel.send(Content(), content)
        await channel.receive(Done)
    elif theirs.rank > rank:
        await channel.receive(Content)
        later = Backup.decoded(bytes(await channel.receive_payload(theirs.size_bytes)))
        await channel.send(Done())
        return later
    return None
