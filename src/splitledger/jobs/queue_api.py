"""What a trunk server's `serve` answers about the queue."""

import asyncio
import collections
import errno
import itertools
import logging
import os
import tempfile
from collections.abc import Awaitable, Callable
from pathlib import Path

from msgspec.structs import replace

from splitledger.config.node import role_of
from splitledger.config.timing import CHECK_IN_EVERY_S, DISK_TRIED_S, QUEUE_HOLD_S, QUEUE_LOOK_S
from splitledger.errors import BadInputError
from splitledger.jobs import code, upgrade
from splitledger.jobs.folders import folder_of
from splitledger.jobs.queue_follower import QueueFollower
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.jobs.withdrawals import Withdrawals
from splitledger.protocol.alliance import Record
from splitledger.protocol.entries import encode
from splitledger.protocol.generations import AWAITED_RECOVERY, UNCUT, Generation
from splitledger.protocol.messages import (
    MAX_WAITING_CHARACTERS,
    MOST_HELD,
    Addresses,
    AskQueue,
    CheckIn,
    Done,
    FetchCode,
    Inspect,
    LookAround,
    Message,
    QueueNews,
    Status,
    StoreCode,
    Surroundings,
)
from splitledger.protocol.notices import Answer, Notice, SiteNotice
from splitledger.protocol.ports import Channel, DeclinedError
from splitledger.protocol.queue import Queued
from splitledger.protocol.roster import Place, Roster
from splitledger.protocol.sightings import Sightings
from splitledger.storage.files import make_folder
from splitledger.system.concurrency import Waits, now_s

log = logging.getLogger(__name__)

_PAGE_BYTES = 1 << 18
_BRIEF_BYTES = 1 << 12  # for a caller that asks all servers at once, or has little time left


