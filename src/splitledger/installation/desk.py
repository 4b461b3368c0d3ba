"""What a trunk server's `serve` answers about the queue."""

import asyncio
import collections
import errno
import logging
import os
import secrets
import tempfile
from pathlib import Path

import msgspec

from splitledger.concurrency import Waits, now_s
from splitledger.config.node import role_of
from splitledger.config.timing import DISK_TRIED_S, QUEUE_HOLD_S, QUEUE_LOOK_S
from splitledger.errors import BadInputError
from splitledger.installation import backups, code
from splitledger.installation.contacts import may_hand_on
from splitledger.installation.copy import Copy
from splitledger.installation.folders import folder_of
from splitledger.protocol.entries import encode
from splitledger.protocol.messages import (
    MAX_WAITING_CHARACTERS,
    AskQueue,
    CompareBackup,
    Done,
    FetchCode,
    Message,
    QueueNews,
    StoreCode,
)
from splitledger.protocol.notices import LeftOut, Notice, Offer, SiteNotice
from splitledger.protocol.ports import Channel, DeclinedError
from splitledger.storage.files import make_folder

log = logging.getLogger(__name__)

_PAGE_BYTES = 1 << 22


class Desk:
    def __init__(self, copy: Copy) -> None:
        self.saved: dict[str, int] = {}  # steps, by run, where this server has just counted them
        self.is_left_open = False  # the first job, which has finished under `start`
        self.waits = Waits()  # of `serve`, which `splitledger jobs` shows
        self.backups = backups.Heard(copy)
        self._copy = copy
        self._written_s, self._is_full = now_s(), False
        self._called_s: dict[str, float] = {}  # when each hospital's `serve` last called
        self._process = secrets.token_bytes(8)
        self._turns = collections.defaultdict[str, asyncio.Lock](asyncio.Lock)

    async def try_the_disk(self) -> None:
        """A server whose disk is dead must stop answering, so that the others make up for it."""

        def write() -> None:
            with tempfile.TemporaryFile(dir=make_folder(Path(self._copy.config.state))) as file:
                os.write(file.fileno(), bytes(4096))
                os.fsync(file.fileno())

        try:
            await asyncio.to_thread(write)
            self._is_full = False
        except OSError as error:
            if error.errno != errno.ENOSPC:  # a full disk has lost nothing
                raise
            self._is_full = True
        self._written_s = now_s()
        await asyncio.sleep(DISK_TRIED_S)

    def has_called_since(self, site: str, since_s: float) -> bool:
        return self._called_s.get(site, since_s) > since_s

    async def answer(self, channel: Channel, opening: Message) -> None:
        if role_of(channel.peer) == "hospital":
            self._called_s[channel.peer] = now_s()
            async with self._turns[channel.peer]:  # so that no site can keep every node busy
                await asyncio.sleep(QUEUE_LOOK_S / 2)
        if now_s() > self._written_s + 3 * DISK_TRIED_S:
            raise DeclinedError("not-durable")
        try:
            match opening:
                case AskQueue():
                    await self._tell(channel, opening)
                case Notice() | SiteNotice():
                    await self._take(channel, opening)
                case FetchCode() | StoreCode():
                    await self._move_code(channel, opening)
                case CompareBackup() if role_of(channel.peer) == "ledger":
                    if (job := self._copy.queue.by_run.get(opening.run)) is None or job.is_removed:
                        raise DeclinedError("not-found")
                    await self.backups.answer(channel, job)
                case _:
                    raise DeclinedError("forbidden")
        except (OSError, BadInputError) as error:
            log.warning("cannot answer %s about the queue: %s", channel.peer, error)
            raise DeclinedError("not-durable") from None

    async def _tell(self, channel: Channel, asked: AskQueue) -> None:
        copy = self._copy
        heard = asked.heard if asked.process == self._process else 0
        await copy.changed.until(lambda: copy.count > heard, QUEUE_HOLD_S if asked.may_wait else 0)
        told, count = _page(copy, heard)
        words = "free space on its disk" if self._is_full else self.waits.describe(at_once=True)
        waiting = words[:MAX_WAITING_CHARACTERS]
        news = QueueNews(
            self._process,
            count,
            self.saved,
            len(told),
            waiting,
            copy.revoked,
            count < copy.count,
            self.is_left_open,
        )
        await channel.send(news, told)

    async def _take(self, channel: Channel, told: Notice | SiteNotice) -> None:
        notice = Notice(told.statement, told.certificate, told.proof)
        author = self._copy.author_of(notice)
        if not (author and may_hand_on(channel.peer, author)):
            kind = type(notice.statement).__name__
            log.warning(
                "refuses a notice from %s, whose signer is not allowed to sign %s",
                channel.peer,
                kind,
            )
            raise DeclinedError("forbidden")
        if isinstance(notice.statement, Offer | LeftOut) and channel.peer == author:
            await self._take_within_bounds(author, notice)
        else:
            await self._copy.take([notice])
        if self._copy.slot_of(notice) not in self._copy.held:
            raise DeclinedError("not-found")
        await channel.send(Done())

    async def _take_within_bounds(self, operator: str, notice: Notice) -> None:
        """Only here are they applied. What one server has taken, every node must take."""
        copy, said, serial = self._copy, notice.statement, self._copy.slot_of(notice)[2]
        async with self._turns[operator]:
            is_flood = isinstance(said, LeftOut) and not copy.has_room_to_leave_out(said, serial)
            if copy.has_room_for(said.run, serial) and not is_flood:
                await copy.take([notice])

    async def _move_code(self, channel: Channel, request: FetchCode | StoreCode) -> None:
        job = self._copy.find(request.run)
        if job is None or job.is_first:
            raise DeclinedError("not-found")
        folder, role = folder_of(self._copy, job).code, role_of(channel.peer)
        is_stranger = role == "hospital" and channel.peer not in job.job.hospitals
        if isinstance(request, StoreCode) and role == "operator":
            await code.receive(channel, job.plan, folder)
            await channel.send(Done())
        elif isinstance(request, StoreCode) or is_stranger:
            raise DeclinedError("forbidden")
        elif folder.is_dir():
            await code.send(channel, job.plan, folder)
        else:
            raise DeclinedError("not-found")


def _page(copy: Copy, heard: int) -> tuple[bytes, int]:
    """The next notices, and the count that they reach. A thief may have made any number of them."""
    page, size_bytes = list[msgspec.Raw](), 0
    for count, notice in copy.since(heard):
        page.append(msgspec.Raw(content := encode(notice)))
        if (size_bytes := size_bytes + len(content)) > _PAGE_BYTES:
            return encode(page), count
    return encode(page), copy.count