class QueueApi:
    def __init__(
        self,
        copy: QueueReplica,
        follower: QueueFollower,
        waits: Waits,
        has_log: Callable[[Queued], bool],
    ) -> None:
        """`has_log` says whether this server has a process for a job's log, when one is wanted."""
        self.saved: dict[str, int] = {}  # steps, by run, where this server has just counted them
        self.paused: dict[str, bool] = {}  # as this server's process of each open job says, by run
        self.called_s: dict[str, float] = {}  # when each hospital's `serve` last called
        self.sightings = Sightings()  # of the nodes that call `serve`
        self.waits = waits  # of `serve`, which `splitledger jobs` shows
        self.awaited: dict[str, str] = {}  # by this server's process of each open job, by run
        # Has the closed jobs read from the disk, and returns the repairs that are then due.
        self.read_the_disk: Callable[[], Awaitable[str]] = lambda: asyncio.sleep(0, "")
        self._copy, self._follower, self._has_log = copy, follower, has_log
        self.withdrawals = Withdrawals(copy, follower)
        self._members: dict[str, tuple[CheckIn, float]] = {}  # what each has last said, and when
        self._written_s, self._is_full = now_s(), False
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

    @property
    def has_a_dead_disk(self) -> bool:
        return now_s() > self._written_s + 3 * DISK_TRIED_S

    @property
    def has_a_full_disk(self) -> bool:
        return self._is_full

    def generation_of(self, job: Queued) -> Generation:
        return self._follower.generation.of_job(job.label, job.earlier_ends, job.adopted_in)

    async def answer(self, channel: Channel, opening: Message) -> None:
        if role_of(channel.peer) == "hospital":
            self.called_s[channel.peer] = now_s()
            async with self._turns[channel.peer]:  # so that no site can keep every node busy
                await asyncio.sleep(QUEUE_LOOK_S / 2)
        if self.has_a_dead_disk:
            raise DeclinedError("not-durable")
        try:
            match opening:
                case AskQueue():
                    await self._tell(channel, opening)
                case Notice() | SiteNotice():
                    await self._take(channel, opening)
                case FetchCode() | StoreCode():
                    await self._move_code(channel, opening)
                case CheckIn() if role_of(channel.peer) == "ledger":
                    await channel.send(self._check_in(channel.peer, opening))
                case Inspect() if role_of(channel.peer) == "operator":
                    await channel.send(await self._status(opening))
                case LookAround() if role_of(channel.peer) == "operator":
                    await channel.send(await self._surroundings())
                case _:
                    await upgrade.answer(self._copy, channel, opening)
        except (OSError, BadInputError) as error:
            log.warning("cannot answer %s about the queue: %s", channel.peer, error)
            raise DeclinedError("not-durable") from None

    async def _tell(self, channel: Channel, asked: AskQueue) -> None:
        copy, follower = self._copy, self._follower

        def agrees() -> bool:
            return copy.queue.chains[asked.count : asked.count + 1] == [asked.chain]

        if asked.may_wait and agrees():
            await copy.changed.until(lambda: copy.chain != asked.chain, QUEUE_HOLD_S)
        # Only a server that has read the whole queue can tell that the caller has another.
        is_current = (asked.reads_on or not agrees()) and await follower.read_to_the_end()
        after = asked.count if agrees() or not is_current else 0
        records = copy.queue.records[after:] if agrees() or is_current else []
        told = encode(page := _page_of(records))
        if (asked.reads_on or asked.may_wait) and len(told) > _BRIEF_BYTES:
            told = encode(page := [])
        words = "free space on its disk" if self._is_full else self.waits.describe(at_once=True)
        words = next((of for of in self._members_waits().values() if AWAITED_RECOVERY in of), words)
        news = QueueNews(
            after,
            len(told),
            has_more=len(page) < len(records),
            is_current=is_current and copy.queue.is_founded,
            saved=self.saved,
            waiting=words[:MAX_WAITING_CHARACTERS],
            revoked=copy.revoked,
            withdrawals=self._withdrawals_for(channel.peer, agrees()),
            unheard_s=self._unheard_s() if role_of(channel.peer) == "trunk" else {},
            generation=copy.queue.generation,
            read_to=follower.position * agrees(),
            stored_to=follower.stored_to * agrees(),
        )
        await channel.send(news, told)

    def _unheard_s(self) -> dict[str, int]:
        return {site: int(now_s() - at_s) for site, at_s in self.called_s.items()}

    def _withdrawals_for(self, caller: str, agrees: bool) -> list[tuple[str, Answer]]:
        """A site whose copy differs may go by a liar's queue, so it is told all its own answers."""
        held = self.withdrawals.held
        if role_of(caller) == "hospital" and not agrees:
            held += [each for job in reversed(self._copy.queue.jobs) for each in job.answers]
        return [e for e in held if caller == e[0] or role_of(caller) == "operator"][:MOST_HELD]

    async def _take(self, channel: Channel, told: Notice | SiteNotice) -> None:
        """A revoked key can still sign, so a notice must come with the key that has signed it."""
        notice = Notice(told.statement, told.certificate, told.proof)
        signer = self._copy.queue.signer_of(notice)
        if not (signer and signer.serial == int.from_bytes(channel.peer_serial)):
            kind = type(notice.statement).__name__
            log.warning(
                "refuses a notice from %s, whose signer is not allowed to sign %s",
                channel.peer,
                kind,
            )
            raise DeclinedError("forbidden")
        if not (await self._follower.submit(notice) or await self.withdrawals.hold(notice)):
            raise DeclinedError("not-ready")
        await channel.send(Done())

    def _check_in(self, member: str, said: CheckIn) -> Addresses:
        self._members[member] = said, now_s()
        generations = {job.label: self.generation_of(job).number for job in self._copy.queue.open}
        return Addresses(self._copy.servers, open=generations)

    def _members_waits(self) -> dict[str, str]:
        since_s, number = now_s() - 1.5 * CHECK_IN_EVERY_S, self._follower.generation.number
        fresh = ((member, said) for member, (said, at_s) in self._members.items() if at_s > since_s)
        return {member: said.waiting for member, said in fresh if said.generation == number}

    async def _surroundings(self) -> Surroundings:
        return self.sightings.surroundings(await self._follower.raft_roles(), now_s())

    async def _status(self, request: Inspect) -> Status:
        """Tells `recover` of the queue, as a job's process tells it of that job's log."""
        copy, follower, name = self._copy, self._follower, self._copy.config.name
        is_ready = follower.is_in_touch and (not request.reads_on or await follower.write())
        shortfall = await self.read_the_disk() if request.counts else ""
        waiting = self._members_waits()
        own = "; ".join(dict.fromkeys(filter(None, [follower.describe(), *self.awaited.values()])))
        waiting[name] = own[:MAX_WAITING_CHARACTERS]
        places = {s: Place("serving" if s in copy.servers else "retired") for s in copy.enrolled}
        # A disk may have entries of a turn whose `Open` every copy of the queue has lost.
        begun = (job for job in (*copy.queue.open, *copy.queue.closed) if _end_of(job) != UNCUT)
        here = filter(self._has_log, begun)
        return Status(
            position=follower.position,
            generation=follower.generation,
            ready=is_ready,
            roster=Roster(
                {s: replace(at, address=copy.enrolled[s]) for s, at in places.items()}, 0
            ),
            durable=follower.stored_to,
            chain_hash=copy.queue.chain_of_notices,
            releases=self.sightings.as_of(now_s()),
            once_stored=follower.once_stored,
            shortfall=shortfall[:MAX_WAITING_CHARACTERS],
            waiting={node: words for node, words in waiting.items() if words},
            logs={job.label: self.generation_of(job) for job in here},
            unready=[job.label for job in copy.queue.open if job.run not in self.saved],
            ends={job.label: _end_of(job) for job in copy.queue.jobs},
        )

    async def _move_code(self, channel: Channel, request: FetchCode | StoreCode) -> None:
        job = self._copy.find(request.run)
        if job is None or job.is_first or job.is_removed:
            raise DeclinedError("not-found")
        folder, role = folder_of(self._copy, job).code, role_of(channel.peer)
        is_stranger = role == "hospital" and not job.is_offered_to(channel.peer)
        if isinstance(request, StoreCode) and role == "operator":
            await code.receive(channel, job.plan, folder)
            await channel.send(Done())
        elif isinstance(request, StoreCode) or is_stranger:
            raise DeclinedError("forbidden")
        elif folder.is_dir():
            await code.send(channel, job.plan, folder)
        else:
            raise DeclinedError("not-found")


def _end_of(job: Queued) -> int | None:
    """Release 0.2.0 let a finished log go on past its end, so such a log must not be cut."""
    return None if job.turns else UNCUT if job.has_final_snapshot else job.end


def _page_of(records: list[Record]) -> list[Record]:
    sizes = itertools.accumulate(len(record.notice) for record in records)
    return records[: 1 + sum(size_bytes < _PAGE_BYTES for size_bytes in sizes)]
